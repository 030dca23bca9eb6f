package org.muster.peer.api;

import static org.muster.peer.api.Questions.Question.PROMPT;
import static org.muster.peer.api.Replies.JSON;
import static org.muster.peer.api.Replies.whenDone;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.muster.core.query.Outcome.Refusal;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.http.Exchange;
import org.muster.peer.http.HttpException;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.explain.TooExpensive;

/** The HTTP calls that ask a question, watch it, cancel it, and fetch an answer again. */
public final class QueryCalls {

  private final Questions questions;
  private final LargeRequests large;
  private final LocalPages pages;
  private final LongSupplier presumedWaitMillis;

  /**
   * The streamed queries, by their handles. A handle is random, so only the client that was given
   * it can cancel.
   */
  private final Map<String, CompletableFuture<Verdict>> watched = new ConcurrentHashMap<>();

  private QueryCalls(
      Questions questions, LargeRequests large, LocalPages pages, LongSupplier presumedWaitMillis) {
    this.pages = pages;
    this.presumedWaitMillis = presumedWaitMillis;
    this.large = large;
    this.questions = questions;
  }

  /** Adds the calls. The questions take their presumed wait off a deadline by themselves. */
  public static void addTo(
      Routes routes,
      Questions questions,
      LargeRequests large,
      Executor pageThreads,
      LongSupplier presumedWaitMillis) {
    QueryCalls calls =
        new QueryCalls(questions, large, new LocalPages(pageThreads), presumedWaitMillis);
    routes.add("POST /v1/queries", Right.ASK, LargeRequests.MAX_BYTES, calls::ask);
    routes.add("DELETE /v1/queries/{handle}", Right.ASK, calls::cancel);
    routes.add("GET /v1/answers/{id}", Right.ASK, calls::fetch);
    routes.add("GET /v1/pages/{page}", Right.LOCAL, calls.pages::serve);
  }

  private void ask(Call call) throws HttpException, IOException {
    long arrivedAt = System.nanoTime() - call.exchange().timeUnread().toNanos();
    if (call.exchange().hasParameters()) {
      throw new HttpException(
          400, "invalid_query", "A question's terms belong in the body, and not in the URL.");
    }
    LargeRequests.skim(call, _ -> queue(call, arrivedAt));
  }

  /** Long lists are read in turn, and the deadline may come first. */
  private void queue(Call call, long arrivedAt) throws HttpException, IOException {
    Exchange exchange = call.exchange();
    Duration allowed = exchange.readJson(QuestionReader::deadlineIn);
    Future<?> expiry =
        exchange.replyAfter(PROMPT.plus(allowed).minus(since(arrivedAt)), QueryCalls::unread);
    large.serve(
        call,
        _ -> {
          if (since(arrivedAt).compareTo(PROMPT.plus(allowed.dividedBy(2))) > 0) {
            throw unread();
          }
          QuestionReader.Read read = read(call);
          Question question = read.question();
          if (expiry.cancel(false)) {
            // The time that a question waited, and took to read, counts against its deadline.
            Duration taken =
                since(arrivedAt)
                    .minusMillis(question.isLocal() ? 0 : presumedWaitMillis.getAsLong());
            ask(exchange, question.readAfter(taken), read.text());
          }
        });
  }

  private static QuestionReader.Read read(Call call) throws HttpException, IOException {
    try {
      QuestionReader.Read read = QuestionReader.read(call);
      if (read.question().isLocal() && !call.caller().rights().contains(Right.LOCAL)) {
        throw new HttpException(403, "forbidden", Caller.MAY_NOT_ASK_LOCALLY);
      }
      return read;
    } catch (ClosedChannelException expired) {
      throw unread();
    }
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }

  private static HttpException unread() {
    return new HttpException(
        429,
        "overloaded",
        "This peer could not read the question in time. Ask again soon, or ask another.");
  }

  private void ask(Exchange exchange, Question question, QuestionParameters.Bound text) {
    if (exchange.header("Accept").orElse("").contains("text/event-stream")) {
      conclude(
          exchange, watch(exchange, question), text, json -> exchange.endEvents("answer", json));
    } else {
      conclude(exchange, questions.ask(question), text, exchange::replyJson);
    }
  }

  private CompletableFuture<Verdict> watch(Exchange exchange, Question question) {
    String handle = UUID.randomUUID().toString();
    CompletableFuture<Verdict> verdict = questions.ask(question, new ProgressEvents(exchange));
    watched.put(handle, verdict);
    var _ = verdict.whenComplete((_, _) -> watched.remove(handle));
    exchange.beginEvents();
    exchange.event("started", JSON.createObjectNode().put("handle", handle));
    return verdict;
  }

  private void conclude(
      Exchange exchange,
      CompletableFuture<Verdict> verdict,
      QuestionParameters.Bound text,
      Consumer<ByteString> sendAnswer) {
    exchange.whenAbandoned(() -> verdict.cancel(false));
    whenDone(
        exchange,
        verdict,
        ending -> {
          switch (ending) {
            case Verdict.Answered(ByteString json) -> sendAnswer.accept(json);
            case Verdict.Local(LocalAnswer answer) ->
                whenDone(exchange, pages.first(answer), sendAnswer);
            case Verdict.Unstored _ -> throw new IllegalStateException("It was to be stored");
            case Verdict.Refused(Refusal refusal) -> exchange.reply(refused(refusal));
            case Verdict.Invalid(InvalidQueryException problem) ->
                exchange.reply(invalid(text.asWritten(problem)));
            case Verdict.Unavailable(String message) ->
                exchange.reply(new HttpException(503, "unavailable", message));
            case Verdict.Failed(String message) ->
                exchange.reply(new HttpException(422, "query_failed", message));
            case Verdict.TurnedAway(TooExpensive why) -> exchange.reply(tooExpensive(why));
            case Verdict.Overloaded(String message) ->
                exchange.reply(new HttpException(429, "overloaded", message));
          }
        });
  }

  private static HttpException refused(Refusal refusal) {
    HttpException reply = new HttpException(503, "refused", refusal.getMessage());
    reply
        .error()
        .put("members", refusal.getReached() + refusal.getMissingCount())
        .put("reached", refusal.getReached())
        .set("missing", Replies.missing(refusal.getMissingList()));
    return reply;
  }

  private static HttpException invalid(InvalidQueryException problem) {
    HttpException reply =
        new HttpException(400, "invalid_query", String.valueOf(problem.getMessage()));
    if (problem.line() > 0) {
      reply.error().put("line", problem.line()).put("column", problem.column());
    }
    return reply;
  }

  private static HttpException tooExpensive(TooExpensive why) {
    HttpException reply =
        new HttpException(422, "too_expensive", why.reason() + " " + why.advice());
    reply.error().put("advice", why.advice());
    return reply;
  }

  private void cancel(Call call) {
    CompletableFuture<Verdict> verdict = watched.get(call.parameter());
    call.exchange()
        .reply(JSON.createObjectNode().put("cancelled", verdict != null && verdict.cancel(false)));
  }

  private void fetch(Call call) throws HttpException {
    whenDone(
        call.exchange(),
        answerNamedBy(call, questions, Thread::startVirtualThread, json -> json),
        call.exchange()::replyJson);
  }

  /**
   * Fetches and reads the answer whose ID ends the call's path. The future fails with the error to
   * reply.
   */
  static <T> CompletableFuture<T> answerNamedBy(
      Call call, Questions questions, Executor threads, Function<ByteString, T> reader)
      throws HttpException {
    if (!questions.isAnswerId(call.parameter())) {
      throw new HttpException(
          404, "not_found", "'" + call.parameter() + "' is not an answer's ID.");
    }
    String absent =
        "No copy of this answer can be reached just now. Check the ID, and try again or at another"
            + " peer.";
    CompletableFuture<Optional<T>> fetched = questions.fetch(call.parameter(), threads, reader);
    call.exchange().whenAbandoned(() -> fetched.cancel(false));
    return fetched.thenCompose(
        answer ->
            answer
                .map(CompletableFuture::completedFuture)
                .orElseGet(
                    () ->
                        CompletableFuture.failedFuture(
                            new HttpException(503, "unavailable", absent))));
  }
}
