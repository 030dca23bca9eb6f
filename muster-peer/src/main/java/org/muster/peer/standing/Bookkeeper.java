package org.muster.peer.standing;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.AnswerSummary;
import org.muster.peer.api.Verdict;
import org.muster.peer.lists.NamedLists.Entries;
import org.muster.peer.standing.Account.Mark;
import org.muster.peer.standing.Account.Swept;
import org.muster.peer.standing.Agenda.Work;
import org.muster.peer.standing.ReportedRows.News;
import org.muster.sql.rewrite.WatchShape;

/** Enters what has happened in a standing question's state, with the events that follow from it. */
record Bookkeeper(State state, Events events) {
  private static final int SWEEP_FAILURES_BEFORE_REPORT = 3;

  void enter(Reading reading, Pact.Result result) {
    WatchShape shape = reading.outline.shape();
    Verdict verdict = result.verdict();
    switch (reading.work.kind()) {
      case NEXT_TICK -> {
        // A tick that was turned away cost nothing, which says nothing about the next one.
        if (!(verdict instanceof Verdict.Overloaded)) {
          state.costMillis = Pacing.costMillis(result);
        }
        enterTick(reading, verdict, shape);
      }
      case NEW_ENTRIES -> enterSweep(reading, verdict);
      default -> {
        state.debt++;
        state.debtMillis += Pacing.costMillis(result);
        if (reading.work.kind() == Agenda.Kind.COMPARISON) {
          enterComparison(reading, verdict);
        } else {
          enterPast(reading, verdict, shape);
        }
      }
    }
  }

  private void enterTick(Reading reading, Verdict verdict, WatchShape shape) {
    Account account = state.account;
    Work work = reading.work;
    if (account.through == 0 && shape.isPerRecord()) {
      account.owed.add(work.span().from(), work.asOf());
    }
    account.advance(work.asOf(), shape.isDated());
    Findings found = reading.found;
    News news = reading.news;
    if (found == null || news == null || !isAnswer(verdict)) {
      ObjectNode event = failure(verdict, reading.objection);
      state.problem = event.path("message").asText();
      state.lastTick =
          new State.Tick(
              Timestamps.format(work.asOf()),
              "unanswered",
              0,
              event.path("reached").asInt(),
              event.path("members").asInt(),
              List.of());
      tellOnce(event);
      return;
    }
    Answer answer = found.answer();
    if (!state.toldProblems.isEmpty()) {
      state.toldProblems.clear();
      post(events.recovered());
    }
    if (!state.reported.isAbout(answer, reading.settings)) {
      account.checkpoints.clear();
      account.lists.replaceAll(
          (name, mark) -> Mark.before(reading.versions.getOrDefault(name, mark.version())));
    }
    report(reading, verdict, answer, news);
    if (shape.isDated()) {
      account.noteValues(news, answer);
    }
    account.answered(
        work.span().from(), answer, shape, reading.isLate ? Map.of() : reading.versions);
    state.problem = null;
    state.lastTick =
        new State.Tick(
            answer.asOf(),
            news.isEmpty() ? "unchanged" : "reported",
            answer.rows().size(),
            answer.manifest().covered().size(),
            answer.manifest().members(),
            answer.warnings());
  }

  /** Without an answer it is tried after the next tick, unless it would fail again. */
  private void enterComparison(Reading reading, Verdict verdict) {
    Account account = state.account;
    account.isTurnOfThePast = false;
    account.mayRetry = isAnswer(verdict) || lastingProblem(reading, verdict).isPresent();
    if (account.mayRetry) {
      state.reported = state.reported.outdated(reading.changedKeys);
      account.compared(reading.uncompared, !reading.changedKeys.isEmpty());
    }
  }

  /** Without an answer it is tried again later, unless it would fail again, or is old. */
  private void enterPast(Reading reading, Verdict verdict, WatchShape shape) {
    Account account = state.account;
    Work work = reading.work;
    Findings found = reading.found;
    News news = reading.news;
    boolean isRetry = !account.setAside.within(work.span().from(), work.asOf()).isEmpty();
    account.tried(work.span(), news == null || !isAnswer(verdict));
    if (found != null && news != null && isAnswer(verdict)) {
      report(reading, verdict, found.answer(), news);
      account.answeredAgain(work.span(), found.answer(), shape);
    } else if (lastingProblem(reading, verdict).isPresent()) {
      account.skip(work.span());
    } else if (isRetry && account.through - work.asOf() > ReportedRows.HOLD_MILLIS) {
      account.setAside.all().stream()
          .filter(span -> span.from() <= work.asOf())
          .forEach(account::skip);
    }
  }

  /** Without an answer it is tried after the next tick, unless it would fail again. */
  private void enterSweep(Reading reading, Verdict verdict) {
    String list = reading.work.list();
    Mark mark = state.account.lists.get(list);
    if (mark == null) {
      return;
    }
    Entries added = reading.newEntries;
    Findings found = reading.found;
    News news = reading.news;
    String asOf = Timestamps.format(reading.work.asOf());
    long entries = added == null ? 0 : added.list().reference().getRows();
    Optional<String> problem = lastingProblem(reading, verdict);
    boolean isSettled =
        problem.isPresent() || (isAnswer(verdict) && (found != null || entries == 0));
    if (added != null && added.lacksSome() && isSettled) {
      problem =
          problem.or(
              () -> Optional.of("Some new entries left the list before they could be swept."));
    } else if (!isSettled && mark.failures() + 1 == SWEEP_FAILURES_BEFORE_REPORT) {
      problem = Optional.of(failure(verdict, "").path("message").asText() + " It is tried again.");
    }
    Swept latest = mark.latest();
    if (found != null && news != null) {
      report(reading, verdict, found.answer(), news);
      latest =
          new Swept(
              asOf,
              entries,
              found.groups().size(),
              found.answer().warnings(),
              problem.orElse(null));
    } else if (problem.isPresent()) {
      latest = new Swept(asOf, entries, 0, List.of(), problem.get());
    }
    problem.ifPresent(why -> post(events.sweepFailed(list, why)));
    state.account.lists.put(
        list,
        new Mark(
            mark.lineage(),
            isSettled && added != null && mark.isOf(added.version())
                ? added.version().number()
                : mark.swept(),
            mark.held(),
            mark.nextHeld(),
            reading.work.asOf(),
            isSettled ? 0 : mark.failures() + 1,
            latest));
  }

  private static boolean isAnswer(Verdict verdict) {
    return verdict instanceof Verdict.Answered || verdict instanceof Verdict.Unstored;
  }

  private static Optional<String> lastingProblem(Reading reading, Verdict verdict) {
    return switch (verdict) {
      case Verdict.Failed(String why) -> Optional.of(why);
      case Verdict.TurnedAway(var why) -> Optional.of(why.reason());
      default -> Optional.of(reading.objection).filter(why -> !why.isEmpty());
    };
  }

  private ObjectNode failure(Verdict verdict, String objection) {
    return switch (verdict) {
      case Verdict.Refused(Refusal refusal) -> events.refused(refusal);
      case Verdict.Invalid(var problem) ->
          events.unanswered("invalid_query", String.valueOf(problem.getMessage()));
      case Verdict.Unavailable(String message) -> events.unanswered("unavailable", message);
      case Verdict.Failed(String message) -> events.unanswered("query_failed", message);
      case Verdict.TurnedAway(var why) ->
          events.unanswered("too_expensive", why.reason() + " " + why.advice());
      case Verdict.Overloaded(String message) -> events.unanswered("overloaded", message);
      case Verdict.Answered _, Verdict.Unstored _, Verdict.Local _ ->
          events.unanswered("invalid_query", objection);
    };
  }

  /** Silence must not pass for an all-clear, so new warnings are reported without rows too. */
  private void report(Reading reading, Verdict verdict, Answer answer, News news) {
    Optional<List<ToldWarnings.Gap>> gaps = state.toldWarnings.note(reading.work, answer);
    @Nullable String sweep = reading.work.isSweep() ? reading.work.list() : null;
    if (verdict instanceof Verdict.Answered(ByteString json)) {
      String id = AnswerSummary.of(json).id();
      post(Events.withGaps(events.rows(id, answer, news), gaps.orElse(List.of())));
      state.lastAnswer = id;
    } else if (!news.isEmpty()) {
      List<ObjectNode> parts = events.localRows(answer, news, reading.lists, sweep);
      parts.forEach(part -> post(Events.withGaps(part, gaps.orElse(List.of()))));
    } else if (gaps.isPresent()) {
      post(Events.withGaps(events.warnings(answer, sweep), gaps.get()));
    }
    if (!news.isEmpty()) {
      String at = Timestamps.format(events.nowMillis());
      state.lastReport = new State.Report(at, news.appeared().size(), news.changed().size(), sweep);
    }
    state.reported = news.next();
  }

  /** Posts a problem, unless its code has been posted since a tick was last answered. */
  boolean tellOnce(ObjectNode unanswered) {
    boolean isNew = state.toldProblems.add(unanswered.path("code").asText());
    if (isNew) {
      post(unanswered);
    }
    return isNew;
  }

  void postSkipped() {
    List<Spans.Span> spans = state.account.skipped.all();
    if (!spans.isEmpty()) {
      state.toldProblems.add("skipped");
      post(events.skipped(spans.getFirst().from(), spans.getLast().until()));
      state.account.skipped = new Spans();
    }
  }

  void post(ObjectNode event) {
    Account account = state.account;
    String occasion = Outbox.hasRows(event) ? "" : account.through + " " + state.notices++;
    state.outbox.waiting.add(Events.named(event, account.start + " " + occasion));
  }
}
