package org.muster.protocol.membership;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One peer's part in keeping the roster. After every start, and once its {@link Bootstrap} is over,
 * the peer requests a roll call, which both spreads its own records and brings it all that it
 * missed, or lost with a disk. Only then is it ready.
 */
public final class Membership implements RosterSync {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final long RETRY_STEP_MILLIS = 200;
  private static final long LONGEST_RETRY_GAP_MILLIS = 1_500;

  /** It is longer than the gap at which its neighbours dial a sole founder that is silent. */
  private static final long SOLITUDE_MILLIS = 5_000;

  /**
   * These attempts take about ten seconds. A record that is not confirmed by then still spreads by
   * gossip.
   */
  private static final int PUBLISHING_ATTEMPTS = 10;

  private static final int REMOVAL_ATTEMPTS = 3;
  private static final long LONGEST_CALL_MILLIS = 3_000;

  private final Overlay overlay;
  private final Directory directory;
  private final RosterFiles files;
  private final Gossip gossip;
  private final RollCalls rollCalls;
  private final Resignations resignations;
  private final List<Runnable> awaitingReady = new ArrayList<>();
  private @Nullable Bootstrap bootstrap;
  private long startedAt;
  private boolean isInOverlay;
  private boolean hasTally;
  private boolean trustsMarks = true;
  private boolean mayBeAnImage;
  private boolean openingAwaitsTally;
  private volatile boolean caughtUp;
  private volatile Tally lastTally = Tally.getDefaultInstance();

  private Membership(Overlay overlay, Directory directory, RosterFiles files) {
    this.overlay = overlay;
    this.directory = directory;
    this.files = files;
    this.gossip = new Gossip(overlay, directory);
    this.rollCalls = new RollCalls(overlay, gossip, files, this::isEstablished);
    this.resignations = new Resignations(overlay, files, records -> publish(records, _ -> {}));
  }

  /**
   * Reads the stored records into the directory. Blocks; call it before the overlay starts.
   *
   * @param marks a disk that is not lost together with the other
   */
  public static Membership open(Overlay overlay, Directory directory, Disk disk, Disk marks)
      throws IOException {
    RosterFiles files = new RosterFiles(overlay.loop(), disk, marks, directory);
    files.load();
    return new Membership(overlay, directory, files);
  }

  /**
   * Joins, or catches up. The overlay only listens until the {@link Bootstrap} has found out who
   * its neighbours are, and is started then.
   *
   * @param whenBootstrapped runs at that moment too. It is for work that picks members from the
   *     roster, which would otherwise fall on the founders alone
   */
  public void start(ContactAddresses contacts, Runnable whenBootstrapped) {
    overlay.listen();
    directory.onChange(() -> overlay.loop().execute(files::flushSoon));
    startedAt = overlay.loop().now();
    Runnable bootstrapped =
        () -> {
          joinOverlay();
          overlay.afterFirstDials(
              () -> {
                catchUp(0, contacts);
                whenBootstrapped.run();
              });
        };
    bootstrap =
        new Bootstrap(
            overlay, gossip, contacts, files.standing(), this::wasEstablished, bootstrapped);
    bootstrap.start();
  }

  /**
   * Begins to keep links to the neighbours, and to gossip with them. An outbound-only site does so
   * even before its bootstrap is over, since the roll calls that its contacts may be waiting for
   * can reach it in no other way.
   */
  void joinOverlay() {
    if (!isInOverlay) {
      isInOverlay = true;
      overlay.start();
      gossip.start();
    }
  }

  /**
   * Says that the marks have been lost or put back, and so would not show that the roster is an
   * older one. The site then takes no tie in its roll call. Call it before {@link #start}.
   */
  public void distrustMarks() {
    trustsMarks = false;
  }

  /**
   * Says that the machine has rebooted, so that the roster and the marks may be those of an image.
   * The site then takes no tie either, unless its operator {@linkplain #openPact vouches} for the
   * roster. Call it before {@link #start}.
   */
  public void distrustRoster() {
    mayBeAnImage = true;
  }

  /** Whether this peer has heard enough from its contacts to trust its roster. */
  public boolean isBootstrapped() {
    return bootstrap != null && bootstrap.isFinished();
  }

  /** Whether the site has started with a disk that lacks its roster, and not yet caught up. */
  public boolean hasLostRoster() {
    return files.wasLost();
  }

  /**
   * Whether this site has a new key, or is a founder that has lost its roster, and every member
   * that it knows has answered without a vote. It cannot tell by itself whether those are the whole
   * pact.
   */
  public boolean awaitsFormerMembers() {
    return hasLostItsVote()
        && hasTally
        && lastTally.getAnswered() + lastTally.getSilent() == 0
        && hasHadTimeToBeDialled();
  }

  /**
   * Whether this site is a founder with an empty disk, or has started as the only member, and has
   * met no member with a vote. It cannot tell by itself whether others have joined.
   */
  public boolean awaitsOpening() {
    return files.standing().getUnopened()
        && !files.lacksFormerSites()
        && lastTally.getAnswered() == 0;
  }

  /** Takes the operator's word for the members that a site has found in place of its contacts. */
  public void acceptSubstitutes() {
    if (bootstrap != null && hasHadTimeToBeDialled()) {
      bootstrap.acceptSubstitutes();
    }
  }

  /**
   * Takes the operator's word that the pact has no members but those that this site knows. It is an
   * act at a running peer, so that no copy of a disk can repeat it. At a site that has a vote, it
   * only allows a tie after a reboot. It does nothing at a newcomer.
   *
   * @return false if the marks show that there were other members, and the word is refused
   */
  public boolean openPact() {
    if (files.lacksFormerSites()) {
      return false;
    }
    mayBeAnImage = false;
    if (files.standing().getUnopened()) {
      takeVote();
    } else if (hasLostItsVote()) {
      long solitudeLeft = Math.max(0, startedAt + SOLITUDE_MILLIS - overlay.loop().now());
      overlay.loop().schedule(solitudeLeft, this::reopen);
    }
    return true;
  }

  /** This site knows that the pact has run before, so the word is held against one roll call. */
  private void reopen() {
    acceptSubstitutes();
    if (hasTally) {
      regainVote();
    } else {
      openingAwaitsTally = isBootstrapped();
    }
  }

  private void regainVote() {
    if (awaitsFormerMembers() && !files.lacksFormerSites()) {
      takeVote();
    }
  }

  private void takeVote() {
    long generation = directory.get().generationOf(directory.site());
    files.keep(files.standing().toBuilder().setGeneration(generation).clearUnopened().build());
  }

  /**
   * Whether this is the site's first start on a {@link StoredRoster}, before there are any answers.
   */
  public boolean beganWithThePact() {
    return files.standing().getPrepared();
  }

  /** Whether the operator should configure other contacts, in case the disk is lost. */
  public boolean hasOutdatedContacts() {
    return bootstrap != null && bootstrap.hasOutdatedContacts();
  }

  /**
   * Returns whether this site is a member, a majority knows that, and the site has learned their
   * rosters. Thread-safe.
   */
  public boolean isReady() {
    return caughtUp && directory.get().find(directory.site()).isPresent();
  }

  @Override
  public void learn(String site, List<SiteRecords> records, Consumer<Boolean> done) {
    gossip.learn(site, records, done);
  }

  @Override
  public void learnFrom(String site, Consumer<Boolean> done) {
    gossip.learnFrom(site, done);
  }

  @Override
  public Cancellable learnOfReadySites(Runnable done) {
    Scope scope = new Scope();
    readRosters(1, scope, done);
    return scope;
  }

  private void readRosters(int attempt, Scope scope, Runnable done) {
    rollCalls.hold(
        List.of(),
        caughtUp ? Quorum::isReachedForReading : Quorum::isReached,
        _ -> {},
        reached -> {
          if (scope.isCancelled()) {
            return;
          }
          if (reached) {
            done.run();
          } else {
            scope.add(
                overlay
                    .loop()
                    .schedule(
                        retryGapMillis(attempt), () -> readRosters(attempt + 1, scope, done)));
          }
        });
  }

  /** Runs the task when the peer first becomes ready, or now if it has. */
  public void whenReady(Runnable task) {
    if (caughtUp) {
      task.run();
    } else {
      awaitingReady.add(task);
    }
  }

  /** How the latest roll call for this peer's own start went. Thread-safe. */
  public Tally lastTally() {
    return lastTally;
  }

  /**
   * Spreads a record, and says whether a majority has stored it. For this site's own resignation it
   * says whether other members have stored it, and will spread it.
   *
   * @throws org.muster.core.roster.InvalidRecordException if the record is forged or malformed
   */
  public void publish(SiteRecords records, Consumer<Boolean> done) {
    Roster after = directory.get().with(List.of(records));
    if (records.getSite().equals(directory.site()) && after.hasDeparted(directory.site())) {
      resignations.handOver(
          records,
          taken -> {
            if (taken) {
              directory.learn(List.of(records));
              files.flush(_ -> done.accept(true));
            } else {
              done.accept(false);
            }
          });
      return;
    }
    publishAll(List.of(records), done);
  }

  /**
   * Spreads records about other sites in one roll call, and says whether a majority of those who
   * are members afterwards has stored them.
   */
  public void publishAll(List<SiteRecords> records, Consumer<Boolean> done) {
    directory.learn(records);
    List<SiteRecords> bare =
        records.stream().map(one -> one.toBuilder().clearRoster().build()).toList();
    files.flush(_ -> spread(bare, 1, done));
  }

  /**
   * Says whether these records may be published now. If they remove other sites, known or not, this
   * peer must reach a majority of the present members. Without one it may have missed newcomers.
   * The records must then {@linkplain Roster#isClosedBy close the roster}, and every member that
   * would stay must answer, or that one could go on answering over a majority of the old roster.
   */
  public void mayPublish(List<SiteRecords> records, Consumer<Boolean> done) {
    Roster after = directory.get().with(records);
    if (directory.get().isClosedBy(records)
        || directory.get().members().stream()
            .map(Member::site)
            .anyMatch(site -> after.hasDeparted(site) && !site.equals(directory.site()))) {
      seekQuorumToRemove(records, 1, done);
    } else {
      done.accept(true);
    }
  }

  private void seekQuorumToRemove(List<SiteRecords> records, int attempt, Consumer<Boolean> done) {
    Consumer<Boolean> conclude =
        reached -> {
          if (reached || attempt == REMOVAL_ATTEMPTS) {
            done.accept(reached);
          } else {
            retry(attempt, () -> seekQuorumToRemove(records, attempt + 1, done));
          }
        };
    rollCalls.hold(
        List.of(),
        Quorum::isReachedForReading,
        _ -> {},
        hasMajority -> {
          if (hasMajority) {
            conclude.accept(true);
          } else if (!directory.get().isClosedBy(records)) {
            conclude.accept(false);
          } else {
            callAllWhoStay(directory.get().with(records), conclude);
          }
        });
  }

  /** Says whether they have all answered. */
  private void callAllWhoStay(Roster after, Consumer<Boolean> done) {
    Set<String> awaited = new TreeSet<>();
    directory.get().members().stream()
        .map(Member::site)
        .filter(site -> !after.hasDeparted(site))
        .forEach(awaited::add);
    Scope calls = new Scope();
    Consumer<Boolean> end =
        all -> {
          calls.cancel();
          done.accept(all);
        };
    RollCallRequest request = RollCallRequest.newBuilder().setDigest(gossip.digest()).build();
    for (String site : List.copyOf(awaited)) {
      calls.add(
          Attempt.call(
                  overlay,
                  site,
                  CellRollCall.CALL_MEMBER,
                  request,
                  _ -> {
                    if (awaited.remove(site) && awaited.isEmpty()) {
                      end.accept(true);
                    }
                  },
                  () -> end.accept(false))
              .within(LONGEST_CALL_MILLIS, () -> {}));
    }
    if (awaited.isEmpty()) {
      end.accept(true);
    }
  }

  /**
   * Learns the rosters of a majority, and so every record whose publication was confirmed. It fails
   * at a site that is not ready, which may not know who the members are.
   */
  public void learnFromMajority(Consumer<Boolean> done) {
    if (isReady()) {
      spread(List.of(), 1, done);
    } else {
      done.accept(false);
    }
  }

  private void spread(List<SiteRecords> records, int attempt, Consumer<Boolean> done) {
    rollCalls.hold(
        records,
        Quorum::isReached,
        _ -> {},
        reached -> {
          if (!records.stream().allMatch(directory.get()::honours)) {
            done.accept(false);
          } else if (reached || attempt == PUBLISHING_ATTEMPTS) {
            done.accept(reached);
          } else {
            retry(attempt, () -> spread(records, attempt + 1, done));
          }
        });
  }

  private void catchUp(int attempt, ContactAddresses contacts) {
    if (directory.get().hasDeparted(directory.site())) {
      LOG.warn("{} has resigned or been expelled, and takes no part", directory.site());
      return;
    }
    Standing standing = standingOf(directory);
    List<SiteRecords> news =
        standing.getIntroduction().equals(files.standing().getIntroduction())
            ? List.of()
            : directory.get().recordsOf(directory.site()).stream().toList();
    rollCalls.hold(
        news,
        quorumToStartWith(news).and(this::isCredible),
        counted -> {
          lastTally = counted;
          hasTally = true;
          if (openingAwaitsTally) {
            openingAwaitsTally = false;
            regainVote();
          }
        },
        reached -> {
          if (reached) {
            files.keep(
                standing.toBuilder()
                    .addAllContacts(requireNonNull(bootstrap).accountedFor())
                    .build());
            becomeReady();
          } else {
            contacts.identifyAll();
            retry(attempt, () -> catchUp(attempt + 1, contacts));
          }
        });
  }

  private Predicate<Tally> quorumToStartWith(List<SiteRecords> news) {
    if (wasEstablished()) {
      return news.isEmpty() && trustsMarks && !mayBeAnImage
          ? Quorum::isReachedForReading
          : Quorum::isReached;
    }
    return files.wasLost() || files.lacksFormerSites()
        ? Quorum::isReached
        : Quorum::isReachedForJoining;
  }

  /**
   * Returns whether a roll call's result can be believed. A newcomer needs an established member to
   * answer, and so does a founder that has lost its disk. A founder's disk may also date from when
   * it was alone, so it first waits for long enough that any neighbours will have dialled it.
   */
  private boolean isCredible(Tally tally) {
    return tally.getAnswered() > 0 || (wasEstablished() && hasHadTimeToBeDialled());
  }

  private boolean hasHadTimeToBeDialled() {
    return overlay.loop().now() - startedAt >= SOLITUDE_MILLIS;
  }

  /** A newcomer has never had one. Every founder has, and so has a site whose disk says so. */
  private boolean hasLostItsVote() {
    long held = files.standing().getGeneration();
    return !wasEstablished()
        && (directory.get().isFounder(directory.site())
            || (held > 0 && held < directory.get().generationOf(directory.site())));
  }

  static Standing standingOf(Directory directory) {
    return Standing.newBuilder()
        .setGeneration(directory.get().generationOf(directory.site()))
        .setIntroduction(directory.introduction())
        .build();
  }

  private void becomeReady() {
    caughtUp = true;
    awaitingReady.forEach(Runnable::run);
    awaitingReady.clear();
  }

  private void retry(int attempt, Runnable task) {
    overlay.loop().schedule(retryGapMillis(attempt), task);
  }

  static long retryGapMillis(int attempt) {
    return Math.min(LONGEST_RETRY_GAP_MILLIS, attempt * RETRY_STEP_MILLIS);
  }

  /** Whether this peer has a vote. It must hear any new contacts first. */
  private boolean isEstablished() {
    return wasEstablished() && isBootstrapped();
  }

  /**
   * Whether a majority has ever stored this site's admission. A founder needs none once it has
   * opened the pact. It is false while the roster is known to be an older one.
   */
  private boolean wasEstablished() {
    return files.standing().getGeneration() == directory.get().generationOf(directory.site())
        && !files.standing().getUnopened()
        && !files.lacksFormerSites();
  }
}
