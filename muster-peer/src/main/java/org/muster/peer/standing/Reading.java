package org.muster.peer.standing;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.ReadingRoom;
import org.muster.peer.api.Verdict;
import org.muster.peer.lists.NamedLists.Entries;
import org.muster.peer.lists.NamedLists.Selection;
import org.muster.peer.lists.NamedLists.Version;
import org.muster.peer.standing.Account.Mark;
import org.muster.peer.standing.Agenda.Kind;
import org.muster.peer.standing.Agenda.Work;
import org.muster.peer.standing.StandingQuestion.Services;
import org.muster.sql.lists.AttachedList;

/**
 * Asks for one piece of owed work, and compares the answer with the reported rows before that is
 * stored. It changes no state, so a crash only has it asked again.
 */
final class Reading {
  /** An answer is parsed into a tree, which can take fifteen times as much as its text. */
  private static final int MOST_ANSWER_BYTES = 8 << 20;

  final Work work;
  final Settings settings;
  final Outline outline;

  /** Whether it is a tick that is asked again, or after the next one was due. */
  final boolean isLate;

  /** The versions of the named lists that were read. */
  final Map<String, Version> versions = new HashMap<>();

  List<UsedList> lists = List.of();
  @Nullable Entries newEntries;
  volatile @Nullable Findings found;
  volatile ReportedRows.@Nullable News news;

  /** What a comparison has found. */
  volatile Set<Long> changedKeys = Set.of();

  /** Why the answer does not suit a standing question, if it does not. */
  volatile String objection = "";

  private final Services services;
  private final ReportedRows reported;
  private final Map<String, Mark> marks;
  private final Questions.Tick tick;
  private final List<Checkpoint> checkpoints;

  /** All of the latest answer, and of those whose rows are no news. */
  private volatile @Nullable Findings latest;

  private final List<Findings> old = new ArrayList<>();

  /** Call it with the question's lock. */
  Reading(
      Services services,
      Settings settings,
      Outline outline,
      State state,
      Work work,
      boolean isLate) {
    this.isLate = isLate;
    this.services = services;
    this.settings = settings;
    this.outline = outline;
    this.work = work;
    Account account = state.account;
    boolean isSetBack = account.toldAt > work.asOf() && work.kind() == Kind.NEXT_TICK;
    reported =
        work.kind() == Kind.NEXT_TICK && account.hasSettled(work.asOf())
            ? state.reported.setBackTo(work.asOf())
            : state.reported;
    boolean mayRepeat =
        work.span().from() <= Math.max(account.setBackFrom, reported.forgottenUntil());
    checkpoints = mayRepeat || work.isSweep() ? List.copyOf(account.checkpoints) : List.of();
    marks =
        work.kind() == Kind.PAST_TICK || work.kind() == Kind.OLD_RECORDS
            ? account.marksOfThePast(work.span().from())
            : account.marksAt(work.asOf());
    long earlier =
        switch (work.kind()) {
          // A site that does not remember the earlier tick goes by its age, so that must be past.
          case NEXT_TICK ->
              isSetBack
                  ? work.asOf() - ReportedRows.HOLD_MILLIS
                  : account.toldAt == 0 ? work.asOf() : Math.min(account.toldAt, work.asOf() - 1);
          case PAST_TICK -> account.earlierFor(work.asOf());
          default -> 0;
        };
    long from = work.span().from() == Spans.DAWN ? Long.MIN_VALUE : work.span().from();
    tick =
        new Questions.Tick(
            earlier,
            account.batch == null ? OptionalLong.empty() : OptionalLong.of(account.batch),
            !work.isSweep(),
            work.isSweep() ? OptionalLong.of(from) : OptionalLong.empty());
  }

  /** A question that does not depend on the time finds all at each tick, so it needs no bound. */
  Pact.Result ask(Question saved) throws IOException, InterruptedException, ExecutionException {
    boolean isDated = outline.shape().isDated();
    Question question =
        saved
            .asOf(work.asOf(), isDated ? tick : saved.tick())
            .warning(isDated && isLate ? List.of(Questions.Tick.PAST) : List.of());
    Map<String, AttachedList> chosen = new HashMap<>();
    for (Map.Entry<String, Mark> list : marks.entrySet()) {
      // A sweep leaves the other lists' new entries to their own sweeps.
      long addedBy = work.kind() == Kind.NEW_ENTRIES ? list.getValue().swept() : Long.MAX_VALUE;
      Entries entries = select(list.getKey(), 0, addedBy, list.getValue().held());
      chosen.put(list.getKey(), entries.list());
      versions.put(list.getKey(), entries.version());
    }
    if (work.kind() == Kind.COMPARISON) {
      Questions.Tick both = tick.comparedWith(work.span().from());
      return put(question.asOf(work.asOf(), both), chosen, this::compareInstants);
    } else if (work.isSweep()) {
      question =
          question.under(
              question.terms().toBuilder()
                  .setDeadlineMillis(Questions.MAX_DEADLINE_MILLIS)
                  .build());
    }
    return work.kind() == Kind.NEW_ENTRIES ? sweep(question, chosen) : readAnew(question, chosen);
  }

  /** If it finds anything in times that were read before, the snapshots of then are asked too. */
  private Pact.Result readAnew(Question question, Map<String, AttachedList> chosen)
      throws IOException, InterruptedException, ExecutionException {
    Pact.Result result = put(question, chosen, this::isNews);
    Findings present = latest;
    List<UsedList> read = lists;
    long reached = Spans.DAWN;
    for (Checkpoint before : checkpoints) {
      long until = before.reach(work.span());
      if (present == null
          || !reported.isAbout(present.answer(), settings)
          || (news != null && news.isEmpty())
          || until <= reached) {
        continue;
      }
      reached = until;
      for (Map.Entry<String, Mark> list : marks.entrySet()) {
        long swept = before.swept(list.getKey(), list.getValue());
        chosen.put(list.getKey(), select(list.getKey(), 0, swept, list.getValue().held()).list());
      }
      Pact.Result then =
          put(question.asOf(until, tick.over(before.covered())), chosen, this::noteOld);
      if (then.verdict() instanceof Verdict.Overloaded) {
        return then;
      }
      lists = read;
      var _ = suits(() -> judge(present));
    }
    return result;
  }

  /**
   * What the question finds without the list, by another list or another test, has been reported
   * unless this is its first sweep. So that is asked for first, and left out.
   */
  private Pact.Result sweep(Question question, Map<String, AttachedList> chosen)
      throws IOException, InterruptedException, ExecutionException {
    Mark mark = marks.get(work.list());
    long swept = mark == null ? 0 : mark.swept();
    Entries added = select(work.list(), swept, Long.MAX_VALUE, mark == null ? 0 : mark.held());
    newEntries = added;
    if (swept > 0 && added.list().reference().getRows() == 0) {
      return new Pact.Result(new Verdict.Unstored(), 0, 0);
    } else if (marks.values().stream().anyMatch(each -> each.swept() > 0)) {
      chosen.put(work.list(), select(work.list(), 0, 0, 0).list());
      Pact.Result without = put(question, chosen, this::noteOld);
      if (old.isEmpty()) {
        return without;
      }
    }
    chosen.put(work.list(), added.list());
    return put(question, chosen, this::isNews);
  }

  private Entries select(String list, long addedAfter, long addedBy, long held) throws IOException {
    long leftAfter = addedAfter == 0 ? held : addedAfter;
    return services
        .lists()
        .select(
            list,
            new Selection(addedAfter, addedBy, leftAfter, outline.shape().matched().get(list)));
  }

  private Pact.Result put(
      Question bare, Map<String, AttachedList> chosen, Predicate<Answer> isWorthStoring)
      throws InterruptedException, ExecutionException {
    Question question = services.lists().attachTo(bare, chosen);
    lists = question.lists().stream().map(list -> UsedList.of(list.reference())).toList();
    return services.pact().ask(question, json -> suits(() -> isWorthStoring.test(parse(json))));
  }

  private boolean suits(ReadingRoom.Reading<Boolean, RuntimeException> test) {
    try {
      objection = "";
      return test.read();
    } catch (IOException | IllegalArgumentException unsuitable) {
      objection = String.valueOf(unsuitable.getMessage());
      return false;
    }
  }

  private static Answer parse(ByteString json) throws IOException {
    checkArgument(
        json.size() <= MOST_ANSWER_BYTES,
        "The answer has over %s MB, which is too much for a standing question. Add a LIMIT.",
        MOST_ANSWER_BYTES >> 20);
    return ReadingRoom.read(ReadingRoom.bytesOfTree(json), () -> Answer.parse(json.toStringUtf8()));
  }

  private boolean noteOld(Answer answer) {
    old.add(Findings.of(answer, outline.grouped(), settings));
    return false;
  }

  private boolean isNews(Answer answer) {
    return (work.kind() == Kind.NEXT_TICK || reported.isAbout(answer, settings))
        && judge(Findings.of(answer, outline.grouped(), settings));
  }

  private boolean judge(Findings all) {
    latest = all;
    Findings fresh = old.stream().reduce(all, Findings::less);
    long since =
        work.kind() == Kind.NEW_ENTRIES
            ? work.asOf() - ReportedRows.HOLD_MILLIS
            : work.span().from();
    ReportedRows.News compared =
        work.isSweep()
            ? reported.compareSweep(fresh.checked(), settings, since, work.asOf())
            : reported.compare(all.checked(), settings, work.asOf()).among(fresh);
    found = work.isSweep() ? fresh : all;
    news = compared;
    return !compared.isEmpty();
  }

  private boolean compareInstants(Answer both) {
    changedKeys = Set.copyOf(rowsOf(both, true).less(rowsOf(both, false)).groups().keySet());
    return false;
  }

  private Findings rowsOf(Answer both, boolean isLater) {
    int width = both.columns().size() - 1;
    List<List<JsonNode>> rows =
        both.rows().stream()
            .filter(row -> row.get(width).asBoolean() == isLater)
            .map(row -> row.subList(0, width))
            .toList();
    Answer one = both.showing(both.columns().subList(0, width), rows, List.of());
    return Findings.of(one, outline.grouped(), settings);
  }
}
