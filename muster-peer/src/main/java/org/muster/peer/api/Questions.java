package org.muster.peer.api;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Progress;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.core.transport.Messages;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.syntax.Lexeme;

/** Asks the pact, on behalf of this site's analysts. Thread-safe; no method blocks. */
public interface Questions {
  double DEFAULT_MIN_COVERAGE = 0.9;
  long DEFAULT_DEADLINE_MILLIS = 20_000;
  long MAX_DEADLINE_MILLIS = 600_000;

  /**
   * How a question relates to earlier times.
   *
   * @param earlierMillis for a standing question's tick; see {@code Query.earlier_tick_millis}
   * @param earlierBatch see {@code Query.earlier_batch}
   * @param isBounded whether it reads no record that is dated after its {@code as_of}
   * @param sweptFromMillis if present, it reads the logs from then on, whatever its window
   * @param comparedMillis if present, it also gives its rows as of then, with a last column that is
   *     false in those. Such an answer must not be stored
   * @param snapshot if present, a local question reads this earlier one
   */
  record Tick(
      long earlierMillis,
      OptionalLong earlierBatch,
      boolean isBounded,
      OptionalLong sweptFromMillis,
      OptionalLong comparedMillis,
      Optional<CoveredSite> snapshot) {
    static final Tick NONE = new Tick(0, OptionalLong.empty(), false, OptionalLong.empty());
    public static final Warning PAST =
        Warnings.of(
            "past_tick",
            "This is a standing question's tick that was asked after its time. It read no record that is dated after its as_of.");
    private static final Warning UNTIL_AS_OF =
        Warnings.of(
            "until_as_of",
            "This question repeats an earlier instant. It read no record that is dated after its as_of.");

    public Tick(
        long earlierMillis, OptionalLong earlierBatch, boolean isBounded, OptionalLong sweptFrom) {
      this(
          earlierMillis,
          earlierBatch,
          isBounded,
          sweptFrom,
          OptionalLong.empty(),
          Optional.empty());
    }

    public Tick comparedWith(long millis) {
      return new Tick(
          0, OptionalLong.empty(), isBounded, sweptFromMillis, OptionalLong.of(millis), snapshot);
    }

    public Tick over(CoveredSite earlier) {
      return new Tick(
          0,
          OptionalLong.empty(),
          isBounded,
          sweptFromMillis,
          comparedMillis,
          Optional.of(earlier));
    }
  }

  /**
   * An analyst's question. The deadline in {@code terms} counts from the call to {@link #ask}, and
   * includes planning.
   *
   * @param isLocal whether it is for this site's own logs alone. Whoever passes such a question on
   *     must have checked the analyst's right
   */
  record Question(
      String analyst,
      String sql,
      long asOfMillis,
      Terms terms,
      List<AttachedList> lists,
      boolean isLocal,
      List<Warning> warnings,
      Tick tick) {
    public Question(
        String analyst,
        String sql,
        long asOfMillis,
        Terms terms,
        List<AttachedList> lists,
        boolean isLocal) {
      this(analyst, sql, asOfMillis, terms, lists, isLocal, List.of(), Tick.NONE);
    }

    public Question(String analyst, String sql, long asOfMillis, Terms terms) {
      this(analyst, sql, asOfMillis, terms, List.of(), false);
    }

    /** Says why it can never be asked as a standing question, if that is so. */
    public Optional<String> whyItCannotStand() {
      if (!AnswerReferences.idsIn(sql).isEmpty()) {
        return Optional.of(
            "A standing question cannot read an earlier answer. Export that, and attach the file.");
      } else if (Streams.stream(Lexeme.iterate(sql))
          .anyMatch(each -> each.kind() == Lexeme.Kind.PARAMETER)) {
        return Optional.of("A standing question needs a value for each of its parameters.");
      }
      return Optional.empty();
    }

    /** About what its text and terms take on the heap. */
    public long bytesBesideLists() {
      return 2L * sql.length() + Messages.bytesOnHeap(terms);
    }

    /** The same question, once so much of its time has gone. */
    public Question after(Duration taken) {
      long left = Math.max(1, terms.getDeadlineMillis() - taken.toMillis());
      return under(terms.toBuilder().setDeadlineMillis(left).build());
    }

    /** A question that is read this soon keeps the very terms that it was asked with. */
    static final Duration PROMPT = Duration.ofMillis(250);

    public Question readAfter(Duration taken) {
      return taken.compareTo(PROMPT) < 0 ? this : after(taken);
    }

    public Question under(Terms others) {
      return new Question(analyst, sql, asOfMillis, others, lists, isLocal, warnings, tick);
    }

    /** The same question as a standing question's tick. */
    public Question asOf(long millis, Tick other) {
      return new Question(analyst, sql, millis, terms, lists, isLocal, warnings, other);
    }

    /** The same question, but one that reads no record that is dated after its {@code as_of}. */
    public Question untilAsOf() {
      return asOf(asOfMillis, new Tick(0, OptionalLong.empty(), true, OptionalLong.empty()))
          .warning(List.of(Tick.UNTIL_AS_OF));
    }

    /** All that planning needs besides the SQL, for the pact and for this site's logs alike. */
    public Attachments attachments(NetworkDirectory networks) {
      return new Attachments(
          lists, networks, tick.isBounded(), tick.sweptFromMillis(), tick.comparedMillis());
    }

    public Question reading(AnswerTable table) {
      return reading(table.list()).warning(table.warnings());
    }

    public Question reading(AttachedList list) {
      return new Question(
          analyst,
          sql,
          asOfMillis,
          terms,
          Stream.concat(lists.stream(), Stream.of(list)).toList(),
          isLocal,
          warnings,
          tick);
    }

    /** The same question, whose answer is to have more warnings. */
    public Question warning(List<Warning> more) {
      List<Warning> all = Stream.concat(warnings.stream(), more.stream()).toList();
      return new Question(analyst, sql, asOfMillis, terms, lists, isLocal, all, tick);
    }
  }

  /**
   * Asks a question. The future completes by the deadline, and cancelling it cancels the query
   * across the pact.
   */
  CompletableFuture<Verdict> ask(Question question);

  /** Asks a question, and reports its progress at intervals. The watcher must not block. */
  CompletableFuture<Verdict> ask(Question question, Consumer<Progress> watcher);

  /**
   * Asks a question, and stores the answer only if it passes a test, which may block. The test sees
   * the checked answer, with an ID that will never fetch anything and so must not be given out.
   */
  CompletableFuture<Verdict> askAndStoreIf(Question question, Predicate<ByteString> test);

  /** Those of the site's named lists that the text reads, for finding its columns' types. */
  default List<AttachedList> namedListsIn(String sql) {
    return List.of();
  }

  /** Whether the text has the form of an answer's ID. */
  boolean isAnswerId(String text);

  /**
   * Fetches an answer, and has its JSON read on one of those threads. The text has room only until
   * the reader returns, so it must not be queued. The result is empty if no copy can be reached at
   * present. Cancelling it gives up the wait for room.
   */
  <T> CompletableFuture<Optional<T>> fetch(
      String id, Executor threads, Function<ByteString, T> reader);
}
