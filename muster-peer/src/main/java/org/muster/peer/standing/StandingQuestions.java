package org.muster.peer.standing;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.NoRoomException;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.IpAddress;
import org.muster.peer.api.Caller;
import org.muster.peer.http.HttpException;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestion;
import org.muster.peer.saved.SavedQuestionCalls.Dependants;
import org.muster.peer.saved.SavedQuestions;
import org.muster.sql.InvalidQueryException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a site's standing questions. One thread looks for work that is due, and gives each tick and
 * each call of a webhook a virtual thread of its own. Thread-safe.
 */
public final class StandingQuestions implements Closeable, Dependants {
  private static final Logger LOG = LoggerFactory.getLogger(StandingQuestions.class);
  private static final int MOST_QUESTIONS = 50;
  private static final long REVIEW_EVERY_MILLIS = 200;

  static final String OTHER_SCOPE =
      "A standing question cannot change between the site's own logs and the pact. Stop it first.";

  /**
   * This keeps a restart, after which all questions are due, from flooding the pact. Local
   * questions have as many of their own, so that they never wait for a pact that is down.
   */
  private static final int MOST_TICKS_AT_ONCE = 4;

  /**
   * How long a peer that has just started waits to be ready before it asks anyway. The refusal that
   * it then gets is worth reporting.
   */
  private static final long STARTING_MILLIS = 60_000;

  private interface Task {
    void run() throws InterruptedException;
  }

  private final StandingQuestion.Services services;
  private final SortedMap<String, StandingQuestion> questions = new TreeMap<>();
  private final Set<StandingQuestion> ticking = ConcurrentHashMap.newKeySet();
  private final Set<StandingQuestion> delivering = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** The damaged files whose saved questions have gone too. */
  private final List<String> nameless;

  private volatile List<String> troubles = List.of();
  private final long startedAt = System.currentTimeMillis();

  /**
   * Reads the questions from the disk. Nothing is asked until {@link #start}.
   *
   * @param reserves the folder in which room is set aside for their events
   */
  public StandingQuestions(
      Disk disk,
      Path reserves,
      Pact pact,
      SavedQuestions saved,
      NamedLists lists,
      Permissions permissions)
      throws IOException {
    JsonFiles<StandingQuestion.Stored> records =
        new JsonFiles<>(disk, StandingQuestion.Stored.class);
    services =
        new StandingQuestion.Services(
            pact,
            saved,
            lists,
            permissions,
            records,
            new Reserves(reserves),
            InstantSource.system());
    Set<String> unread =
        new JsonFiles<>(disk, JsonNode.class)
            .forEach(
                file -> {
                  StandingQuestion.Stored stored = Saving.read(services, file);
                  questions.put(stored.settings().name(), new StandingQuestion(services, stored));
                });
    for (String name : saved.names()) {
      if (unread.remove(JsonFiles.fileOf(name))) {
        questions.put(name, standInFor(name));
      }
    }
    nameless = unread.stream().map(file -> "the file " + file + " cannot be read").toList();
    lists.keepDepartedAfter(this::readByAll);
    lists.tellApartBy(this::matchedIn);
    noteTroubles();
  }

  private StandingQuestion standInFor(String name) throws IOException {
    try {
      SavedQuestion entry = services.saved().brief(name);
      return StandingQuestion.damaged(
          services,
          new Settings(
              name,
              entry.savedBy(),
              60_000,
              Settings.FOR_EVER,
              null,
              List.of(),
              false,
              entry.asksLocally()));
    } catch (HttpException impossible) {
      throw new IOException(impossible);
    }
  }

  private synchronized long readByAll(String list) {
    return questions.values().stream()
        .map(each -> each.readUpTo(list))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private synchronized List<Set<Integer>> matchedIn(String list) {
    return questions.values().stream().map(each -> each.matchedIn(list)).toList();
  }

  private void noteTroubles() {
    List<String> found = new ArrayList<>(nameless);
    questions.forEach((name, each) -> each.trouble().ifPresent(why -> found.add(name + " " + why)));
    troubles = List.copyOf(found);
  }

  /** Says of each question whose silence is no all-clear why that is so. */
  public List<String> troubles() {
    return troubles;
  }

  /** Takes an address out of all events. Blocks. */
  public synchronized void erase(IpAddress host) throws IOException {
    for (StandingQuestion question : questions.values()) {
      question.erase(host);
    }
  }

  public void start() {
    run(this::reviewForEver, () -> {});
  }

  synchronized Optional<Settings> settingsOf(String name) {
    return Optional.ofNullable(questions.get(name)).map(StandingQuestion::settings);
  }

  /** The question's analyst, unless they may no longer ask, or may not have this webhook called. */
  Optional<String> ownerWhoMay(String name, @Nullable Webhook webhook, boolean isLocal) {
    Permissions permissions = services.permissions();
    return settingsOf(name)
        .map(Settings::analyst)
        .filter(owner -> permissions.mayAsk(owner, isLocal))
        .filter(owner -> webhook == null || permissions.objection(owner, webhook).isEmpty());
  }

  /** Throws if the saved question cannot be planned, with the named lists as they are now. */
  void checkCanBeAsked(Settings settings) throws HttpException, IOException {
    try {
      var _ =
          Outline.UNKNOWN.of(
              services
                  .saved()
                  .askedBy(settings.analyst(), settings.name(), services.clock().millis()),
              services.lists());
    } catch (InvalidQueryException mistake) {
      throw HttpException.badRequest("This question could not be asked: " + mistake.getMessage());
    } catch (NoRoomException _) {
      // The first tick tries again.
    }
  }

  /** Throws what {@link #put} would, and changes nothing. */
  synchronized void check(Settings settings) throws HttpException {
    Webhook webhook = settings.webhook();
    if (webhook != null) {
      Optional<String> objection = services.permissions().objection(settings.analyst(), webhook);
      if (objection.isPresent()) {
        throw new HttpException(403, "forbidden", objection.get());
      }
    }
    checkScope(settings.name(), settings.isLocal());
    if (!questions.containsKey(settings.name()) && questions.size() >= MOST_QUESTIONS) {
      throw HttpException.badRequest(
          "A site may have %d standing questions. Stop one first.".formatted(MOST_QUESTIONS));
    }
  }

  private void checkScope(String name, boolean isLocal) throws HttpException {
    if (settingsOf(name).filter(present -> present.isLocal() != isLocal).isPresent()) {
      throw HttpException.badRequest(OTHER_SCOPE);
    }
  }

  @Override
  public void checkReplacement(SavedQuestion entry, Caller caller) throws HttpException {
    checkScope(entry.name(), entry.asksLocally());
    checkRight(caller, entry.asksLocally());
    checkMayChange(entry.name(), caller);
  }

  @Override
  public void checkMayChange(String name, Caller caller) throws HttpException {
    String analyst = settingsOf(name).map(Settings::analyst).orElse(caller.name());
    if (!caller.mayActFor(analyst)) {
      throw new HttpException(
          403, "forbidden", "Only " + analyst + " or an administrator can change this question.");
    }
  }

  static void checkRight(Caller caller, boolean isLocal) throws HttpException {
    if (isLocal && !caller.rights().contains(Caller.Right.LOCAL)) {
      throw new HttpException(403, "forbidden", Caller.MAY_NOT_ASK_LOCALLY);
    }
  }

  /**
   * Starts a standing question, or changes the settings of the one with that name. It is asked at
   * once.
   */
  synchronized void put(Settings settings) throws HttpException, IOException {
    check(settings);
    StandingQuestion question = questions.get(settings.name());
    if (question == null) {
      question = new StandingQuestion(services, new StandingQuestion.Stored(settings, new State()));
    }
    question.renew(settings, true);
    questions.put(settings.name(), question);
    notifyAll();
  }

  synchronized void renew(String name) throws HttpException, IOException {
    StandingQuestion question = find(name);
    if (question.isDamaged()) {
      throw HttpException.badRequest("The settings of '" + name + "' are lost. Start it again.");
    }
    question.renew(question.settings(), false);
  }

  @Override
  public boolean asks(String name) {
    return settingsOf(name).isPresent();
  }

  /** Stops the standing question with this name, if there is one, and drops its events. */
  @Override
  public synchronized void delete(String name) throws IOException {
    StandingQuestion question = questions.get(name);
    if (question != null) {
      question.delete();
      questions.remove(name);
      noteTroubles();
    }
  }

  synchronized ObjectNode describe(String name, Caller caller) throws HttpException {
    StandingQuestion question = find(name);
    checkRight(caller, question.settings().isLocal());
    return question.describe(mostLoad(), true);
  }

  /** Even a local question's problem may quote a real address, so not everyone is shown those. */
  synchronized List<ObjectNode> describeAll(Caller caller) {
    double mostLoad = mostLoad();
    return questions.values().stream()
        .filter(each -> !each.settings().isLocal() || caller.rights().contains(Caller.Right.LOCAL))
        .map(each -> each.describe(mostLoad, false))
        .toList();
  }

  synchronized StandingQuestion find(String name) throws HttpException {
    StandingQuestion question = questions.get(name);
    if (question == null) {
      throw new HttpException(404, "not_found", "There is no standing question '" + name + "'.");
    }
    return question;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void reviewForEver() throws InterruptedException {
    boolean mayAsk = false;
    while (true) {
      awaitQuestions();
      mayAsk =
          mayAsk
              || services.pact().isReady()
              || System.currentTimeMillis() - startedAt > STARTING_MILLIS;
      review(mayAsk);
      Thread.sleep(REVIEW_EVERY_MILLIS);
    }
  }

  private synchronized void awaitQuestions() throws InterruptedException {
    while (questions.isEmpty()) {
      wait();
    }
  }

  private synchronized void review(boolean mayAsk) {
    double mostLoad = mostLoad();
    noteTroubles();
    // Those that have waited longest go first, so that slow ticks cannot starve the others.
    List<StandingQuestion> inTurn =
        questions.values().stream()
            .map(question -> Map.entry(question.askedAtMillis(), question))
            .sorted(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .toList();
    for (StandingQuestion question : inTurn) {
      question.review();
      boolean isLocal = question.settings().isLocal();
      if ((mayAsk || isLocal)
          && ticking.stream().filter(each -> each.settings().isLocal() == isLocal).count()
              < MOST_TICKS_AT_ONCE
          && !ticking.contains(question)
          && question.isTickDue(mostLoad)) {
        ticking.add(question);
        run(question::tick, () -> ticking.remove(question));
      }
      if (!delivering.contains(question) && question.isDeliveryDue()) {
        delivering.add(question);
        run(question::deliver, () -> delivering.remove(question));
      }
      if (question.isLongExpired()) {
        forget(question);
      }
    }
  }

  private void forget(StandingQuestion question) {
    try {
      delete(question.settings().name());
    } catch (IOException trouble) {
      LOG.debug("Cannot delete an expired standing question yet", trouble);
    }
  }

  private double mostLoad() {
    return Pacing.mostLoad(
        questions.values().stream().flatMap(question -> question.demand().stream()).toList());
  }

  private void run(Task task, Runnable afterwards) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (InterruptedException | RejectedExecutionException closing) {
            LOG.debug("A standing question's work ends with its peer", closing);
          } catch (RuntimeException bug) {
            LOG.error("A standing question's work failed", bug);
          } finally {
            afterwards.run();
          }
        });
  }
}
