package org.muster.peer.standing;

import static java.util.stream.Collectors.toSet;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.core.memory.NoRoomException;
import org.muster.core.query.Outcome.Refusal;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.AnswerSummary;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.ReadingRoom;
import org.muster.peer.api.Verdict;
import org.muster.peer.http.HttpException;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestions;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.bind.GroupedColumns;
import org.muster.sql.syntax.Lexeme;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one standing question. Thread-safe, provided that only one thread at a time
 * calls {@link #tick}, and only one calls {@link #deliver}.
 *
 * <p>News is delivered at least once, wherever the peer crashes, because each of these steps is on
 * disk before the next begins:
 *
 * <ol>
 *   <li>The tick's time is noted as the next one, and as unreported once it has news. After a
 *       crash, the tick is repeated.
 *   <li>The pact stores the answer. Only then does its ID exist.
 *   <li>One write records the rows as reported, and puts the event in the outbox.
 *   <li>The event leaves the outbox when the webhook has acknowledged it.
 * </ol>
 */
final class StandingQuestion {
  static final int MOST_UNDELIVERED = 50;

  /** An answer is parsed into a tree, which can take fifteen times as much as its text. */
  private static final int MOST_ANSWER_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(StandingQuestion.class);
  private static final Pattern NOW =
      Pattern.compile(
          "(?i)\"?(now|age|(transaction|statement)_timestamp)\"?|current_timestamp|localtimestamp|current_date");
  private static final int DELIVERED_KEPT = 20;
  private static final int OVERLOADS_BEFORE_REPORT = 3;
  private static final long OVERLOAD_RETRY_MILLIS = 10_000;
  private static final long FIRST_RETRY_MILLIS = 1_000;
  private static final long SAVE_RETRY_MILLIS = 1_000;
  private static final long LONGEST_RETRY_MILLIS = Duration.ofMinutes(5).toMillis();

  private static final long KEPT_AFTER_EXPIRY_MILLIS = Duration.ofDays(7).toMillis();

  /** A standing question's file. */
  record Stored(Settings settings, State state) {}

  /** What all of a peer's standing questions use. */
  record Services(
      Pact pact,
      SavedQuestions saved,
      NamedLists lists,
      Permissions permissions,
      JsonFiles<Stored> records,
      Reserves reserves,
      InstantSource clock) {}

  private final Services services;
  private final State state;
  private final Saving saving;
  private final Backlog backlog;
  private Settings settings;
  private double allowedLoad = 1;
  private boolean isDeleted;
  private boolean hasReportedOnlySkips;

  /** Whether the latest tick was answered, and left no backlog. */
  private boolean mayRevisit;

  /** Even if the next tick is always due when one ends, a past one is asked between them. */
  private boolean hasJustRevisited;

  /** The lists that have new entries since the latest present tick, and are yet to be swept. */
  private final Deque<String> listsToSweep = new ArrayDeque<>();

  private long lastSaveMillis;
  private @Nullable String webhookProblem;
  private long retryGapMillis;
  private long lastCallMillis;

  StandingQuestion(Services services, Stored stored) {
    this.services = services;
    this.settings = stored.settings();
    this.state = stored.state();
    this.saving = new Saving(services);
    this.backlog = new Backlog(state, this::reportSkipped);
  }

  /** Takes up a question that was on the disk when the peer started. */
  static StandingQuestion resume(Services services, Stored stored) {
    State state = stored.state();
    try {
      services.reserves().read(stored.settings().name()).ifPresent(state::add);
    } catch (IOException trouble) {
      LOG.warn("Cannot read a standing question's reserve: {}", trouble.toString());
    }
    if (state.unreportedAsOfMillis == 0 && state.nextAsOfMillis <= services.clock().millis()) {
      state.unreportedAsOfMillis = state.nextAsOfMillis;
    }
    if (state.unreportedAsOfMillis != 0) {
      state.tickedAtMillis = 0;
    }
    StandingQuestion question = new StandingQuestion(services, stored);
    question.saving.setReserveAside(stored.settings().name());
    return question;
  }

  synchronized Settings settings() {
    return settings;
  }

  /** Takes these settings, and begins a new lifetime. What was reported is not reported again. */
  synchronized void renew(Settings chosen) throws IOException {
    State renewed = JSON.convertValue(JSON.valueToTree(state), State.class);
    extend(renewed, chosen);
    // A failed write must change nothing, so a copy is written first.
    saving.write(new Stored(chosen, renewed));
    extend(state, chosen);
    settings = chosen;
    retryGapMillis = 0;
  }

  private void extend(State extended, Settings chosen) {
    extended.expiresAtMillis =
        chosen.lifetimeMillis() == Settings.FOR_EVER
            ? Long.MAX_VALUE
            : now() + chosen.lifetimeMillis();
    if (extended.hasExpired || extended.nextAsOfMillis == 0 || extended.nextAsOfMillis > now()) {
      extended.nextAsOfMillis = now();
    }
    extended.hasExpired = false;
  }

  synchronized void delete() throws IOException {
    services.records().delete(settings.name());
    isDeleted = true;
    services.reserves().delete(settings.name());
  }

  /** Ends the question if its lifetime is over. */
  synchronized void expireIfDue() {
    if (!state.hasExpired && now() >= state.expiresAtMillis) {
      state.hasExpired = true;
      backlog.abandon();
      state.outbox.add(events().expired());
      save();
    }
  }

  /** Repeats a write that failed, so that events are safe as soon as the disk has room. */
  synchronized void saveIfDue() {
    if (saving.outcome() != Saving.Outcome.SAVED
        && !isDeleted
        && hasElapsed(SAVE_RETRY_MILLIS, lastSaveMillis)) {
      lastSaveMillis = now();
      saving.retry(new Stored(settings, state));
    }
  }

  synchronized boolean isLongExpired() {
    return state.hasExpired && now() - state.expiresAtMillis > KEPT_AFTER_EXPIRY_MILLIS;
  }

  /** What it would like to ask. It is empty while the question is not being asked. */
  synchronized Optional<Pacing.Demand> demand() {
    return state.hasExpired || isDeleted || whyPaused().isPresent()
        ? Optional.empty()
        : Optional.of(wish());
  }

  private Pacing.Demand wish() {
    return new Pacing.Demand(
        settings.everyMillis(), state.costMillis, state.debt, state.debtMillis);
  }

  synchronized void tickSoon() {
    state.tickedAtMillis = 0;
  }

  synchronized long tickedAtMillis() {
    return state.tickedAtMillis;
  }

  synchronized boolean isTickDue(double mostLoad) {
    allowedLoad = mostLoad;
    return (isNewTickDue() || isRevisitDue() || !listsToSweep.isEmpty()) && demand().isPresent();
  }

  private boolean isRevisitDue() {
    return mayRevisit && wish().mayOweMore(allowedLoad) && state.past.next().isPresent();
  }

  private boolean isNewTickDue() {
    long interval = intervalMillis(allowedLoad);
    if (isBrieflyOverloaded()) {
      interval = Math.min(interval, OVERLOAD_RETRY_MILLIS);
    }
    return hasElapsed(interval, state.tickedAtMillis);
  }

  synchronized boolean isDeliveryDue() {
    return !state.outbox.isEmpty() && !isDeleted && hasElapsed(retryGapMillis, lastCallMillis);
  }

  /** If the clock has been set back, any wait counts as over. */
  private boolean hasElapsed(long millis, long since) {
    return now() - since >= millis || now() < since;
  }

  private long intervalMillis(double mostLoad) {
    return wish().intervalWithin(mostLoad);
  }

  private Optional<String> whyPaused() {
    if (!services.permissions().mayAsk(settings.analyst(), settings.isLocal())) {
      return Optional.of(
          settings.analyst()
              + " no longer has a token that may ask"
              + (settings.isLocal() ? " locally." : "."));
    } else if (state.outbox.size() >= MOST_UNDELIVERED) {
      // Dropping an event would lose its news for good, while a later tick may still find it.
      return Optional.of("Too many events are waiting for the webhook.");
    } else if (saving.outcome() == Saving.Outcome.UNSAVED
        && (settings.webhook() == null || !state.outbox.isEmpty())) {
      return Optional.of("News can be neither saved nor posted.");
    }
    return Optional.empty();
  }

  /** Asks the question once, and records what came of it. */
  void tick() throws InterruptedException {
    Tick tick = beginTick();
    try {
      if (tick.kind == Kind.MADE_UP && tick.readAhead.uncheckedAsOfMillis() != 0) {
        Tick repeat = new Tick(tick.readAhead.uncheckedAsOfMillis(), Kind.BOUNDED_REPEAT);
        Pact.Result result = repeat.ask();
        if (!(result.verdict() instanceof Verdict.Unstored)) {
          endTick(tick, result);
          return;
        }
        tick.readAhead = noteReadAhead(repeat, result);
      }
      endTick(tick, tick.ask());
    } catch (InvalidQueryException problem) {
      endTick(tick, new Pact.Result(new Verdict.Invalid(problem), 0, 0));
    } catch (NoRoomException full) {
      endTick(
          tick, new Pact.Result(new Verdict.Overloaded(String.valueOf(full.getMessage())), 0, 0));
    } catch (HttpException | IOException | ExecutionException | RuntimeException trouble) {
      LOG.warn("A standing question could not be asked", trouble);
      String message = "The peer failed; its log says why.";
      if (tick.kind == Kind.REVISIT || tick.kind == Kind.SWEEP) {
        endTick(tick, new Pact.Result(new Verdict.Unavailable(message), 0, 0));
      } else {
        fail(tick, events().unanswered("internal", message));
      }
    }
  }

  private synchronized ReadAhead noteReadAhead(Tick repeat, Pact.Result result) {
    state.debt++;
    state.debtMillis += Pacing.costMillis(result);
    state.readAhead = ReadAhead.of(state.reported.byKey(), repeat.groups);
    return state.readAhead;
  }

  /** Otherwise the next tick finds all that a past one would. */
  private static boolean usesNow(String sql) {
    return Lexeme.split(sql).stream()
        .anyMatch(word -> NOW.matcher(sql).region(word.start(), word.end()).matches());
  }

  private synchronized Tick beginTick() {
    if (!listsToSweep.isEmpty()) {
      Tick sweep = new Tick(now(), Kind.SWEEP);
      sweep.sweptList = listsToSweep.removeFirst();
      return sweep;
    }
    hasJustRevisited = isRevisitDue() && !(hasJustRevisited && isNewTickDue());
    mayRevisit = false;
    if (hasJustRevisited) {
      state.debt++;
      return new Tick(state.past.next().orElseThrow(), Kind.REVISIT);
    }
    OptionalLong missed = backlog.next(now(), intervalMillis(allowedLoad), settings.everyMillis());
    state.tickedAtMillis = now();
    Pacing.Demand before = wish();
    state.debt = before.debtAfterInterval(allowedLoad);
    state.debtMillis = state.debt * before.revisitMillis();
    return new Tick(
        missed.orElseGet(this::savedAsOf), missed.isPresent() ? Kind.MADE_UP : Kind.PRESENT);
  }

  private void reportSkipped(long fromMillis) {
    hasReportedOnlySkips |= !state.hasReportedOutage;
    state.hasReportedOutage = true;
    state.outbox.add(events().skipped(fromMillis));
  }

  /** The present. If the disk has just begun to refuse that, the time that it was given before. */
  private long savedAsOf() {
    long planned = state.nextAsOfMillis;
    boolean isOnDisk = saving.outcome() == Saving.Outcome.SAVED;
    state.nextAsOfMillis = now();
    save();
    return isOnDisk
            && saving.outcome() == Saving.Outcome.UNSAVED
            && !hasElapsed(Backlog.OLDEST_MILLIS, planned)
        ? planned
        : state.nextAsOfMillis;
  }

  private enum Kind {
    PRESENT,
    MADE_UP,
    REVISIT,
    SWEEP,

    /** It is asked only for the sake of {@link ReadAhead}, and has no news. */
    BOUNDED_REPEAT
  }

  /** One asking. It compares the answer with the reported rows before the answer is stored. */
  private final class Tick {
    final Settings terms = settings;
    final ReportedRows reported = state.reported;
    final long asOf;
    final Kind kind;
    final Questions.Tick asked;
    final long beganAtMillis = now();
    final Sweeps sweeps = state.sweeps;
    String sweptList = "";
    NamedLists.@Nullable Entries additions;

    /** The named lists whose new entries the question can look for in the past. */
    Set<String> sweepable = Set.of();

    Map<Long, ReportedRows.Group> foundAnyway = Map.of();
    List<UsedList> lists = List.of();
    volatile ReadAhead readAhead = state.readAhead;
    volatile @Nullable Answer draft;
    volatile ReportedRows.@Nullable News news;
    volatile String objection = "";
    volatile Map<Long, ReportedRows.Group> groups = Map.of();

    Tick(long asOf, Kind kind) {
      this.asOf = asOf;
      this.kind = kind;
      asked =
          switch (kind) {
            case PRESENT, MADE_UP ->
                new Questions.Tick(state.past.earlierThan(asOf), kind == Kind.MADE_UP);
            case REVISIT, BOUNDED_REPEAT -> new Questions.Tick(0, true);
            case SWEEP -> new Questions.Tick(0, false, true);
          };
    }

    Pact.Result ask() throws HttpException, IOException, InterruptedException, ExecutionException {
      String asker = "%s (standing: %s)".formatted(terms.analyst(), terms.name());
      Question saved = services.saved().askedBy(asker, terms.name(), asOf);
      if (saved.isLocal() != terms.isLocal()) {
        throw new InvalidQueryException(StandingQuestions.OTHER_SCOPE);
      }
      Question dated = usesNow(saved.sql()) ? saved.as(asked) : saved;
      if (kind == Kind.SWEEP) {
        return sweep(dated);
      }
      Question question = services.lists().attachTo(dated);
      Pact.Result result = put(question);
      if (kind == Kind.PRESENT && terms.isLocal() && news != null && usesNow(saved.sql())) {
        sweepable = Sweeps.listsOf(saved, question);
      }
      return result;
    }

    /**
     * It is asked first with none of the list's rows. What it finds even so, by another list or
     * another test, would otherwise be reported at every sweep.
     */
    private Pact.Result sweep(Question question)
        throws IOException, InterruptedException, ExecutionException {
      long swept = sweeps.latest(sweptList).untilMillis();
      NamedLists.Entries added =
          services
              .lists()
              .select(sweptList, new NamedLists.Selection(swept, Long.MAX_VALUE, swept));
      NamedLists.Entries none =
          services.lists().select(sweptList, new NamedLists.Selection(0, 0, 0));
      additions = added;
      Question patient =
          question.under(
              question.terms().toBuilder()
                  .setDeadlineMillis(Questions.MAX_DEADLINE_MILLIS)
                  .build());
      Pact.Result without = put(services.lists().attachTo(patient.reading(none.list())));
      if (news == null) {
        return without;
      }
      foundAnyway = groups;
      draft = null;
      news = null;
      return put(services.lists().attachTo(patient.reading(added.list())));
    }

    private Pact.Result put(Question question) throws InterruptedException, ExecutionException {
      lists = question.lists().stream().map(list -> UsedList.of(list.reference())).toList();
      return services.pact().ask(question, json -> isWorthStoring(question, json));
    }

    boolean isWorthStoring(Question question, ByteString json) {
      if (json.size() > MOST_ANSWER_BYTES) {
        objection =
            "The answer has over %d MB, which is too much for a standing question. Add a LIMIT."
                .formatted(MOST_ANSWER_BYTES >> 20);
        return false;
      }
      try {
        Answer answer =
            ReadingRoom.read(
                ReadingRoom.bytesOfTree(json), () -> Answer.parse(json.toStringUtf8()));
        if ((kind == Kind.REVISIT || kind == Kind.SWEEP) && !reported.isAbout(answer, terms)) {
          return false;
        }
        Set<Integer> grouped =
            GroupedColumns.of(answer.sql(), question.lists(), Instant.ofEpochMilli(asOf));
        groups = ReportedRows.groupsOf(answer, grouped, terms, now());
        foundAnyway.forEach(
            (key, other) ->
                groups.computeIfPresent(
                    key,
                    (_, own) -> own.values().digest() == other.values().digest() ? null : own));
        ReportedRows.News found =
            switch (kind) {
              case PRESENT -> reported.compare(answer, grouped, terms, now());
              case MADE_UP -> reported.compareMadeUp(answer, grouped, terms, asOf, readAhead);
              case SWEEP -> state.past.compareSweep(asOf, groups, reported, terms.onlyNew());
              case BOUNDED_REPEAT -> new ReportedRows.News(List.of(), List.of(), reported);
              case REVISIT -> state.past.compare(asOf, answer, groups, reported, terms.onlyNew());
            };
        draft = answer;
        news = found;
        if (!found.isEmpty() && (kind == Kind.PRESENT || kind == Kind.MADE_UP)) {
          noteUnreported(asOf);
        }
        return !found.isEmpty();
      } catch (IOException | IllegalArgumentException unsuitable) {
        objection = String.valueOf(unsuitable.getMessage());
        return false;
      }
    }
  }

  private synchronized void noteUnreported(long asOf) {
    state.unreportedAsOfMillis = asOf;
    save();
  }

  /** One without an answer is tried again after a later tick, unless it would fail again. */
  private void endRevisit(Tick tick, Verdict verdict) {
    Answer draft = tick.draft;
    ReportedRows.News news = tick.news;
    String id =
        verdict instanceof Verdict.Answered(ByteString json) ? AnswerSummary.of(json).id() : null;
    if (draft != null && news != null && (id != null || news.isEmpty() || draft.local())) {
      state.past.replace(tick.asOf, draft, tick.groups);
      report(tick, id, draft, news);
    } else if (verdict instanceof Verdict.Failed || !tick.objection.isEmpty()) {
      state.past.giveUp(tick.asOf);
    } else {
      mayRevisit = state.past.noteFailure(tick.asOf);
    }
    save();
  }

  /**
   * Silence must not pass for an all-clear, so a change in the warnings is reported without rows
   * too. Their messages hold counts that move at most ticks, so only their codes are compared.
   */
  private void report(Tick tick, @Nullable String id, Answer draft, ReportedRows.News news) {
    List<Answer.Warning> warnings =
        draft.warnings().stream().filter(each -> !each.code().equals("past_tick")).toList();
    Set<String> codes = codesOf(warnings);
    // A tick that is asked again cannot end a warning of the present.
    boolean hasOtherWarnings =
        tick.kind == Kind.REVISIT
            ? !state.reportedWarnings.containsAll(codes)
            : !state.reportedWarnings.equals(codes);
    if (id != null) {
      state.outbox.add(events().rows(id, draft, news));
      state.lastAnswer = id;
    } else if (draft.local() && !news.isEmpty()) {
      state.outbox.addAll(events().localRows(draft, news, tick.lists, null));
    } else if (hasOtherWarnings) {
      state.outbox.add(events().warnings(draft.asOf(), warnings));
    }
    if (tick.kind == Kind.REVISIT) {
      codes = Set.copyOf(Sets.union(codes, state.reportedWarnings));
    }
    state.reportedWarnings = codes;
    state.reported = news.next();
    mayRevisit = state.unreportedAsOfMillis == 0;
  }

  /** One without an answer is tried again after the next tick, unless it would fail again. */
  private void endSweep(Tick tick, Verdict verdict) {
    Answer draft = tick.draft;
    ReportedRows.News news = tick.news;
    NamedLists.Entries added = tick.additions;
    String problem = verdict instanceof Verdict.Failed(String why) ? why : tick.objection;
    if (added == null || (draft == null && problem.isEmpty())) {
      return;
    }
    long entries = added.list().reference().getRows();
    String asOf = Timestamps.format(tick.asOf);
    Sweeps.Swept swept;
    if (draft == null || news == null) {
      state.outbox.add(events().sweepFailed(tick.sweptList, problem));
      swept = new Sweeps.Swept(added.version().number(), asOf, entries, 0, List.of(), problem);
    } else {
      Set<String> told = codesOf(state.sweeps.latest(tick.sweptList).warnings());
      if (!news.isEmpty()) {
        state.outbox.addAll(events().localRows(draft, news, tick.lists, tick.sweptList));
      } else if (!told.containsAll(codesOf(draft.warnings()))) {
        state.outbox.add(events().sweepWarnings(tick.sweptList, draft));
      }
      state.reported = news.next();
      state.past.credit(Maps.transformValues(tick.groups, ReportedRows.Group::values));
      swept =
          new Sweeps.Swept(
              added.version().number(), asOf, entries, tick.groups.size(), draft.warnings(), null);
    }
    state.sweeps.note(tick.sweptList, swept);
    save();
  }

  private static Set<String> codesOf(List<Answer.Warning> warnings) {
    return warnings.stream().map(Answer.Warning::code).collect(toSet());
  }

  private synchronized void endTick(Tick tick, Pact.Result result) {
    if (tick.kind == Kind.SWEEP) {
      endSweep(tick, result.verdict());
      return;
    } else if (tick.kind == Kind.REVISIT) {
      state.debtMillis += Pacing.costMillis(result);
      endRevisit(tick, result.verdict());
      return;
    }
    state.nextAsOfMillis = tick.beganAtMillis + settings.everyMillis();
    // A tick that was turned away cost nothing, which says nothing about the next one.
    if (result.verdict() instanceof Verdict.Overloaded) {
      state.overloadsInARow++;
      state.unreportedAsOfMillis = tick.asOf;
    } else {
      state.overloadsInARow = 0;
      state.costMillis = Pacing.costMillis(result);
    }
    // A repeat that can never succeed must not hold up the present ticks.
    if (result.verdict() instanceof Verdict.Failed
        || result.verdict() instanceof Verdict.TurnedAway) {
      backlog.abandon();
      state.nextAsOfMillis = Math.max(state.nextAsOfMillis, now());
    }
    switch (result.verdict()) {
      case Verdict.Answered(ByteString json) -> answered(tick, AnswerSummary.of(json).id());
      case Verdict.Local _ -> throw new IllegalStateException("The pact's seam reads it");
      case Verdict.Unstored _ -> answered(tick, null);
      case Verdict.Refused(Refusal refusal) -> {
        state.past.addRefused(tick.asOf);
        // If only the storing of its news was refused, it stays in the backlog.
        if (tick.news == null) {
          moveBeyond(tick);
        }
        fail(tick, events().refused(refusal));
      }
      case Verdict.Invalid(var problem) ->
          fail(tick, events().unanswered("invalid_query", String.valueOf(problem.getMessage())));
      case Verdict.Unavailable(String message) ->
          fail(tick, events().unanswered("unavailable", message));
      case Verdict.Failed(String message) -> {
        // A local question also fails by its deadline, which the pact would call a refusal.
        if (tick.terms.isLocal()) {
          state.past.addRefused(tick.asOf);
        }
        fail(tick, events().unanswered("query_failed", message));
      }
      case Verdict.TurnedAway(var why) ->
          fail(tick, events().unanswered("too_expensive", why.reason() + " " + why.advice()));
      case Verdict.Overloaded(String message) ->
          fail(tick, events().unanswered("overloaded", message));
    }
  }

  private void moveBeyond(Tick tick) {
    if (tick.kind == Kind.MADE_UP) {
      backlog.advance(now(), intervalMillis(allowedLoad));
      tickSoon();
    } else {
      state.unreportedAsOfMillis = 0;
    }
  }

  /** The ID is null if the answer was not stored. */
  private void answered(Tick tick, @Nullable String id) {
    Answer draft = tick.draft;
    ReportedRows.News news = tick.news;
    // An answer that is unsuitable would be so again.
    moveBeyond(tick);
    if (draft == null || news == null) {
      fail(tick, events().unanswered("invalid_query", tick.objection));
      return;
    }
    if (state.hasReportedOutage) {
      state.outbox.add(events().recovered());
    }
    if ((state.past.hasHadAnAnswer() && !state.reported.isAbout(draft, tick.terms))
        || !usesNow(draft.sql())) {
      state.past = new PastTicks();
    }
    if (!state.reported.isAbout(draft, tick.terms)) {
      state.sweeps = new Sweeps();
    }
    report(tick, id, draft, news);
    state.hasReportedOutage = false;
    state.past.add(tick.asOf, draft, tick.groups, this::reportSkipped);
    if (tick.kind == Kind.MADE_UP) {
      state.readAhead = state.readAhead.after(tick.groups);
      state.past.credit(Maps.filterKeys(state.reported.byKey(), state.readAhead.rows()::contains));
    } else {
      boolean mayHaveReadAhead = usesNow(draft.sql()) && !state.reported.byKey().isEmpty();
      state.readAhead = mayHaveReadAhead ? ReadAhead.unchecked(tick.asOf) : ReadAhead.NONE;
      listsToSweep.addAll(state.sweeps.follow(tick.sweepable, services.lists()));
    }
    state.problem = null;
    state.lastTick =
        new State.Tick(
            draft.asOf(),
            news.isEmpty() ? "unchanged" : "reported",
            draft.rows().size(),
            draft.manifest().covered().size(),
            draft.manifest().members(),
            draft.warnings());
    save();
  }

  /** Reports the first failure of an outage. A brief overload is not an outage. */
  private synchronized void fail(Tick tick, ObjectNode event) {
    state.problem = event.path("message").asText();
    state.lastTick =
        new State.Tick(
            Timestamps.format(tick.asOf),
            "unanswered",
            0,
            event.path("reached").asInt(),
            event.path("members").asInt(),
            List.of());
    if ((!state.hasReportedOutage || hasReportedOnlySkips) && !isBrieflyOverloaded()) {
      hasReportedOnlySkips = false;
      state.hasReportedOutage = true;
      state.outbox.add(event);
    }
    save();
  }

  private boolean isBrieflyOverloaded() {
    return state.overloadsInARow > 0 && state.overloadsInARow < OVERLOADS_BEFORE_REPORT;
  }

  /** Posts the oldest event in the outbox. */
  void deliver() throws InterruptedException {
    ObjectNode event;
    Settings terms;
    synchronized (this) {
      event = state.outbox.getFirst();
      terms = settings;
    }
    Optional<String> problem = Optional.empty();
    Webhook webhook = terms.webhook();
    if (webhook != null) {
      Optional<String> objection = services.permissions().objection(terms.analyst(), webhook);
      problem = objection.isPresent() ? objection : webhook.post(event);
    }
    endDelivery(problem);
  }

  private synchronized void endDelivery(Optional<String> problem) {
    lastCallMillis = now();
    webhookProblem = problem.orElse(null);
    if (problem.isPresent()) {
      retryGapMillis = Math.clamp(2 * retryGapMillis, FIRST_RETRY_MILLIS, LONGEST_RETRY_MILLIS);
      LOG.warn("event=webhook_failed undelivered={} {}", state.outbox.size(), problem.get());
      return;
    }
    retryGapMillis = 0;
    state.delivered.add(state.outbox.removeFirst());
    if (state.delivered.size() > DELIVERED_KEPT) {
      state.delivered.removeFirst();
    }
    save();
  }

  /** The question's settings and state, as the HTTP calls show them. */
  synchronized ObjectNode describe(double mostLoad, boolean withEvents) {
    Optional<String> pause = whyPaused();
    boolean expires = settings.lifetimeMillis() != Settings.FOR_EVER;
    ObjectNode status =
        JSON.createObjectNode()
            .put("name", settings.name())
            .put("analyst", settings.analyst())
            .put("state", stateName(pause.isPresent()))
            .put(
                "problem",
                Optional.ofNullable(saving.outcome().problem).or(() -> pause).orElse(state.problem))
            .put("every_ms", settings.everyMillis())
            .put("paced_every_ms", intervalMillis(mostLoad))
            .put("local", settings.isLocal())
            .put("expires_in_ms", expires ? settings.lifetimeMillis() : null)
            .put("expires_at", expires ? Timestamps.format(state.expiresAtMillis) : null)
            .put("webhook", settings.webhook() == null ? null : settings.webhook().origin())
            .put("only_new", settings.onlyNew())
            .put("last_answer", state.lastAnswer)
            .put("undelivered", state.outbox.size())
            .put("webhook_problem", webhookProblem);
    settings.keyColumns().forEach(status.putArray("key_columns")::add);
    status.set("last_tick", JSON.valueToTree(state.lastTick));
    status.set("sweeps", state.sweeps.describe());
    if (withEvents) {
      status.putArray("events").addAll(state.outbox.reversed()).addAll(state.delivered.reversed());
    }
    return status;
  }

  private String stateName(boolean isPaused) {
    if (state.hasExpired) {
      return "expired";
    } else if (isPaused) {
      return "paused";
    } else if (state.lastTick == null) {
      return "waiting";
    }
    return state.problem == null ? "answering" : "unanswered";
  }

  private synchronized Events events() {
    return new Events(services.pact().site(), settings.name(), now(), state.lastAnswer);
  }

  /** A full disk does not stop the reports. After a restart, some may then be made again. */
  private synchronized void save() {
    lastSaveMillis = now();
    if (!isDeleted) {
      saving.save(new Stored(settings, state));
    }
  }

  private long now() {
    return services.clock().millis();
  }
}
