package org.muster.ingest.sources;

import com.google.common.collect.HashMultiset;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Row;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.Place;
import org.muster.ingest.progress.Progress;
import org.muster.ingest.progress.RowKey;
import org.muster.ingest.progress.StoredCopies;
import org.muster.ingest.progress.StoredCopies.Verdict;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.Bookmark;
import org.muster.store.EarlierRows;
import org.muster.store.SiteStore;
import org.muster.store.StaleBookmarkException;

/**
 * Reads a log as it grows, through rotations and restarts, and stores each line once.
 *
 * <p>This class chooses the file to read, and keeps that choice in a {@link Position}. Which of the
 * file's lines are new is for {@link FollowedFile} to say, so choosing a file again does no harm.
 * Their bookmarks are committed with the rows, and are their only state. After any failure they
 * start again from there, just as they do after a crash.
 */
final class FileFollower implements Closeable {
  private static final Duration LOSS_IS_REPORTED_FOR = Duration.ofDays(7);
  private static final int COPIES_REMEMBERED = 1_000;
  private static final int FILES_NAMED = 64;
  private static final String GONE = "an earlier file was gone before its end had been seen";
  private static final String STRAYED =
      "it was rotated to an unknown name or folder, and later files there are not read";

  private final Path live;
  private final SiteStore store;
  private final SourceStatus status;
  private final Duration quietTime;
  private final Rotations rotations;
  private final Positions positions;
  private final SourceLogs logs;
  private LogReading.Opener opener;
  private @Nullable FollowedFile current;
  private Position position = Position.getDefaultInstance();
  private boolean positionIsLoaded;
  private long busyAtNanos;

  /**
   * @param followed the files of all the site's sources
   * @param quietTime a renamed file is read on until it has not grown for this long, since its
   *     writer learns of a rotation only afterwards
   */
  FileFollower(
      Path live,
      Collection<Path> followed,
      LogFormat format,
      LineOptions options,
      SiteStore store,
      SourceStatus status,
      Duration quietTime) {
    this.live = live;
    this.store = store;
    this.status = status;
    this.quietTime = quietTime;
    opener = new LogReading.Opener(format, String.valueOf(live.getFileName()), options);
    rotations = new Rotations(live, followed);
    logs = new SourceLogs(live, followed, store::positions);
    positions = new Positions(live, format, rotations, store);
  }

  /** Stores one batch at most. Returns true if there may be more to read at once. */
  synchronized boolean step() throws IOException {
    try {
      if (!positionIsLoaded) {
        position = positions.committed();
        positionIsLoaded = true;
      }
      if (current == null) {
        current = open();
        if (current != null) {
          current.log().check();
          noteRetriedBeginning(current.log());
        }
        busyAtNanos = System.nanoTime();
      }
      return current != null && read(current);
    } catch (StaleBookmarkException importedMeanwhile) {
      close();
      return true;
    } catch (BrokenArchiveException broken) {
      close();
      if (!rotations.setAside(broken)) {
        throw broken;
      }
      return true;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    } finally {
      status.missing(missing(), LOSS_IS_REPORTED_FOR);
    }
  }

  /** Closes the file that is being read. The next step continues from the committed position. */
  @Override
  public synchronized void close() throws IOException {
    FollowedFile last = current;
    current = null;
    positionIsLoaded = false;
    if (last != null) {
      last.close();
    }
  }

  private @Nullable FollowedFile open() throws IOException {
    Optional<FileStart> liveStart =
        Files.exists(live) ? Optional.of(FileStart.of(live)) : Optional.empty();
    FollowedFile found = position.hasFile() ? findAgain(liveStart) : null;
    if (found != null) {
      return found;
    }
    if (position.hasFile()) {
      // The file may yet come back, with its folder or as the copy that is being written.
      if (!hasUnreadRotation(rotations.list(), position.getFile())
          && !hasContent(liveStart.orElseThrow(this::noFile))) {
        return null;
      }
      status.malformed(
          live.toString(),
          new MalformedException(DropReason.TRUNCATED, "the file is gone, with any later lines"));
      noteLoss(GONE);
      commit(withoutFile().build());
    }
    Fingerprint watched = position.getWithoutRows();
    if (watched.getLength() > 0
        && liveStart.filter(now -> !now.bytes().isEmpty() && !now.matches(watched)).isPresent()) {
      List<Path> copies = copiesOf(watched);
      if (copies.isEmpty()) {
        noteLoss(GONE);
        commit(withoutFile().build());
      } else if (startingWith(watched, rotations.list()).isEmpty()) {
        return FollowedFile.fromStart(opener, copies.getFirst(), watched);
      }
    }
    List<Rotated> rotated = rotations.list();
    for (Rotated file : rotated) {
      Fingerprint start = file.start().fingerprint();
      boolean beginsLikeLive = liveStart.filter(now -> now.matches(start)).isPresent();
      if ((beginsLikeLive ? isUnreadTwin(file) : isUnread(file))
          && !rotations.isSuperseded(file, rotated)) {
        return openRotated(file);
      }
    }
    Fingerprint start = liveStart.orElseThrow(this::noFile).fingerprint();
    return start.getLength() == 0 ? null : fromStart(live, start);
  }

  /** The file may have appeared only after the last log's lines were sought in the unread ones. */
  private FollowedFile fromStart(Path file, Fingerprint start) throws IOException {
    NamedFile ended = position.getEnded();
    FileStart now = FileStart.of(file);
    if (position.hasEnded()
        && !now.matches(ended.getFile())
        && position.getSearchedList().stream().noneMatch(now::matches)) {
      Progress log =
          new KnownLog(ended.getLog(), store.position(ended.getLog()).orElse("")).progress();
      Trail trail = new Trail(log);
      Optional<Overlap> overlap =
          Overlap.find(opener, file, start, trail, kept(ended.getFile(), log.getLast(), trail));
      if (overlap.isPresent()) {
        List<Bookmark> bookmarks = new ArrayList<>();
        takeUp(overlap.get(), file, start).ifPresent(bookmarks::add);
        position = position.toBuilder().addSearched(start).build();
        bookmarks.add(positions.bookmark(position));
        positions.commit(List.of(), bookmarks);
      }
    }
    return FollowedFile.fromStart(opener, file, start);
  }

  /** Under another option, a finished file's first rows may no longer tell which log it is. */
  private FollowedFile openRotated(Rotated file) throws IOException {
    Fingerprint start = file.start().fingerprint();
    for (NamedFile named : position.getNamedList()) {
      if (file.start().matches(named.getFile())) {
        KnownLog log = new KnownLog(named.getLog(), store.position(named.getLog()).orElse(""));
        FollowedFile known =
            log.progress().getUnfinished()
                ? null
                : FollowedFile.atItsPlace(opener, file.path(), start, log);
        if (known != null) {
          return known;
        }
      }
    }
    return fromStart(file.path(), start);
  }

  private boolean isUnread(Rotated file) {
    return !file.start().bytes().isEmpty()
        && file.modifiedMillis() >= position.getHorizonMillis()
        && !isLeftAlone(file)
        && !position.getFinishedList().contains(finished(file));
  }

  /** An old archive may get a new time, and a later file may begin like an old archive. */
  private boolean isLeftAlone(Rotated file) {
    return position.getLeftAloneList().contains(file.start().fingerprint())
        && (file.modifiedMillis() <= position.getNewestAtStartMillis()
            || position.getLeftAloneContentsList().isEmpty()
            || Rotations.contentOf(file).stream()
                .allMatch(position.getLeftAloneContentsList()::contains));
  }

  /**
   * The live file is read in the place of a copy of it. But all of a log's files may begin alike,
   * with a long banner or a hole of zeros, and then only their times and contents tell them apart.
   */
  private boolean isUnreadTwin(Rotated file) {
    return file.modifiedMillis() > position.getNewestAtStartMillis()
        && !position.getFinishedList().contains(finished(file))
        && !rotations.isCopyOfLive(file);
  }

  /**
   * Finds the file that was being read. A copy that has the last stored line in its place comes
   * first. Files that begin otherwise come last, since it may have lost its beginning.
   */
  private @Nullable FollowedFile findAgain(Optional<FileStart> liveStart) throws IOException {
    Fingerprint wanted = position.getFile();
    boolean liveMatches = liveStart.filter(start -> start.matches(wanted)).isPresent();
    if (position.getLog().isEmpty()) {
      List<Path> copies = liveMatches ? List.of(live) : copiesOf(wanted);
      return copies.isEmpty() ? null : upgrade(copies.getFirst());
    }
    String name = position.getLog();
    KnownLog log = new KnownLog(name, store.position(name).orElse(""));
    Trail stored = new Trail(log.progress());
    opener = opener.after(stored);
    FollowedFile found = null;
    if (liveMatches) {
      // After a power cut, a copy may have lines that the file itself has lost.
      for (Rotated twin : startingWith(wanted, rotations.list())) {
        if (found == null && isUnreadTwin(twin)) {
          found = FollowedFile.atItsPlace(opener, twin.path(), wanted, log);
        }
      }
      found = found != null ? found : FollowedFile.atItsPlace(opener, live, wanted, log);
    }
    List<Path> copies = found == null ? copiesOf(wanted) : List.of();
    for (Path copy : copies) {
      found = found != null ? found : FollowedFile.atItsPlace(opener, copy, wanted, log);
    }
    for (Path copy : liveMatches ? List.of(live) : copies) {
      found = found != null ? found : FollowedFile.atItsSeam(opener, copy, wanted, log);
    }
    if (found == null) {
      List<Bookmark> overlaps = overlaps(name, stored, wanted, () -> null, Overlap::whole);
      if (!overlaps.isEmpty()) {
        position = withoutFile().build();
        overlaps.add(positions.bookmark(position));
        positions.commit(List.of(), overlaps);
        return null;
      }
    }
    Optional<Fingerprint> other =
        liveStart.map(FileStart::fingerprint).filter(start -> start.getLength() > 0);
    return found != null || other.isEmpty()
        ? found
        : FollowedFile.atItsSeam(opener, live, other.get(), log);
  }

  /**
   * Returns bookmarks for the files yet to be read that repeat lines of a log. Each file thus
   * becomes a log of its own, of which those lines count as stored.
   */
  private List<Bookmark> overlaps(
      String name, Trail log, Fingerprint own, Overlap.Kept kept, Predicate<Overlap> wanted)
      throws IOException {
    if (position.getLog().equals(name) && !name.isEmpty()) {
      NamedFile ended = NamedFile.newBuilder().setFile(own).setLog(name).build();
      position = position.toBuilder().setEnded(ended).clearSearched().build();
    }
    List<Bookmark> bookmarks = new ArrayList<>();
    Map<Fingerprint, Path> files = unread(own);
    for (Fingerprint start : List.copyOf(files.keySet())) {
      Path file = files.get(start);
      if (file != null && !(Files.exists(file) && FileStart.of(file).matches(start))) {
        // If a rotation made it begin again, a follower that is far behind would never get through.
        files = unread(own);
        file = files.get(start);
      }
      if (file == null) {
        continue;
      }
      Optional<Overlap> overlap = Overlap.find(opener, file, start, log, kept).filter(wanted);
      if (overlap.isPresent()) {
        takeUp(overlap.get(), file, start).ifPresent(bookmarks::add);
      }
      if (position.getEnded().getLog().equals(name)) {
        position = position.toBuilder().addSearched(start).build();
      }
    }
    return bookmarks;
  }

  private Optional<Bookmark> takeUp(Overlap overlap, Path file, Fingerprint start)
      throws IOException {
    if (overlap.rowsInDoubt() > 0) {
      noteLoss(doubt(overlap.rowsInDoubt()));
    } else if (overlap.rowsRepeated() > 0) {
      noteLoss(
          "a file begins with %d rows of the last one's end, which were stored as retried packets"
              .formatted(overlap.rowsRepeated()));
    }
    return FollowedFile.progressUpTo(opener, file, start, overlap.bytes(), logs);
  }

  /** Finds a log's own file by its start, and by its last line, since others may begin alike. */
  private Overlap.Kept kept(Fingerprint own, Place last, Trail log) {
    return () -> {
      List<Rotated> copies = startingWith(own, rotations.list());
      for (Rotated copy : copies.isEmpty() ? startingWith(own, rotations.strays()) : copies) {
        if (FollowedFile.hasLastLine(opener, copy.path(), own, last, log)) {
          return opener.open(copy.path(), own, Place.getDefaultInstance());
        }
      }
      return null;
    };
  }

  /** Returns the files yet to be read, apart from one. The live file, which may grow, is first. */
  private Map<Fingerprint, Path> unread(Fingerprint apartFrom) throws IOException {
    Map<Fingerprint, Path> files = new LinkedHashMap<>();
    if (Files.exists(live)) {
      FileStart start = FileStart.of(live);
      // A file that has taken the place of an open one is another, even if it begins alike.
      if (!start.bytes().isEmpty() && (current != null || !start.matches(apartFrom))) {
        files.put(start.fingerprint(), live);
      }
    }
    rotations.list().stream()
        .filter(file -> isUnread(file) && !file.start().matches(apartFrom))
        .forEach(file -> files.putIfAbsent(file.start().fingerprint(), file.path()));
    return files;
  }

  /** While a file is being compressed there are two copies, and the older is complete. */
  private List<Path> copiesOf(Fingerprint wanted) throws IOException {
    List<Rotated> rotated = rotations.list();
    List<Rotated> copies =
        startingWith(wanted, rotated).stream()
            .filter(copy -> !(isUnread(copy) && rotations.isSuperseded(copy, rotated)))
            .toList();
    if (copies.isEmpty()) {
      copies = startingWith(wanted, rotations.strays());
      if (copies.stream().anyMatch(rotations::hasSuccessors)) {
        noteLoss(STRAYED);
        commit(position);
      }
    }
    return copies.stream().map(Rotated::path).toList();
  }

  private static List<Rotated> startingWith(Fingerprint wanted, List<Rotated> files) {
    return files.stream().filter(file -> file.start().matches(wanted)).toList();
  }

  /** Gives a file that state format 2 was reading the progress that its offset stands for. */
  private FollowedFile upgrade(Path file) throws IOException {
    Fingerprint start = position.getFile();
    Optional<Bookmark> progress =
        FollowedFile.progressUpTo(opener, file, start, position.getOffset(), logs);
    position = withoutFile().setFoundOffset(true).build();
    List<Bookmark> bookmarks = new ArrayList<>(progress.stream().toList());
    bookmarks.add(positions.bookmark(position));
    positions.commit(List.of(), bookmarks);
    return FollowedFile.fromStart(opener, file, start);
  }

  /** Leaves out the rows that an import has stored from another file, or an earlier release has. */
  private List<Row> withoutCopies(FollowedFile.Batch batch, FollowedFile file) throws IOException {
    if (batch.rows().isEmpty()) {
      return List.of();
    }
    String log = file.name();
    long end = file.trail().rows();
    List<Long> numbers = LongStream.range(end - batch.rows().size(), end).boxed().toList();
    // If format 2's offset was found, it says exactly what was stored by following this file.
    EarlierRows others = EarlierRows.imported(store, log, !position.getFoundOffset());
    List<Long> leftOut = new ArrayList<>(position.getLeftOutList());
    List<Verdict> verdicts =
        new StoredCopies(
                batch.rows(),
                batch.records(),
                file.trail().toProgress().getWithoutPiecesMap(),
                numbers,
                position.getLogWithCopies().equals(log),
                file.isOfOneDevice())
            .judge(others, store::positions, HashMultiset.create(leftOut));
    List<Row> rest = new ArrayList<>();
    for (int i = 0; i < verdicts.size(); i++) {
      // A follower cannot ask, so it goes by what is likely.
      if (verdicts.get(i).compareTo(Verdict.IN_DOUBT) > 0) {
        rest.add(batch.rows().get(i));
      } else {
        leftOut.add(RowKey.of(batch.rows().get(i)));
      }
    }
    if (verdicts.contains(Verdict.SHARED_LINE)) {
      noteLoss(
          "%d rows equal imported ones, and were stored as another device's"
              .formatted(Collections.frequency(verdicts, Verdict.SHARED_LINE)));
    }
    if (verdicts.contains(Verdict.IN_DOUBT)) {
      noteLoss(
          "%d rows were left out, which equal stored ones but may be another device's"
              .formatted(Collections.frequency(verdicts, Verdict.IN_DOUBT)));
    }
    int forgotten = Math.max(0, leftOut.size() - COPIES_REMEMBERED);
    position =
        position.toBuilder()
            .setLogWithCopies(rest.size() < verdicts.size() ? log : position.getLogWithCopies())
            .clearLeftOut()
            .addAllLeftOut(leftOut.subList(forgotten, leftOut.size()))
            .build();
    return rest;
  }

  /**
   * If a log is rotated within its first second, the next file may begin with a retry of its first
   * packet. That is just what a copy of the log would look like, and it may be taken for one.
   */
  private void noteRetriedBeginning(OpenLog log) throws IOException {
    String first = log.start().firstLine();
    for (Rotated other : rotations.list()) {
      if (other.start().firstLine().equals(first)
          && !Rotations.isSameFile(other.path(), log.path())
          && opener.mayBeRetried(first)
          && !isLeftAlone(other)
          && FollowedFile.isOfOneTime(opener, other.path(), other.start().fingerprint())) {
        noteLoss("two files begin with the same lines, which may be copies or retried packets");
        commit(position);
        return;
      }
    }
  }

  private boolean hasContent(FileStart start) throws IOException {
    return start.bytes().size() == FileStart.LENGTH
        || (!start.bytes().isEmpty() && FollowedFile.givesRows(opener, live, start.fingerprint()));
  }

  private boolean read(FollowedFile file) throws IOException {
    OpenLog log = file.log();
    boolean isLive = log.isStillAt(live);
    if (log.wasRewritten() || (!isLive && log.path().equals(live) && file.goesOnIn(live))) {
      close();
      return true;
    }
    boolean ending = !isLive && isLeftBehind(log);
    long offset = log.offset();
    FollowedFile.Batch batch = file.read(ending, status, logs);
    if (log.wasRewritten() || (isLive && log.isShorterThanRead())) {
      close();
      return true;
    }
    if (log.offset() != offset || isLive) {
      busyAtNanos = System.nanoTime();
    }
    Position before = position;
    if (batch.known() != null) {
      return switchTo(file, batch.known());
    }
    boolean goesOn = batch.atEnd() && log.hasNewMembers();
    boolean finished = ending && batch.atEnd() && !goesOn;
    if (!batch.rows().isEmpty() || (finished && !wasFinishedBefore(log))) {
      file.takeRowsInDoubt().ifPresent(rows -> noteLoss(doubt(rows)));
    }
    List<Bookmark> bookmarks = new ArrayList<>();
    if (finished) {
      if (!wasFinishedBefore(log)) {
        Fingerprint own = log.start().fingerprint();
        noteFilesOutOfReach(own);
        Overlap.Kept kept = kept(own, file.last(), file.trail());
        if (!batch.rows().isEmpty()) {
          position = at(file.name(), log);
        }
        bookmarks.addAll(overlaps(file.name(), file.trail(), own, kept, _ -> true));
      }
      position = withName(finish(log), file);
      opener = opener.after(file.trail());
    } else if (!batch.rows().isEmpty() && !isAt(file.name(), log)) {
      position = at(file.name(), log);
    } else if (isLive && file.name().isEmpty()) {
      position = position.toBuilder().setWithoutRows(log.start().fingerprint()).build();
    }
    List<Row> rows = withoutCopies(batch, file);
    if (!position.equals(before)) {
      bookmarks.add(positions.bookmark(position));
    }
    if (!batch.rows().isEmpty() || (finished && file.hasMoved())) {
      bookmarks.add(file.moveBookmark(logs));
    }
    if (!bookmarks.isEmpty()) {
      status.stored(positions.commit(rows, bookmarks));
      status.storedAlready(batch.rows().size() - rows.size());
    }
    if (finished || goesOn) {
      close();
    }
    return finished || goesOn || !batch.atEnd();
  }

  /**
   * If a file that has been read to its end is not among the rotations, and the peer was held up,
   * the files that came after it may be out of reach too.
   */
  private void noteFilesOutOfReach(Fingerprint own) throws IOException {
    List<Rotated> rotated = rotations.list();
    if (!startingWith(own, rotated).isEmpty()) {
      return;
    }
    List<Rotated> strays = startingWith(own, rotations.strays());
    if (strays.stream().anyMatch(rotations::hasSuccessors)) {
      noteLoss(STRAYED);
    } else if (strays.isEmpty() && hasUnreadRotation(rotated, own)) {
      noteLoss("files were rotated and deleted faster than they were read, so some may be missing");
    }
  }

  private boolean isNamed(Rotated file) {
    return position.getNamedList().stream()
        .anyMatch(named -> file.start().matches(named.getFile()));
  }

  /** Leaves a file that was being read from its start for the place where its log has got to. */
  private boolean switchTo(FollowedFile file, KnownLog known) throws IOException {
    OpenLog log = file.log();
    Fingerprint start = log.start().fingerprint();
    if (known.progress().getUnfinished() && !log.path().equals(live)) {
      noteLoss("an import of " + log.path() + " was cut short, and must be run again");
      commit(finish(log));
      close();
      return true;
    }
    Optional<Path> other = logs.otherSourceOf(known.progress());
    if (other.isPresent()) {
      noteLoss(
          "another source, %s, has the same lines, so the two files count as one"
              .formatted(other.get()));
      commit(position);
    }
    FollowedFile resumed = FollowedFile.atItsPlace(opener, log.path(), start, known);
    resumed = resumed != null ? resumed : FollowedFile.atItsSeam(opener, log.path(), start, known);
    if (resumed == null) {
      noteLoss("a file began like a stored one, but its place in that could not be found");
      resumed = FollowedFile.atItsEnd(opener, log.path(), start, known);
    }
    current = resumed;
    file.close();
    if (!log.isStillAt(log.path())) {
      // The name may have passed to a file that begins alike.
      close();
    } else if (resumed.log().isStillAt(live) || !wasFinishedBefore(log)) {
      commit(at(known.name(), log));
    }
    return true;
  }

  /**
   * Returns whether the writer has moved on, which means that it has written to a later file and
   * leaves this one alone.
   */
  private boolean isLeftBehind(OpenLog log) throws IOException {
    boolean quiet = System.nanoTime() - busyAtNanos >= quietTime.toNanos();
    long idleMillis = System.currentTimeMillis() - log.modifiedMillis();
    boolean old = !log.path().equals(live) && idleMillis > quietTime.toMillis();
    return (quiet || old)
        && ((Files.exists(live) && Files.size(live) > 0) || hasLaterRotation(log));
  }

  /** Files that begin alike, as after a hole of zeros, are told apart by their times. */
  private boolean hasLaterRotation(OpenLog log) throws IOException {
    Fingerprint own = log.start().fingerprint();
    List<Rotated> rotated = rotations.list();
    for (Rotated twin : startingWith(own, rotated)) {
      if (twin.modifiedMillis() > log.modifiedMillis()
          && isUnread(twin)
          && !log.isStillAt(twin.path())) {
        return true;
      }
    }
    return hasUnreadRotation(rotated, own);
  }

  private boolean hasUnreadRotation(List<Rotated> rotated, Fingerprint apartFrom) {
    return rotated.stream()
        .anyMatch(file -> !file.start().matches(apartFrom) && isUnread(file) && !isNamed(file));
  }

  private boolean isAt(String name, OpenLog log) {
    return position.getLog().equals(name) && log.start().matches(position.getFile());
  }

  private Position at(String name, OpenLog log) {
    return withoutFile().setFile(log.start().fingerprint()).setLog(name).build();
  }

  private Position.Builder withoutFile() {
    return position.toBuilder().clearFile().clearLog().clearOffset().clearWithoutRows();
  }

  private boolean wasFinishedBefore(OpenLog log) {
    Fingerprint start = log.start().fingerprint();
    return !position.hasFile()
        && position.getFinishedList().stream().anyMatch(file -> file.getFile().equals(start));
  }

  /**
   * Lists the file as finished, with its time, so that it is looked at again if it changes. Files
   * that are no longer there are dropped from the list: their logs' progress still speaks for them.
   */
  private Position finish(OpenLog log) throws IOException {
    List<Rotated> rotated = rotations.list();
    Set<Fingerprint> present =
        rotated.stream().map(file -> file.start().fingerprint()).collect(Collectors.toSet());
    Position.Builder next = withoutFile().clearFinished();
    position.getFinishedList().stream()
        .filter(file -> present.contains(file.getFile()))
        .forEach(next::addFinished);
    for (Rotated file : rotated) {
      if (log.isStillAt(file.path()) && log.hasBeenReadWhole()) {
        next.addFinished(finished(file));
      }
    }
    return next.build();
  }

  private static Position withName(Position position, FollowedFile file) {
    NamedFile named =
        NamedFile.newBuilder()
            .setFile(file.log().start().fingerprint())
            .setLog(file.name())
            .build();
    if (file.name().isEmpty() || position.getNamedList().contains(named)) {
      return position;
    }
    int count = position.getNamedCount();
    return position.toBuilder()
        .clearNamed()
        .addAllNamed(position.getNamedList().subList(count == FILES_NAMED ? 1 : 0, count))
        .addNamed(named)
        .build();
  }

  private static FinishedFile finished(Rotated file) {
    return FinishedFile.newBuilder()
        .setFile(file.start().fingerprint())
        .setModifiedMillis(file.modifiedMillis())
        .build();
  }

  private void commit(Position next) throws IOException {
    position = next;
    positions.commit(List.of(), List.of(positions.bookmark(next)));
  }

  private void noteLoss(String loss) {
    position = position.toBuilder().setLoss(loss).setLossMillis(System.currentTimeMillis()).build();
  }

  private static String doubt(long rows) {
    return "a file was cut or repeats lines, and %d rows that may have been stored were left out"
        .formatted(rows);
  }

  /** Says why lines may be missing, if they may. */
  private @Nullable String missing() {
    if (current != null && current.rowsInDoubt() > 0) {
      return doubt(current.rowsInDoubt());
    }
    long sinceLoss = System.currentTimeMillis() - position.getLossMillis();
    if (!position.getLoss().isEmpty() && sinceLoss < LOSS_IS_REPORTED_FOR.toMillis()) {
      return position.getLoss();
    }
    return rotations
        .unreadable(position.getHorizonMillis())
        .map(file -> file + " cannot be read")
        .orElse(null);
  }

  private IOException noFile() {
    return new IOException("there is no file " + live);
  }
}
