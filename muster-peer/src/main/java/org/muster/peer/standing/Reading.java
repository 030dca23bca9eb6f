package org.muster.peer.standing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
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

  /** Why the answer does not suit a standing question, if it does not. */
  volatile String objection = "";

  private final Services services;
  private final ReportedRows reported;
  private final Map<String, Mark> marks;
  private final Questions.Tick tick;
  private Map<Long, Findings.Group> foundAnyway = Map.of();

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
        work.kind() == Kind.NEXT_TICK
            ? redated(state.reported, account, work.asOf())
            : state.reported;
    marks = account.marksAt(work.asOf());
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

  private static ReportedRows redated(ReportedRows rows, Account account, long asOf) {
    ReportedRows reached = rows.reaching(asOf, account.undoesSetBack(asOf));
    return account.hasSettled(asOf) ? reached.setBackTo(asOf) : reached;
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
    if (!work.isSweep()) {
      return put(question, chosen);
    }
    Question patient =
        question.under(
            question.terms().toBuilder().setDeadlineMillis(Questions.MAX_DEADLINE_MILLIS).build());
    return work.kind() == Kind.NEW_ENTRIES ? sweep(patient, chosen) : put(patient, chosen);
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
      Pact.Result without = put(question, chosen);
      Findings anyway = found;
      if (anyway == null) {
        return without;
      }
      foundAnyway = anyway.groups();
      found = null;
      news = null;
    }
    chosen.put(work.list(), added.list());
    return put(question, chosen);
  }

  private Entries select(String list, long addedAfter, long addedBy, long held) throws IOException {
    long leftAfter = addedAfter == 0 ? held : addedAfter;
    return services
        .lists()
        .select(
            list,
            new Selection(addedAfter, addedBy, leftAfter, outline.shape().matched().get(list)));
  }

  private Pact.Result put(Question bare, Map<String, AttachedList> chosen)
      throws InterruptedException, ExecutionException {
    Question question = services.lists().attachTo(bare, chosen);
    lists = question.lists().stream().map(list -> UsedList.of(list.reference())).toList();
    return services.pact().ask(question, this::isWorthStoring);
  }

  private boolean isWorthStoring(ByteString json) {
    if (json.size() > MOST_ANSWER_BYTES) {
      objection =
          "The answer has over %d MB, which is too much for a standing question. Add a LIMIT."
              .formatted(MOST_ANSWER_BYTES >> 20);
      return false;
    }
    try {
      Answer answer =
          ReadingRoom.read(ReadingRoom.bytesOfTree(json), () -> Answer.parse(json.toStringUtf8()));
      if (work.kind() != Kind.NEXT_TICK && !reported.isAbout(answer, settings)) {
        return false;
      }
      Findings rows = Findings.of(answer, outline.grouped(), settings);
      foundAnyway.forEach(
          (key, other) ->
              rows.groups()
                  .computeIfPresent(key, (_, own) -> own.digest() == other.digest() ? null : own));
      long since =
          work.kind() == Kind.NEW_ENTRIES
              ? work.asOf() - ReportedRows.HOLD_MILLIS
              : work.span().from();
      ReportedRows.News compared =
          work.isSweep()
              ? reported.compareSweep(rows, settings, since, work.asOf())
              : reported.compare(rows, settings, work.asOf());
      found = rows;
      news = compared;
      return !compared.isEmpty();
    } catch (IOException | IllegalArgumentException unsuitable) {
      objection = String.valueOf(unsuitable.getMessage());
      return false;
    }
  }
}
