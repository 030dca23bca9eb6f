package org.muster.peer.postgres.statement;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.execution.Computed;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.Plan;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Interruption;
import org.muster.peer.api.AnswerBasis;
import org.muster.peer.api.AnswerChain;
import org.muster.peer.api.Caller;
import org.muster.peer.api.LocalAnswer;
import org.muster.peer.api.OpenQuestions;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.RecentTables;
import org.muster.peer.api.Verdict;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.tree.SqlType;

/** The statements of one connection that need the pact. They block, and can be cancelled. */
final class PactQuestions {
  private final Questions questions;
  private final LocalPlans local;
  private final Settings settings;
  private final Caller analyst;
  private final Stopwatch spent;
  private volatile CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);
  private @Nullable String lastAnswerId;
  private boolean isPreparing;
  private volatile boolean isAbandoned;

  PactQuestions(
      Questions questions, LocalPlans local, Settings settings, Caller analyst, Stopwatch spent) {
    this.spent = spent;
    this.questions = questions;
    this.local = local;
    this.settings = settings;
    this.analyst = analyst;
  }

  /** Finds the question's columns, and does not ask it. */
  List<ResultColumn> describe(SqlText statement, List<AttachedList> lists) throws SqlError {
    CoverageColumns coverage = new CoverageColumns(writtenOut(statement));
    String sql = coverage.question().toString();
    CompletableFuture<Boolean> planned = new CompletableFuture<>();
    try {
      Attachments attachments = attachmentsOf(sql, lists, planned);
      List<ResultColumn> fields = new ArrayList<>();
      for (var column : planning(asOf -> new Planner().columns(sql, attachments, asOf))) {
        fields.add(
            new ResultColumn(column.getKey(), ValueType.ofColumn(column.getValue().toString())));
      }
      fields.addAll(coverage.fields());
      return fields;
    } catch (InvalidQueryException problem) {
      throw invalid(problem, sql);
    } finally {
      planned.complete(true);
    }
  }

  Map<Integer, SqlType> parameterTypes(
      SqlText statement, List<AttachedList> lists, Map<Integer, Optional<String>> values)
      throws SqlError {
    String sql = new CoverageColumns(writtenOut(statement)).question().toString();
    CompletableFuture<Boolean> planned = new CompletableFuture<>();
    try {
      Attachments attachments = attachmentsOf(sql, lists, planned);
      return planning(asOf -> new Planner().parameterTypes(sql, attachments, asOf, values));
    } catch (InvalidQueryException problem) {
      throw invalid(problem, sql);
    } finally {
      planned.complete(true);
    }
  }

  /** Enough to find a question's types. Earlier answers are counted until it is planned. */
  private Attachments attachmentsOf(
      String sql, List<AttachedList> lists, CompletableFuture<?> planned) throws SqlError {
    List<AttachedList> all = new ArrayList<>(lists);
    try {
      for (String id : AnswerReferences.idsIn(sql)) {
        all.add(fetch(id, millisLeft(), RecentTables::read).list());
        Attachments.check(all);
        OpenQuestions.OF_THIS_PROCESS.hold(List.of(all.getLast()), 0, planned);
      }
    } catch (NoRoomException full) {
      throw new SqlError(State.OVERLOADED, String.valueOf(full.getMessage()));
    } catch (InvalidQueryException | IllegalArgumentException unusable) {
      throw new SqlError(State.INVALID_VALUE, String.valueOf(unusable.getMessage()));
    }
    all.addAll(questions.namedListsIn(sql));
    return new Attachments(all, NetworkDirectory.EMPTY);
  }

  private Plan plan(String sql, Attachments attachments) throws InvalidQueryException, SqlError {
    return planning(
        asOf ->
            new Planner()
                .firstPass(sql, attachments, asOf, CostEstimator.TYPICAL, PassPlanner.NEVER)
                .plan());
  }

  private <T> T planning(Function<Instant, T> work) throws SqlError {
    return byDeadline(() -> work.apply(Instant.ofEpochMilli(settings.asOfMillis())));
  }

  /**
   * Works on this connection's own thread, until it is cancelled or the deadline passes. All the
   * plans that the work makes share that deadline.
   */
  <T> T byDeadline(ScopedValue.CallableOp<T, SqlError> work) throws SqlError {
    if (isPreparing) {
      return work.call();
    }
    Interruption interruption = new Interruption();
    CompletableFuture<Void> planning = new CompletableFuture<>();
    var _ =
        planning
            .orTimeout(millisLeft(), TimeUnit.MILLISECONDS)
            .whenComplete((_, _) -> interruption.request());
    begin(planning);
    isPreparing = true;
    try {
      return interruption.call(work);
    } catch (NoRoomException busy) {
      throw new SqlError(State.OVERLOADED, String.valueOf(busy.getMessage()));
    } catch (CancellationException stopped) {
      throw planning.isCancelled()
          ? new SqlError(State.CANCELLED, "The question was cancelled.")
          : new SqlError(
              State.OVERLOADED, "This peer could not plan the question by its deadline.");
    } finally {
      isPreparing = false;
      planning.complete(null);
    }
  }

  private long millisLeft() throws SqlError {
    return Math.max(1, settings.terms().getDeadlineMillis() - spent.elapsed().toMillis());
  }

  Result ask(SqlText statement, List<AttachedList> lists) throws SqlError {
    SqlText whole = writtenOut(statement);
    // After a refusal, an older answer's manifest must not pass for this question's.
    lastAnswerId = null;
    settings.checkCertain(_ -> true);
    CoverageColumns coverage = new CoverageColumns(whole);
    String sql = coverage.question().toString();
    if (settings.isLocal() && !analyst.rights().contains(Caller.Right.LOCAL)) {
      throw new SqlError(State.NOT_AUTHORIZED, Caller.MAY_NOT_ASK_LOCALLY);
    }
    Question question =
        new Question(
            analyst.name(),
            sql,
            settings.asOfMillis(),
            settings.terms(),
            lists,
            settings.isLocal());
    if (settings.isUntilAsOf()) {
      question = question.untilAsOf();
    }
    return switch (await(questions.ask(question.readAfter(spent.elapsed())))) {
      case Verdict.Answered(ByteString json) -> {
        PackedRows rows = parse(json);
        lastAnswerId = rows.answer().id();
        yield covered(rows, coverage);
      }
      case Verdict.Local(LocalAnswer answer) -> covered(new PagedRows(answer), coverage);
      case Verdict.Unstored _ -> throw new IllegalStateException("It was to be stored");
      case Verdict.Refused(Refusal refusal) -> throw refused(refusal);
      case Verdict.Invalid(InvalidQueryException problem) -> throw invalid(problem, sql);
      case Verdict.Unavailable(String message) ->
          throw new SqlError(State.ANSWER_UNAVAILABLE, message);
      case Verdict.Failed(String message) -> throw new SqlError(State.QUERY_FAILED, message);
      case Verdict.TurnedAway(TooExpensive why) ->
          throw new SqlError(State.TOO_EXPENSIVE, "too expensive: " + why.reason())
              .withHint(why.advice());
      case Verdict.Overloaded(String message) -> throw new SqlError(State.OVERLOADED, message);
    };
  }

  private Result covered(JsonTable rows, CoverageColumns coverage) throws SqlError {
    List<String> sources =
        coverage.needsSourcesOf(rows.answer())
            ? AnswerReferences.idsIn(rows.answer().sql())
            : List.of();
    return coverage.addTo(rows, chainOf(sources, Terms.getDefaultInstance()));
  }

  private AnswerChain chainOf(List<String> ids, Terms terms) throws SqlError {
    return await(new AnswerChain(terms, this::basisOf).follow(ids));
  }

  /** It blocks, as a cancel must reach the fetch. */
  private CompletableFuture<AnswerBasis> basisOf(String id) {
    try {
      return CompletableFuture.completedFuture(
          fetch(id, Questions.MAX_DEADLINE_MILLIS, AnswerBasis::of));
    } catch (SqlError error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  /**
   * Answers a question that reads an answer's manifest. This peer computes it alone, because it is
   * asked just when sites are missing.
   */
  Result askAbout(Answer answer, SqlText statement, List<AttachedList> lists) throws SqlError {
    List<AttachedList> all = new ArrayList<>(lists);
    all.add(ManifestList.of(answer.manifest()));
    Attachments attachments = new Attachments(all, NetworkDirectory.NONE);
    Plan plan;
    try {
      plan = plan(statement.toString(), attachments);
    } catch (InvalidQueryException problem) {
      throw invalid(problem, statement.toString());
    }
    if (plan.getExchangesCount() > 0) {
      throw new SqlError(State.UNSUPPORTED, "This question about a manifest would need the pact.")
          .withHint("Read none of the pact's tables in it.");
    }
    Query query =
        Query.newBuilder()
            .setPlan(plan)
            .addAllListContents(plan.getListsList().stream().map(attachments::contentOf).toList())
            .setIssuedAtMillis(System.currentTimeMillis())
            .setTerms(settings.terms())
            .build();
    Computed<ByteString> late = new Computed.PeerFault<>("its deadline has passed");
    long deadline = query.getTerms().getDeadlineMillis();
    return switch (await(
        local.compute(query).completeOnTimeout(late, deadline, TimeUnit.MILLISECONDS))) {
      case Computed.Value(ByteString rows) ->
          AnswerRows.about(PackedRows.about(answer, rows), fieldsOf(plan));
      case Computed.QueryFault(String why, _) -> throw new SqlError(State.QUERY_FAILED, why);
      case Computed.PeerFault(String why) ->
          throw new SqlError(State.OVERLOADED, "This peer could not compute the question: " + why);
    };
  }

  /**
   * Gives a stored answer's rows, and makes it this connection's last answer. The terms that the
   * client has set hold for it, but not the default minimum: an ID always fetches its answer.
   */
  Result show(Optional<String> id) throws SqlError {
    id.ifPresent(given -> lastAnswerId = given);
    PackedRows rows = fetch(id);
    Terms terms = settings.termsOfAFetch();
    if (!terms.equals(Terms.getDefaultInstance())) {
      var _ = chainOf(List.of(rows.answer().id()), terms);
    }
    return AnswerRows.of(rows, List.of(), List.of());
  }

  private static List<ResultColumn> fieldsOf(Plan plan) {
    return plan.getColumnsList().stream()
        .map(column -> new ResultColumn(column.getName(), ValueType.ofColumn(column.getTypeName())))
        .toList();
  }

  /**
   * Fetches the answer with that ID, or without an ID, the answer to this connection's last
   * question.
   */
  PackedRows fetch(Optional<String> wanted) throws SqlError {
    return fetch(
        wanted.isPresent() ? wanted.get() : lastAnswerId(),
        Questions.MAX_DEADLINE_MILLIS,
        json -> {
          try {
            return PackedRows.parse(json);
          } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
          }
        });
  }

  private <T> T fetch(String id, long millis, Function<ByteString, T> reader) throws SqlError {
    if (!questions.isAnswerId(id)) {
      throw new SqlError(State.INVALID_VALUE, "'" + id + "' is not an answer's ID.");
    }
    return await(
            questions
                .fetch(id, Thread::startVirtualThread, reader)
                .completeOnTimeout(Optional.empty(), millis, TimeUnit.MILLISECONDS))
        .orElseThrow(
            () ->
                new SqlError(
                    State.ANSWER_UNAVAILABLE, "No copy of this answer can be reached just now."));
  }

  private String lastAnswerId() throws SqlError {
    if (lastAnswerId == null) {
      throw new SqlError(State.INVALID_VALUE, "There is no last answer here, so give an ID.");
    }
    return lastAnswerId;
  }

  /** Cancels the question that is under way. It may be called from any thread. */
  void cancel() {
    underWay.cancel(false);
  }

  void abandon() {
    isAbandoned = true;
    cancel();
  }

  private void begin(CompletableFuture<?> work) {
    underWay = work;
    if (isAbandoned) {
      cancel();
    }
  }

  /** Waits for the work, unless the client cancels it or hangs up. */
  <T> T await(CompletableFuture<T> work) throws SqlError {
    begin(work);
    try {
      return work.join();
    } catch (CancellationException cancelled) {
      throw new SqlError(State.CANCELLED, "The question was cancelled.");
    } catch (CompletionException failure) {
      throw switch (failure.getCause()) {
        case NoRoomException full ->
            new SqlError(State.OVERLOADED, String.valueOf(full.getMessage()));
        case InvalidQueryException unusable ->
            new SqlError(State.INVALID_VALUE, String.valueOf(unusable.getMessage()));
        case AnswerChain.UnmetTerms unmet -> refused(unmet.refusal);
        case SqlError error -> error;
        case null, default ->
            new SqlError(State.INTERNAL, "The peer failed: " + failure.getCause());
      };
    }
  }

  /**
   * Removes the database's and the schema's name, because clients that have read the catalogue
   * write {@code public.flows}, and gives {@code muster_answer()} the last answer's ID.
   */
  private SqlText writtenOut(SqlText statement) throws SqlError {
    SqlText.Edit edit = statement.edit();
    for (int index = 0; index < statement.size(); index++) {
      if (statement.has(index, "public", ".") && Catalogue.isTable(statement, index + 2)) {
        boolean hasDatabase = statement.has(index - 1, ".") && statement.isName(index - 2);
        edit.replace(hasDatabase ? index - 2 : index, index + 2, "");
      } else if (statement.has(index, AnswerReferences.FUNCTION, "(", ")")) {
        edit.replace(index + 2, index + 3, SqlText.quote(lastAnswerId()) + ")");
      }
    }
    return edit.result();
  }

  private static PackedRows parse(ByteString json) throws SqlError {
    try {
      return PackedRows.parse(json);
    } catch (IOException malformed) {
      throw new SqlError(State.INTERNAL, "The answer cannot be read: " + malformed.getMessage());
    }
  }

  private static SqlError refused(Refusal refusal) {
    List<Answer.Missing> missing = Answer.Missing.of(refusal.getMissingList());
    int members = refusal.getReached() + missing.size();
    return new SqlError(State.REFUSED, "refused: " + refusal.getMessage())
        .withDetail(
            "Reached %d of %d sites. Missing: %s."
                .formatted(refusal.getReached(), members, AnswerRows.named(missing)))
        .withHint("Ask again, or accept less with SET muster.min_coverage.");
  }

  private static SqlError invalid(InvalidQueryException problem, String sql) {
    if (problem.line() == 0) {
      return new SqlError(State.INVALID_VALUE, String.valueOf(problem.getMessage()));
    }
    int lineStart = 0;
    for (int line = 1; line < problem.line(); line++) {
      lineStart = sql.indexOf('\n', lineStart) + 1;
    }
    return new SqlError(State.INVALID_QUERY, String.valueOf(problem.getMessage()))
        .at(sql.codePointCount(0, lineStart) + problem.column());
  }
}
