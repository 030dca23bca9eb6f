package org.muster.peer.process;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.ListEncoding;
import org.muster.core.query.Audience;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.peer.api.AnswerBasis;
import org.muster.peer.api.AnswerChain;
import org.muster.peer.api.AnswerTable;
import org.muster.peer.api.OpenQuestions;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.RecentTables;
import org.muster.peer.api.Verdict;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.Attachments;

/** Fetches the stored answers that a question reads, before the question is asked. */
record EarlierAnswers(
    Questions pact, Supplier<Roster> roster, RollCall rollCall, Executor threads) {
  /** The time that fetching takes counts against the question's deadline. */
  CompletableFuture<Verdict> attachAndAsk(
      Question question, Function<Question, CompletableFuture<Verdict>> ask) {
    List<String> ids = AnswerReferences.idsIn(question.sql());
    if (ids.isEmpty()) {
      return ask.apply(question);
    }
    Stopwatch taken = Stopwatch.createStarted();
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    CompletableFuture<Question> whole = CompletableFuture.completedFuture(question);
    // One more than a question may have is enough for it to be turned down.
    for (String id : Iterables.limit(ids, ListEncoding.MOST_LISTS + 1)) {
      whole = whole.thenCompose(partial -> attach(id, partial, verdict));
    }

    var _ =
        whole
            .orTimeout(question.terms().getDeadlineMillis(), TimeUnit.MILLISECONDS)
            .thenCompose(
                attached -> {
                  CompletableFuture<Verdict> asked =
                      verdict.isDone() ? verdict : ask.apply(attached.after(taken.elapsed()));
                  var _ = verdict.whenComplete((_, _) -> asked.cancel(false));
                  return asked;
                })
            .handle(
                (ending, trouble) ->
                    trouble == null ? verdict.complete(ending) : fail(verdict, trouble));
    return verdict;
  }

  private CompletableFuture<Question> attach(
      String id, Question question, CompletableFuture<Verdict> verdict) {
    if (!pact.isAnswerId(id)) {
      throw new InvalidQueryException("'" + id + "' is not an answer's ID.");
    }
    return fetch(id, RecentTables::read, verdict)
        .thenCompose(
            table ->
                mayReachOthers(table, question)
                    ? rollCall.hold(verdict).thenApplyAsync(_ -> table, threads)
                    : CompletableFuture.completedFuture(table))
        .thenCompose(
            table -> {
              checkReaders(table, question);
              Question attached = confined(table, question).reading(table);
              Attachments.check(attached.lists());
              OpenQuestions.OF_THIS_PROCESS.hold(List.of(table.list()), 0, verdict);
              return new AnswerChain(
                      question.terms(), source -> fetch(source, AnswerBasis::of, verdict))
                  .follow(table.basis())
                  .thenApply(chain -> attached.warning(chain.warnings(id)));
            });
  }

  private <T> CompletableFuture<T> fetch(
      String id, Function<ByteString, T> reader, CompletableFuture<Verdict> verdict) {
    CompletableFuture<Optional<T>> fetched = pact.fetch(id, threads, reader);
    var _ = verdict.whenComplete((_, _) -> fetched.cancel(false));
    return fetched.thenApply(
        found -> found.orElseThrow(() -> new CompletionException(new TimeoutException())));
  }

  private static boolean mayReachOthers(AnswerTable table, Question question) {
    return !question.isLocal()
        && !table.readers().isEmpty()
        && Audience.of(question.terms()).names().isEmpty();
  }

  /** Keeps out the sites that join while it runs, unless that answer was for such sites too. */
  private Question confined(AnswerTable table, Question question) {
    Audience asked = Audience.of(question.terms());
    if (!mayReachOthers(table, question) || asked.equals(table.audience())) {
      return question;
    }
    List<String> names =
        asked.among(roster.get().members()).stream()
            .map(Member::site)
            .filter(table.readers()::contains)
            .toList();
    return question.under(
        Audience.of(names.isEmpty() ? table.readers() : names, asked.kinds(), asked.regions())
            .address(question.terms()));
  }

  /** The question's text holds the ID, so every site that is asked could fetch that answer. */
  private void checkReaders(AnswerTable table, Question question) {
    if (!question.isLocal()
        && !table.readers().isEmpty()
        && !Audience.of(question.terms()).among(roster.get().members()).stream()
            .map(Member::site)
            .allMatch(table.readers()::contains)) {
      throw new InvalidQueryException(
          "That answer was for only some sites, and this question would show it to others. Ask the same sites, or ask locally.");
    }
  }

  private static boolean fail(CompletableFuture<Verdict> verdict, Throwable trouble) {
    return switch (Throwables.getRootCause(trouble)) {
      case AnswerChain.UnmetTerms unmet -> verdict.complete(new Verdict.Refused(unmet.refusal));
      case InvalidQueryException problem -> verdict.complete(new Verdict.Invalid(problem));
      case IllegalArgumentException tooMany ->
          verdict.complete(
              new Verdict.Invalid(new InvalidQueryException(String.valueOf(tooMany.getMessage()))));
      case NoRoomException full ->
          verdict.complete(new Verdict.Overloaded(String.valueOf(full.getMessage())));
      case TimeoutException _ ->
          verdict.complete(
              new Verdict.Unavailable(
                  "No copy of an answer that the question reads can be reached just now. Check its ID."));
      default -> verdict.completeExceptionally(trouble);
    };
  }
}
