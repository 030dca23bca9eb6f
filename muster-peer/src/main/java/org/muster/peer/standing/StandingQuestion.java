package org.muster.peer.standing;

import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.AddressesInText;
import org.muster.core.memory.NoRoomException;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.peer.http.HttpException;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.lists.NamedLists.Version;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestions;
import org.muster.peer.standing.Account.Mark;
import org.muster.peer.standing.Agenda.Kind;
import org.muster.peer.standing.Agenda.Work;
import org.muster.sql.InvalidQueryException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one standing question. Thread-safe, provided that only one thread at a time calls {@link
 * #tick}, and only one calls {@link #deliver}.
 *
 * <p>News is delivered at least once, wherever the peer crashes. The pact stores an answer, and
 * only then does one write enter it in the account and put its event in the outbox. Until then it
 * is still owed. The event leaves the outbox when the webhook has acknowledged it.
 */
final class StandingQuestion {
  static final int MOST_UNDELIVERED = 50;

  private static final Logger LOG = LoggerFactory.getLogger(StandingQuestion.class);
  private static final int OVERLOADS_BEFORE_REPORT = 3;
  private static final long OVERLOAD_RETRY_MILLIS = 10_000;
  private static final long FIRST_RETRY_MILLIS = 1_000;
  private static final long FAILING_RETRY_MILLIS = 32_000;
  private static final long LONGEST_RETRY_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final long SAVE_RETRY_MILLIS = 1_000;
  private static final long SHORTEST_SKIP_GAP_MILLIS = 5_000;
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
  private Settings settings;
  private Outline outline = Outline.UNKNOWN;
  private boolean isOutlined;
  private double allowedLoad = 1;
  private boolean isDeleted;
  private boolean isDamaged;
  private int overloadsInARow;
  private long askedAtMillis;
  private long lastSaveMillis;
  private @Nullable String webhookProblem;
  private long retryGapMillis;
  private long lastCallMillis;

  /** Skips that keep coming are posted together, at gaps that double up to an hour. */
  private long skipGapMillis;

  private long lastSkipMillis;

  StandingQuestion(Services services, Stored stored) {
    this.services = services;
    this.settings = stored.settings();
    this.state = stored.state();
    this.saving = new Saving(services);
  }

  /** Stands in for a question whose file cannot be read, until it is started again or stopped. */
  static StandingQuestion damaged(Services services, Settings settings) {
    StandingQuestion question = new StandingQuestion(services, new Stored(settings, new State()));
    question.isDamaged = true;
    return question;
  }

  synchronized Settings settings() {
    return settings;
  }

  synchronized boolean isDamaged() {
    return isDamaged;
  }

  /** Takes these settings, and begins a new lifetime. What was reported is not reported again. */
  synchronized void renew(Settings chosen, boolean asksAtOnce) throws IOException {
    State renewed = JSON.convertValue(JSON.valueToTree(state), State.class);
    long now = now();
    extend(renewed, chosen, asksAtOnce, now);
    // A failed write must change nothing, so a copy is written first.
    saving.write(new Stored(chosen, renewed));
    extend(state, chosen, asksAtOnce, now);
    settings = chosen;
    isDamaged = false;
    isOutlined = false;
    retryGapMillis = 0;
  }

  private void extend(State extended, Settings chosen, boolean asksAtOnce, long now) {
    extended.revision++;
    extended.expiresAtMillis =
        chosen.lifetimeMillis() == Settings.FOR_EVER
            ? Long.MAX_VALUE
            : now + chosen.lifetimeMillis();
    Account account = extended.account;
    if (extended.hasExpired && account.through != 0) {
      account.advance(now - 1, outline.shape().isDated());
      account.close();
    }
    if (asksAtOnce || extended.hasExpired) {
      account.wantedAt = now;
    }
    extended.hasExpired = false;
    extended.hadAnyWebhook = services.permissions().mayCallAny(chosen.analyst());
  }

  synchronized void erase(IpAddress host) throws IOException {
    if (!isDamaged && !isDeleted) {
      state.outbox.erase(host);
      state.problem = state.problem == null ? null : AddressesInText.without(host, state.problem);
      state.revision++;
      saving.write(new Stored(settings, state));
    }
  }

  synchronized void delete() throws IOException {
    services.records().delete(settings.name());
    isDeleted = true;
    services.reserves().delete(settings.name());
  }

  /** Posts what has changed without a tick, and repeats a write that failed. */
  synchronized void review() {
    if (isDamaged || isDeleted) {
      return;
    }
    long notices = state.notices;
    Bookkeeper books = books();
    boolean expires = !state.hasExpired && now() >= state.expiresAtMillis;
    if (expires) {
      state.hasExpired = true;
      long through = state.account.through;
      if (through != 0 && state.expiresAtMillis - through > wish().everyMillis()) {
        state.account.advance(state.expiresAtMillis, outline.shape().isDated());
      }
      state.account.close();
    }
    if (!state.account.skipped.isEmpty()
        && (expires || hasElapsed(skipGapMillis, lastSkipMillis))) {
      boolean keepsComing = !hasElapsed(2 * skipGapMillis, lastSkipMillis);
      skipGapMillis =
          Math.clamp(
              keepsComing ? 2 * skipGapMillis : wish().everyMillis(),
              SHORTEST_SKIP_GAP_MILLIS,
              ReportedRows.HOLD_MILLIS);
      lastSkipMillis = now();
      books.postSkipped();
    }
    if (expires) {
      books.post(books.events().expired());
    } else if (!state.hasExpired && isStuck()) {
      if (books.tellOnce(books.events().unanswered("paused", whyPaused().orElse("")))) {
        retryGapMillis = 0;
      }
    }
    if (state.notices != notices) {
      save();
    } else if (saving.outcome() != Saving.Outcome.SAVED
        && hasElapsed(SAVE_RETRY_MILLIS, lastSaveMillis)) {
      lastSaveMillis = now();
      saving.retry(new Stored(settings, state));
    }
  }

  synchronized boolean isLongExpired() {
    return state.hasExpired && now() - state.expiresAtMillis > KEPT_AFTER_EXPIRY_MILLIS;
  }

  /** Why its silence is no all-clear, in words that hold nothing from the logs. */
  synchronized Optional<String> trouble() {
    if (isDamaged) {
      return Optional.of("cannot be read");
    } else if (state.hasExpired) {
      return Optional.of("has expired");
    } else if (isStuck()) {
      return Optional.of("is paused");
    } else if (retryGapMillis >= FAILING_RETRY_MILLIS) {
      return Optional.of("cannot post to its webhook");
    }
    return Optional.ofNullable(state.problem).map(_ -> "gets no answers");
  }

  /** What it would like to ask. It is empty while the question is not being asked. */
  synchronized Optional<Pacing.Demand> demand() {
    return state.hasExpired || isDeleted || whyPaused().isPresent()
        ? Optional.empty()
        : Optional.of(wish());
  }

  private Pacing.Demand wish() {
    return new Pacing.Demand(
        outline.stepMillis(settings.everyMillis()), state.costMillis, state.debt, state.debtMillis);
  }

  /** The last version of a named list whose departed entries it no longer needs. */
  synchronized long readUpTo(String list) {
    Mark mark = state.account.lists.get(list);
    return mark == null || state.hasExpired
        ? Long.MAX_VALUE
        : Math.min(
            state.account.oldestNeeded(list, mark),
            mark.swept() == 0 ? Long.MAX_VALUE : mark.swept());
  }

  /** The positions of the list's columns that it compares with records. */
  synchronized Set<Integer> matchedIn(String list) {
    return outline.swept().contains(list) ? outline.shape().matched().get(list) : Set.of();
  }

  synchronized long askedAtMillis() {
    return askedAtMillis;
  }

  synchronized boolean isTickDue(double mostLoad) {
    allowedLoad = mostLoad;
    long retry = Math.min(OVERLOAD_RETRY_MILLIS, wish().intervalWithin(mostLoad));
    return demand().isPresent()
        && (!isBrieflyOverloaded() || hasElapsed(retry, askedAtMillis))
        && (!isOutlined || agenda().next(now()).isPresent());
  }

  private Agenda agenda() {
    return new Agenda(
        state.account,
        outline.shape(),
        versions(),
        wish(),
        allowedLoad,
        state.reported.forgottenUntil());
  }

  private Map<String, Version> versions() {
    Map<String, Version> versions = new HashMap<>();
    outline
        .swept()
        .forEach(
            name ->
                services.lists().versionOf(name).ifPresent(version -> versions.put(name, version)));
    return versions;
  }

  /** If the clock has been set back, any wait counts as over. */
  private boolean hasElapsed(long millis, long since) {
    return now() - since >= millis || now() < since;
  }

  private Optional<String> whyPaused() {
    if (isDamaged) {
      return Optional.of("Its file cannot be read, so its settings are lost. Start it again.");
    } else if (!mayAsk()) {
      return Optional.of(
          settings.analyst()
              + " no longer has a token that may ask"
              + (settings.isLocal() ? " locally." : "."));
    } else if (state.outbox.waiting.size() >= MOST_UNDELIVERED) {
      // Dropping an event would lose its news for good, while a later tick may still find it.
      return Optional.of("Too many events are waiting for the webhook.");
    } else if (saving.outcome() == Saving.Outcome.UNSAVED
        && (settings.webhook() == null || !state.outbox.waiting.isEmpty())) {
      return Optional.of("News can be neither saved nor posted.");
    }
    return Optional.empty();
  }

  private boolean mayAsk() {
    return services.permissions().mayAsk(settings.analyst(), settings.isLocal());
  }

  /** A pause while a sound webhook takes a long report is not worth a word. */
  private boolean isStuck() {
    return whyPaused().isPresent()
        && (!mayAsk() || settings.webhook() == null || webhookProblem != null);
  }

  /** Does the next piece of work that is owed, if there is one. */
  void tick() throws InterruptedException {
    Reading reading = null;
    Verdict failure;
    try {
      Question saved = outline();
      reading = begin();
      if (reading != null) {
        end(reading, reading.ask(saved));
      }
      return;
    } catch (InvalidQueryException problem) {
      failure = new Verdict.Invalid(problem);
    } catch (NoRoomException full) {
      failure = new Verdict.Overloaded(String.valueOf(full.getMessage()));
    } catch (HttpException | IOException | ExecutionException | RuntimeException trouble) {
      LOG.warn("A standing question could not be asked", trouble);
      failure = new Verdict.Unavailable("The peer failed; its log says why.");
    }
    reading = reading == null ? begin() : reading;
    if (reading != null) {
      end(reading, new Pact.Result(failure, 0, 0));
    }
  }

  /** Reads the saved question, which may have been edited, and returns it with its own warnings. */
  Question outline() throws HttpException, IOException {
    Settings terms = settings();
    String asker = "%s (standing: %s)".formatted(terms.analyst(), terms.name());
    Question saved = services.saved().askedBy(asker, terms.name(), now());
    if (saved.isLocal() != terms.isLocal()) {
      throw new InvalidQueryException(StandingQuestions.OTHER_SCOPE);
    }
    Outline read = latestOutline().of(saved, services.lists());
    follow(read);
    return saved.warning(read.warnings());
  }

  private synchronized Outline latestOutline() {
    return outline;
  }

  private synchronized void follow(Outline read) {
    // Only the next tick may start afresh.
    state.account.isAnswered &= outline.sql().isEmpty() || outline.sql().equals(read.sql());
    outline = read;
    Map<String, Mark> marks = state.account.lists;
    Map<String, Version> versions = versions();
    marks.keySet().retainAll(versions.keySet());
    versions.forEach(
        (name, version) ->
            marks.merge(name, Mark.before(version), (old, anew) -> old.isOf(version) ? old : anew));
  }

  private synchronized @Nullable Reading begin() {
    isOutlined = true;
    Work work = agenda().next(now()).orElse(null);
    if (work == null) {
      return null;
    } else if (work.kind() == Kind.SKIP) {
      state.account.skip(work.span());
      save();
      return null;
    }
    askedAtMillis = now();
    boolean isLate =
        work.kind() == Kind.PAST_TICK
            || (work.kind() == Kind.NEXT_TICK && now() - work.asOf() > wish().everyMillis());
    return new Reading(services, settings, outline, state, work, isLate);
  }

  private synchronized void end(Reading reading, Pact.Result result) {
    if (reading.work.kind() == Kind.NEXT_TICK) {
      overloadsInARow = result.verdict() instanceof Verdict.Overloaded ? overloadsInARow + 1 : 0;
      if (isBrieflyOverloaded()) {
        return;
      }
      Pacing.Demand before = wish();
      state.debt = before.debtAfterInterval(allowedLoad);
      state.debtMillis = state.debt * before.revisitMillis();
    }
    books().enter(reading, result);
    save();
  }

  /** That is no outage, and the same tick is soon tried again. */
  private boolean isBrieflyOverloaded() {
    return overloadsInARow > 0 && overloadsInARow < OVERLOADS_BEFORE_REPORT;
  }

  synchronized boolean isDeliveryDue() {
    return !state.outbox.waiting.isEmpty()
        && !isDeleted
        && hasElapsed(retryGapMillis, lastCallMillis);
  }

  /** Posts the oldest event in the outbox. */
  void deliver() throws InterruptedException {
    ObjectNode event;
    Webhook webhook;
    Optional<String> objection = Optional.empty();
    synchronized (this) {
      event = state.outbox.waiting.getFirst();
      webhook = settings.webhook();
      if (webhook != null) {
        objection = services.permissions().objection(settings.analyst(), webhook);
        Optional<ObjectNode> notice = state.outbox.noticeOfPause();
        if (objection.isPresent()
            && notice.isPresent()
            && (state.hadAnyWebhook || services.permissions().isListed(webhook))) {
          event = notice.get();
          objection = Optional.empty();
        }
      }
    }
    endDelivery(event, webhook == null || objection.isPresent() ? objection : webhook.post(event));
  }

  private synchronized void endDelivery(ObjectNode event, Optional<String> problem) {
    lastCallMillis = now();
    webhookProblem = problem.orElse(null);
    if (problem.isPresent()) {
      retryGapMillis = Math.clamp(2 * retryGapMillis, FIRST_RETRY_MILLIS, LONGEST_RETRY_MILLIS);
      LOG.warn(
          "event=webhook_failed undelivered={} {}", state.outbox.waiting.size(), problem.get());
      return;
    }
    retryGapMillis = 0;
    state.outbox.markDelivered(event);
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
            .put("paced_every_ms", wish().intervalWithin(mostLoad))
            .put("local", settings.isLocal())
            .put("expires_in_ms", expires ? settings.lifetimeMillis() : null)
            .put("expires_at", expires ? Timestamps.format(state.expiresAtMillis) : null)
            .put("webhook", settings.webhook() == null ? null : settings.webhook().origin())
            .put("only_new", settings.onlyNew())
            .put("last_answer", state.lastAnswer)
            .put("undelivered", state.outbox.waiting.size())
            .put("dropped_reports", state.outbox.droppedReports)
            .put("webhook_problem", webhookProblem);
    settings.keyColumns().forEach(status.putArray("key_columns")::add);
    status.set("last_tick", JSON.valueToTree(state.lastTick));
    status.set("last_report", JSON.valueToTree(state.lastReport));
    ArrayNode warnings = status.putArray("warnings");
    outline
        .warnings()
        .forEach(
            each ->
                warnings.addObject().put("code", each.getCode()).put("message", each.getMessage()));
    ArrayNode sweeps = status.putArray("sweeps");
    if (outline.shape().isDated()) {
      state.account.lists.forEach(
          (list, mark) ->
              sweeps
                  .addObject()
                  .put("list", list)
                  .setAll(JSON.<ObjectNode>valueToTree(mark.shown())));
    }
    if (withEvents) {
      status
          .putArray("events")
          .addAll(state.outbox.waiting.reversed())
          .addAll(state.outbox.delivered.reversed());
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

  private Bookkeeper books() {
    return new Bookkeeper(
        state, new Events(services.pact().site(), settings.name(), now(), state.lastAnswer));
  }

  /** A full disk does not stop the reports. */
  private void save() {
    lastSaveMillis = now();
    state.revision++;
    if (settings.webhook() == null) {
      List.copyOf(state.outbox.waiting).forEach(state.outbox::markDelivered);
    }
    if (mayAsk()) {
      state.hadAnyWebhook = services.permissions().mayCallAny(settings.analyst());
    }
    if (!isDeleted) {
      saving.save(new Stored(settings, state));
    }
  }

  private long now() {
    return services.clock().millis();
  }
}
