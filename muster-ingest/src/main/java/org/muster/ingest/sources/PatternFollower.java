package org.muster.ingest.sources;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.sources.FormerFolders.Unseen;
import org.muster.store.batches.Gap;

/**
 * Follows all the logs whose names fit a pattern. Each is in the pattern's committed list before it
 * is read, and stays there until it has been read to its end or has left a gap. For one thread at a
 * time. See journal/patterns.md.
 */
final class PatternFollower implements Closeable {
  /** The logs that were written to last keep their followers. */
  private static final int MOST_OPEN = 256;

  private static final Duration A_MOMENT = Duration.ofSeconds(10);

  private final FollowedPath pattern;
  private final FollowedLogs site;
  private final int mostOpen;
  private final PatternList list;
  private final Predicate<Path> fits;
  private final Map<Path, PatternLog> logs = new ConcurrentSkipListMap<>();

  /** Those that have yet to take their step in this round, with the latest first. */
  private final Deque<PatternLog> round = new ArrayDeque<>();

  private final Arrivals arrivals;
  private final FolderTrail trail;

  /** Each new name, once for each file that has left it unseen and is yet to be sought. */
  private final Multiset<Path> lost = HashMultiset.create();

  /** Those of the files that no log will read. They are committed with the list. */
  private final List<Gap> missed = new ArrayList<>();

  /** Null if it is not known where the folder's path led at the last listing. */
  private @Nullable Path realFolder;

  /** Every file that was in the folder at this time belongs to one of the logs. */
  private long completeAtMillis;

  private final Arrears arrears;
  private long roundBeganNanos;
  private volatile List<Gap> unstoredGaps = List.of();
  private @Nullable FollowedMapping mapping;
  private @Nullable Exporters senders;
  private @Nullable FolderListing listing;
  private long listedAtMillis;
  private long listedAtNanos;
  private long sinceMillis;
  private boolean isLoaded;
  private boolean isCommitted;
  private int stepsInRound;
  private boolean hasMore;

  PatternFollower(FollowedPath pattern, FollowedLogs site) {
    this(pattern, site, MOST_OPEN);
  }

  PatternFollower(FollowedPath pattern, FollowedLogs site, int mostOpen) {
    this.mostOpen = mostOpen;
    this.pattern = pattern;
    this.site = site;
    list = new PatternList(pattern, site.store());
    fits = pattern.matcher();
    arrears = new Arrears(site.index().nanos);
    Path folder = pattern.folder();
    arrivals = new Arrivals(folder, name -> fits.test(folder.resolve(name)));
    trail = new FolderTrail(site.index().folders);
    sinceMillis = Math.min(System.currentTimeMillis(), site.patternsSinceMillis());
  }

  /** Has the map judged by all the logs together, since one may lack a field by chance. */
  void share(FollowedMapping ofSource) {
    mapping = ofSource;
  }

  /** Has each log's writer watched there, since a log's own status lasts only while it is open. */
  void reportTo(Exporters ofSource) {
    senders = ofSource;
  }

  /** Looks for new, changed and ended logs, and commits the list if its names have changed. */
  void listFolder() throws IOException {
    if (!isLoaded) {
      load();
    }
    // A log that has ended may yet have to tell a new one how far their file was read.
    boolean mayDrop = listing != null && round.isEmpty();
    long now = System.currentTimeMillis();
    long nowNanos = site.index().nanos.getAsLong();
    boolean sawAll =
        now - listedAtMillis < A_MOMENT.toMillis()
            && (listing == null || nowNanos - listedAtNanos < A_MOMENT.toNanos());
    OptionalLong nanos =
        listing != null && sawAll ? OptionalLong.of(nowNanos) : OptionalLong.empty();
    FolderListing found;
    Path real;
    arrivals.watch();
    arrivals.count();
    Set<Path> due = arrivals.names();
    try {
      real = pattern.folder().toRealPath();
      found = new FolderListing(pattern.folder(), fits, site.index().all(), sinceMillis);
    } catch (IOException e) {
      if (Arrears.isAbsence(e, pattern.folder())) {
        arrears.caughtUp(site.index().nanos.getAsLong());
      }
      throw e;
    }
    listing = found;
    mayDrop &= !addListed(found);
    for (Path name : due) {
      if (logs.containsKey(name)) {
        continue;
      }
      if (found.accountsFor(name)) {
        arrivals.forget(name);
      } else {
        lost.add(name, (int) arrivals.take(name).files());
      }
    }
    if (nanos.isEmpty() || !real.equals(realFolder) || !lost.isEmpty()) {
      mayDrop &= !addRotatedAway();
    }
    if (trail.look(pattern.folder(), fits, !sawAll).files() > 0 || !lost.isEmpty()) {
      missed.add(Arrivals.Unseen.anySince(completeAtMillis).lines(site.store()));
      lost.clear();
    }
    isCommitted &= missed.isEmpty() && real.equals(realFolder);
    realFolder = real;
    completeAtMillis = now;
    for (PatternLog log : logs.values()) {
      log.update(found, sawAll, nanos);
      if (mayDrop && log.hasEnded()) {
        drop(log);
      }
    }
    listedAtMillis = now;
    listedAtNanos = nowNanos;
    commit();
  }

  /**
   * Adds the logs that a listing has found, and opens their files. Returns whether there are any.
   */
  private boolean addListed(FolderListing found) {
    arrivals.count();
    boolean hasAdded = false;
    for (Path file : found.logs()) {
      if (add(file, 0)) {
        hasAdded = true;
        if (found.has(file)) {
          arrivals.expect(file, completeAtMillis);
        }
        requireNonNull(logs.get(file)).holdItsFile();
      }
    }
    return hasAdded;
  }

  /** Returns whether there are logs whose only files have left the folder unseen. */
  private boolean addRotatedAway() throws IOException {
    if (realFolder == null) {
      return false;
    }
    boolean hasAdded = false;
    List<Gap> gaps = new ArrayList<>();
    for (Unseen file :
        new FormerFolders(pattern, site.index(), site.store())
            .search(realFolder, completeAtMillis, Set.copyOf(lost))) {
      lost.remove(file.log());
      if (file.isInReach()) {
        hasAdded |= add(file.log(), 0);
      } else {
        gaps.add(file.lines());
      }
    }
    gaps.stream().reduce(Gap::and).ifPresent(missed::add);
    return hasAdded;
  }

  boolean isAmidRound() {
    return !round.isEmpty();
  }

  /** Gives the next log its turn. Returns false after a round in which all reached their ends. */
  boolean step() throws IOException {
    if (logs.isEmpty() && requireNonNull(listing).logs().stream().noneMatch(fits)) {
      arrears.caughtUp(site.index().nanos.getAsLong());
      throw new IOException("no file fits the pattern");
    }
    if (round.isEmpty()) {
      logs.values().stream()
          .sorted(comparingLong(PatternLog::writtenMillis).reversed())
          .forEach(round::add);
      roundBeganNanos = site.index().nanos.getAsLong();
      stepsInRound = 0;
      hasMore = false;
    }
    if (!round.isEmpty()) {
      step(round.removeFirst(), stepsInRound++ < mostOpen);
    }
    if (round.isEmpty()) {
      unstoredGaps =
          logs.values().stream()
              .flatMap(log -> log.unstoredGaps().stream())
              .reduce(Gap::and)
              .stream()
              .toList();
      OptionalLong waitingAfter =
          logs.values().stream().flatMapToLong(log -> log.waitingAfterMillis().stream()).min();
      arrears.beginAfter(waitingAfter.orElse(listedAtMillis));
      if (waitingAfter.isEmpty()) {
        arrears.caughtUp(roundBeganNanos);
      }
    }
    return hasMore || isAmidRound();
  }

  private void step(PatternLog log, boolean staysOpen) throws IOException {
    boolean hasChanged = !log.isRead();
    boolean more = log.step(staysOpen);
    hasMore |= more;
    if (hasChanged && log.isRead() && requireNonNull(listing).hasRotation(log.file(), fits)) {
      for (Path other : log.logsAmongRotations(sinceMillis)) {
        if (add(other, 0)) {
          log.reopen();
          listFolder();
          hasMore = true;
        }
      }
    }
    if (!staysOpen && !log.needsItsFollower()) {
      log.rest();
    }
  }

  /** Returns at once, on any thread. */
  List<Gap> unstoredGaps() {
    return arrears.with(unstoredGaps);
  }

  private void load() throws IOException {
    Optional<PatternFiles> committed = list.committed();
    PatternFiles files = committed.isPresent() ? committed.get() : list.first(sinceMillis);
    sinceMillis = files.getSinceMillis();
    realFolder = files.getRealFolder().isEmpty() ? null : Path.of(files.getRealFolder());
    completeAtMillis = files.getListedMillis();
    for (int i = 0; i < files.getNamesCount(); i++) {
      add(pattern.folder().resolve(files.getNames(i)), files.getStamps(i));
    }
    if (realFolder != null) {
      trail.resume(realFolder, completeAtMillis);
    }
    // The last run may have ended between a log's listing and its first step.
    Map<String, Path> unopened =
        new HashMap<>(
            Maps.uniqueIndex(logs.keySet(), log -> Positions.sourceName(pattern.format(), log)));
    unopened.keySet().removeAll(site.store().positions(unopened.keySet()).keySet());
    unopened.values().forEach(log -> arrivals.expect(log, sinceMillis));
    // Bookmarks outlive their files, so those that have none at first tell of no loss.
    listedAtMillis = committed.isPresent() ? 0 : Long.MAX_VALUE;
    isCommitted = committed.isPresent();
    if (logs.isEmpty()) {
      // The folder may not be there yet.
      commit();
    }
    isLoaded = true;
  }

  private boolean add(Path file, long readStamp) {
    if (logs.containsKey(file) || !fits.test(file)) {
      return false;
    }
    FollowedPath source = pattern.at(pattern.path().resolveSibling(Rotations.nameOf(file)));
    if (!site.claim(source)) {
      return false;
    }
    logs.put(
        file,
        new PatternLog(
            source,
            readStamp,
            site.shown(),
            new RestingFiles(site.index().restingFiles),
            arrivals,
            status -> {
              FileFollower follower = site.newFollower(pattern, source.path(), status);
              follower.joinPattern(fits, sinceMillis, arrivals);
              if (senders != null) {
                follower.reportTo(senders);
              }
              if (mapping != null) {
                follower.share(mapping);
              }
              return follower;
            }));
    isCommitted = false;
    return true;
  }

  private void drop(PatternLog log) throws IOException {
    logs.remove(log.file());
    site.release(log.source);
    isCommitted = false;
    log.close();
  }

  private void commit() throws IOException {
    if (!isCommitted) {
      PatternFiles.Builder files =
          PatternFiles.newBuilder()
              .setSinceMillis(sinceMillis)
              .setRealFolder(Objects.toString(realFolder, ""))
              .setListedMillis(completeAtMillis);
      logs.forEach(
          (file, log) -> files.addNames(Rotations.nameOf(file)).addStamps(log.stampToCommit()));
      list.commit(files.build(), missed);
      missed.clear();
      isCommitted = true;
    }
  }

  @Override
  public void close() throws IOException {
    arrivals.close();
    for (PatternLog log : logs.values()) {
      drop(log);
    }
  }
}
