package org.muster.ingest.sources;

import static java.util.stream.Collectors.toSet;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.Flushable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.Offer;
import org.muster.ingest.progress.RecordDraft;
import org.muster.ingest.progress.RecordIntake;
import org.muster.ingest.sources.Arrivals.Unseen;
import org.muster.ingest.sources.FileChooser.Loss;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.Origin;
import org.muster.store.batches.TimeSettings;
import org.muster.store.errors.StaleBookmarkException;

/**
 * Reads a log as it grows, through rotations and restarts, and stores each line once.
 *
 * <p>A {@link FileChooser} finds the file to read, and the {@link RecordIntake} says which of its
 * lines are new. The bookmarks are committed with the rows, and are the follower's only state.
 * After any failure it starts again from there, just as it does after a crash.
 */
final class FileFollower implements Closeable {
  private static final Duration LOSS_IS_REPORTED_FOR = Duration.ofDays(7);

  /** Writers that buffer pause in the middle of lines, so a last line waits so many quiet times. */
  private static final int QUIET_TIMES_OF_A_LAST_LINE = 5;

  /** Within so many, no file is made, written and taken away. */
  private static final int QUIET_TIMES_OF_A_MOMENT = 5;

  /** After so many, it looks again for other logs that begin as the live file does. */
  private static final int QUIET_TIMES_OF_TWINS = 5;

  private final Path live;
  private final String writer;
  private final SiteStore store;
  private final SourceStatus status;
  private final Duration quietTime;
  private final Rotations rotations;
  private final LongSupplier nanos;
  private final LeftFiles left;
  private final WritableFiles writable;
  private final RotationPause pause = new RotationPause();
  private final Positions positions;
  private OtherSources sources;
  private final RecordIntake intake;
  private FollowedMapping mapping;
  private Exporters senders;
  private LogReading.Opener opener;
  private Flushable memory = () -> {};
  private String device = "";
  private @Nullable FollowedFile current;
  private FileHistory history = new FileHistory(Position.getDefaultInstance());

  /** Where the open file was last found, once it had left its path. */
  private Path movedTo = Path.of("");

  /** Null until it has been read from the store. */
  private @Nullable Position committed;

  private Set<Long> otherSources = Set.of();
  private int othersHash;
  private boolean isOfPattern;
  private boolean mayBeGone;
  private boolean hasSoughtPassedOver;

  /** That of a last line without its newline, which cannot be stored as it is. */
  private volatile List<Gap> gapOfLastLine = List.of();

  private volatile List<Gap> gapOfFillings = List.of();

  /** That of the lines which may be going into a file that is out of reach. */
  private volatile List<Gap> gapOutOfReach = List.of();

  /** Null until the first look at the live file. */
  private @Nullable Long watchedAtNanos;

  private boolean wasAway;
  private boolean emptyWentUnwatched;
  private boolean strayWaits;
  private boolean rotationsAreDue = true;
  private long rotationsSeenNanos;
  private long twinsSoughtNanos;
  private long stampOfStray;
  private boolean mayRepeat;
  private long busyAtNanos;
  private long newestStoredMillis;

  /** The files that have had the log's name between two looks, and are yet to be sought. */
  private Unseen unseen = Unseen.NONE;

  /**
   * @param followed the files of all the site's sources
   * @param quietTime a renamed file is read on until it has not grown for this long, since its
   *     writer learns of a rotation only afterwards
   */
  FileFollower(
      Path live,
      SourceIndex followed,
      LogFormat format,
      LineOptions options,
      SiteStore store,
      SourceStatus status,
      Duration quietTime) {
    nanos = followed.nanos;
    left = new LeftFiles(nanos, followed.leftFiles, followed.writersOf);
    writable = new WritableFiles(live, left, followed);
    senders = status.exporters();
    this.live = live;
    writer = Rotations.undatedNameOf(live);
    this.store = store;
    this.status = status;
    this.quietTime = quietTime;
    opener =
        new LogReading.Opener(
            format, String.valueOf(live.getFileName()), options, new SenderMemory());
    rotations = new Rotations(live, followed);
    sources = new OtherSources(live, format, followed, _ -> false, store::positions);
    positions = new Positions(live, format, rotations, store, Origin.source(status.name()));
    intake = new RecordIntake(store);
    mapping = new FollowedMapping(status, options);
  }

  /** Has the records judged with those of the source's other files. */
  synchronized void share(FollowedMapping ofSource) {
    mapping = ofSource;
  }

  /** Has the log's writer watched among the senders of its source. */
  synchronized void reportTo(Exporters ofSource) {
    senders = ofSource;
  }

  /** Has the parsers share the source's memory, which is saved before a bookmark passes a line. */
  synchronized void remember(SenderMemory ofSource, Flushable saving) {
    opener = new LogReading.Opener(opener.format(), opener.name(), opener.options(), ofSource);
    memory = saving;
  }

  /** Names the device that writes the log, so that no other's records are taken for copies. */
  synchronized void nameDevice(String name) {
    device = name;
  }

  /** Makes this one of the logs of a pattern, which has been followed since that time. */
  synchronized void joinPattern(Predicate<Path> fits, long sinceMillis, Arrivals arrivals) {
    isOfPattern = true;
    writable.joinPattern(arrivals);
    sources = new OtherSources(live, opener.format(), sources.followed(), fits, store::positions);
    positions.awaitedByPatternSince(sinceMillis);
    rotations.leaveToPattern(fits);
  }

  /** Says whether the file was read to its end just before it went, so that its loss is none. */
  synchronized void mayBeGone(boolean wasFinished) {
    mayBeGone = wasFinished;
  }

  /** Says that a pattern's listings have watched the live file, if it was empty, until then. */
  synchronized void noteWatchedAt(long thenNanos) {
    wasAway = true;
    watchedAtNanos = thenNanos;
  }

  /** Returns the time of the last look, unless the live file was empty and then went unwatched. */
  synchronized OptionalLong emptyFileWatchedAtNanos() {
    return watchedAtNanos == null || emptyWentUnwatched
        ? OptionalLong.empty()
        : OptionalLong.of(watchedAtNanos);
  }

  /** For a pattern's log, whose folder is listed for it. */
  synchronized void noteListing(boolean rotationsHaveChanged) throws IOException {
    long stamp =
        history
            .stray()
            .map(
                file ->
                    file.toFile().lastModified() + file.resolveSibling(".").toFile().lastModified())
            .orElse(0L);
    rotationsAreDue |= rotationsHaveChanged || stamp != stampOfStray;
    stampOfStray = stamp;
    noteLook();
  }

  /** Returns whether the files that it has left are yet to be looked at, or to be found. */
  synchronized boolean mayHaveLateLines() {
    return rotationsAreDue || !gapOutOfReach.isEmpty() || unseen.files() > 0;
  }

  synchronized boolean hasOpenFile() {
    return current != null;
  }

  /** Returns whether it has any file open to which a writer may yet add. */
  synchronized boolean keepsAFile() {
    return current != null || !left.isEmpty();
  }

  /** Returns whether a writer may yet add to a file that only this follower can read. */
  synchronized boolean keepsDeletedFile() {
    return left.includeDeleted() || (current != null && LeftFiles.isDeleted(movedTo));
  }

  /** Returns whether an earlier file than the live one may have a writer. */
  synchronized boolean awaitsAWriter() {
    return writable.includeEarlier();
  }

  /**
   * Returns whether it has a deleted file that a later follower could not do without. That is not
   * so once the file has been read, has no writer, and has an archive that is as new as itself.
   *
   * @param isRead the last step reached the end of all files
   */
  synchronized boolean needsDeletedFile(boolean isRead) throws IOException {
    FollowedFile file = current;
    if (!keepsDeletedFile() || !isRead || awaitsAWriter()) {
      return keepsDeletedFile();
    }
    return file != null
        && LeftFiles.isDeleted(movedTo)
        && Rotations.startingWith(file.log().start().fingerprint(), rotations.list()).stream()
            // Some compressors keep only whole seconds.
            .noneMatch(
                copy -> copy.modifiedMillis() / 1_000 >= movedTo.toFile().lastModified() / 1_000);
  }

  /** Returns the files that must stay open while the log has no follower. */
  synchronized List<Path> writableFiles() throws IOException {
    return writable.paths();
  }

  /** See {@link WritableFiles#takeOver}. */
  synchronized void takeOver(List<FileHandle> files) throws IOException {
    writable.takeOver(files);
  }

  /** Returns whether it reads an earlier file than the live one. */
  synchronized boolean isBehind() throws IOException {
    return current != null && !current.log().isStillAt(live);
  }

  /** Returns whether later lines wait until an earlier file has been quiet for long enough. */
  synchronized boolean hasLinesWaiting() throws IOException {
    return current != null && isBehind() && hasLaterLines(current.log());
  }

  /** Returns whether the file ends in lines that other options might make readable. */
  synchronized boolean endsMalformed() {
    return history.position().hasMalformedFile()
        || !gapOfLastLine.isEmpty()
        || !gapOfFillings.isEmpty();
  }

  /** The time of the record that any unread lines follow; 0 if none is known. */
  synchronized long newestStoredMillis() {
    return newestStoredMillis;
  }

  /** Returns at once. */
  List<Gap> unstoredGaps() {
    return Stream.of(gapOfLastLine, gapOfFillings, gapOutOfReach).flatMap(List::stream).toList();
  }

  /**
   * Stores the last line of a quiet file though it lacks its newline, as an import does. Its rows
   * are replaced if it grows. Call it once {@link #step} has reached the end.
   *
   * @return false if there is such a line, and it must wait
   */
  synchronized boolean takeLastLine() throws IOException {
    FollowedFile file = current;
    String rest = file == null ? null : file.log().restSoFar();
    if (file == null || rest == null) {
      gapOfLastLine = List.of();
      return true;
    }
    if (!file.isNewLastLine(rest)) {
      return true;
    }
    if (!hasRested(file.log())) {
      gapOfLastLine = List.of();
      return false;
    }
    RecordDraft draft = file.peekAt(rest);
    FileRecord record = draft.end(true);
    gapOfLastLine = draft.takeGaps(file.log().writtenMillis());
    if (record != null && !file.wasStoredCut(record)) {
      try {
        file.noteCut(record);
        store(file, List.of(record), List.of(), false);
      } catch (StaleBookmarkException followedTwice) {
        startOver();
        return false;
      } catch (IOException | RuntimeException e) {
        startOver();
        throw e;
      }
    }
    return true;
  }

  /**
   * Returns the files that are named like rotations, and have been written to since a time, though
   * this log has not been rotated into them. Call it once {@link #step} has reached the end.
   */
  synchronized List<Path> logsAmongRotations(long sinceMillis) throws IOException {
    OpenLog open = current == null ? null : current.log();
    boolean isBehind = isBehind();
    List<Path> logs = new ArrayList<>();
    List<Rotated> rotated = rotations.list();
    for (Rotated file : rotated) {
      // The live file would wait for ever behind one that is never left alone.
      boolean isDue =
          !isBehind
              || (open != null
                  && open.path().equals(file.path())
                  && file.modifiedMillis() > open.modifiedMillis()
                  && hasLiveLines());
      if (isDue
          && file.modifiedMillis() > sinceMillis
          && !file.start().bytes().isEmpty()
          && !history.isFinished(file)
          && !rotations.isCopyOfLive(file)
          && !rotations.isSuperseded(file, rotated)) {
        try (OpenLog other = new OpenLog(file.path(), 0)) {
          if (!other.isCompressed()) {
            logs.add(file.path());
          }
        }
      }
    }
    return isBehind == isBehind() ? logs : List.of();
  }

  /** Stores one batch at most. Returns true if there may be more to read at once. */
  synchronized boolean step() throws IOException {
    try {
      if (committed == null) {
        committed = positions.committed();
        history = new FileHistory(committed);
      }
      noteLook();
      seekUnseenFiles();
      watchWriters();
      if (current == null) {
        try {
          open();
        } catch (FileNotFoundException noLiveFile) {
          if (Files.notExists(live)) {
            showWhatIsOutOfReach();
          }
          if (keepsDeletedFile() && readLateLines()) {
            return true;
          }
          throw noLiveFile;
        }
      }
      if (canEndGapOfLostWriter()) {
        history.forgetLostWriter();
        commitWith(List.of(unwatchedUntilNow()));
      }
      showWhatIsOutOfReach();
      FollowedFile file = current;
      if (file == null
          ? !history.position().hasFile() && Files.exists(live)
          : file.log().isStillAt(live)) {
        wasAway = false;
      }
      return (file != null && read(file)) || readLateLines();
    } catch (StaleBookmarkException followedTwice) {
      startOver();
      return true;
    } catch (BrokenArchiveException broken) {
      startOver();
      if (!rotations.setAside(broken)) {
        throw broken;
      }
      return true;
    } catch (IOException | RuntimeException e) {
      startOver();
      throw e;
    } finally {
      status.missing(missing(), LOSS_IS_REPORTED_FOR);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (left;
        writable) {
      startOver();
    }
  }

  /** Closes the file that is being read. The next step continues from the committed position. */
  private void startOver() throws IOException {
    FollowedFile last = current;
    current = null;
    committed = null;
    gapOfFillings = List.of();
    movedTo = Path.of("");
    if (last != null) {
      last.close();
    }
  }

  private void noteLook() throws IOException {
    long empty = history.position().getEmpty().getInode();
    boolean isInPlace = OpenLog.hasInode(live, empty);
    if (isInPlace) {
      left.keep(empty, live, false);
    } else if (current == null && Files.exists(live) && !hasLiveLines()) {
      left.keep(OpenLog.inodeOf(live), live, false);
    }
    long now = nanos.getAsLong();
    boolean hasMissedLooks =
        watchedAtNanos == null
            || now - watchedAtNanos >= quietTime.toNanos() * QUIET_TIMES_OF_A_MOMENT;
    unseen =
        unseen.and(writable.openLive(current == null ? 0 : current.log().inode(), hasMissedLooks));
    rotationsAreDue |= left.haveChanged();
    left.closeRested(!rotationsAreDue, history.position().getWithWritersList());
    wasAway |= hasMissedLooks;
    emptyWentUnwatched =
        (emptyWentUnwatched || hasMissedLooks) && empty != 0 && !(isInPlace && !hasLiveLines());
    watchedAtNanos = now;
  }

  /**
   * A deleted file cannot be opened again. So the position names the files that may get lines, and
   * if one of them is lost, a gap lasts until the live file has lines.
   */
  private void watchWriters() throws IOException {
    FollowedFile file = current;
    long beingRead = file == null ? 0 : file.log().inode();
    Position before = history.position();
    boolean isLost = isWriterOnlyAssumed() && Files.exists(live);
    for (long inode : before.getWithWritersList()) {
      isLost |= inode != beingRead && !writable.reopen(inode, chooser(_ -> {}));
    }
    if (isLost || left.haveExcess()) {
      history.noteLostWriter(false);
    }
    long lastLive = before.getLastSeenLive();
    if (lastLive != 0 && lastLive != beingRead && !writable.reopen(lastLive, chooser(_ -> {}))) {
      noteUnseenDeletion();
    }
    Optional<Path> behind =
        file == null || file.log().isCompressed() || !isBehind()
            ? Optional.empty()
            : Optional.of(locate(file.log()));
    writable.note(history, behind, hasEnded());
    // A writer may have added its last lines since the sizes were noted.
    rotationsAreDue |= left.haveChanged();
    commitHistory();
    left.closeExcess();
  }

  private void seekUnseenFiles() throws IOException {
    FollowedFile file = current;
    if (unseen.files() > 0
        && !(file != null && goesOnInLive(file))
        && unseen.files()
            > chooser(_ -> {})
                .countMadeSince(unseen.sinceMillis(), file == null ? null : file.log())) {
      long newest = chooser(_ -> {}).latest().getNewestMillis();
      commitWith(List.of(newest == 0 ? unseen.lines(store) : unwatchedUntilNow()));
    }
    unseen = Unseen.NONE;
  }

  /** A file was deleted while it was not open, and nothing shows whether it had a writer. */
  private void noteUnseenDeletion() {
    history.noteLostWriter(hasEnded() && (!hasLostAWriter() || isWriterOnlyAssumed()));
  }

  /**
   * Returns whether the gap of a lost writer can end now. A pattern's names often go for good, so
   * such a one's gap does not stay open for a writer that was never seen.
   */
  private boolean canEndGapOfLostWriter() throws IOException {
    return hasLostAWriter()
        && (hasLiveLines() || (hasEnded() && (isWriterOnlyAssumed() || hasLongBeenSilent())));
  }

  private boolean isWriterOnlyAssumed() {
    return history.position().getWriterIsAssumed();
  }

  private boolean hasLongBeenSilent() throws IOException {
    return opener.options().clock().millis() - lastSeenMillis() > LOSS_IS_REPORTED_FOR.toMillis();
  }

  private boolean hasLostAWriter() {
    return history.position().getHasLostAWriter();
  }

  /** The file that was being read may yet come back, so its gap is shown before it is stored. */
  private void showWhatIsOutOfReach() throws IOException {
    gapOutOfReach =
        (current == null && history.position().hasFile()) || hasLostAWriter()
            ? List.of(unwatchedUntilNow())
            : List.of();
  }

  private Gap unwatchedUntilNow() throws IOException {
    return unwatched(lastSeenMillis(), opener.options().clock().millis());
  }

  /** Any lines that the site lacks were written after this time. */
  private long lastSeenMillis() throws IOException {
    long newest = chooser(_ -> {}).latest().getNewestMillis();
    if (newest != 0) {
      return newest;
    }
    long seen =
        Math.max(history.position().getEmpty().getSinceMillis(), history.lastRotationMillis());
    FollowedFile first = current;
    if (seen != 0 || first == null || !first.log().isCompressed()) {
      return seen;
    }
    OpenLog archive = first.log();
    return opener
        .firstRecord(archive.path(), archive.start().fingerprint())
        .map(record -> Math.min(record.timeMillis(), archive.modifiedMillis()))
        .orElse(archive.modifiedMillis());
  }

  private static Gap unwatched(long fromMillis, long toMillis) {
    return new Gap(null, fromMillis, toMillis, GapCause.UNWATCHED, null)
        .reachingBack(Gap.LONGEST_LAG.toMillis());
  }

  private FileChooser chooser(Consumer<Loss> losses) {
    return new FileChooser(
        live,
        rotations,
        left,
        history,
        opener,
        store,
        sources,
        isOfPattern,
        wasAway,
        emptyWentUnwatched,
        losses);
  }

  private void open() throws IOException {
    Set<Loss> losses = EnumSet.noneOf(Loss.class);
    FileChooser chooser = chooser(losses::add);
    newestStoredMillis = chooser.latest().getNewestMillis();
    EmptyFile empty = history.position().getEmpty();
    current = chooser.afterTheLatest().next().orElse(null);
    if (current != null) {
      current.log().check();
      commitTruncation(current.log());
      if (chooser.isOfAnUnseenFile(current)) {
        noteUnseenDeletion();
      }
    }
    othersHash = 0;
    hasSoughtPassedOver = false;
    commitLosses(losses, chooser, empty);
    commitDamage(chooser);
    commitHistory();
    mayRepeat = true;
    busyAtNanos = nanos.getAsLong();
  }

  /**
   * If the log goes on in another file though its own is still in place, that was copied and then
   * truncated. Nothing shows whether lines were written in between.
   */
  private void commitTruncation(OpenLog copy) throws IOException {
    if (!copy.isStillAt(live) && OpenLog.hasInode(live, history.liveInode())) {
      // An archive may have been made long after the copy.
      long copied = copy.isCompressed() ? lastSeenMillis() : copy.modifiedMillis();
      positions.commit(null, List.of(unwatched(copied, live.toFile().lastModified() + 1_000)));
    }
  }

  private boolean read(FollowedFile file) throws IOException {
    OpenLog log = file.log();
    long now = System.currentTimeMillis();
    boolean isLive = log.isStillAt(live);
    if (log.wasRewritten() || (!isLive && log.path().equals(live) && goesOnInLive(file))) {
      startOver();
      return true;
    }
    if (isOfPattern && !isLive && !hasSoughtPassedOver && Files.notExists(live)) {
      hasSoughtPassedOver = true;
      if (new PassedOverLogs(rotations, sources, opener, store)
          .existAfter(log, history.position().getLossMillis())) {
        commitLoss(Loss.STRAYED, file.progress());
      }
    }
    if (isLive) {
      history.noteLive(log.inode());
      if (nanos.getAsLong() - twinsSoughtNanos >= quietTime.toNanos() * QUIET_TIMES_OF_TWINS
          && history.position().hasFile()) {
        seekTwins(log);
      }
    } else {
      locate(log);
    }
    strayWaits = !isLive && watchFromBehind();
    boolean ending = !isLive && isLeftBehind(log);
    long offset = log.offset();
    FollowedFile.Batch batch = file.read(ending, history, status, writer);
    gapOfFillings = file.waitingFillings();
    if (log.wasRewritten() || (isLive && log.isShorterThanRead())) {
      startOver();
      return true;
    }
    if (log.offset() != offset || isLive) {
      busyAtNanos = nanos.getAsLong();
    }
    if (log.offset() != offset) {
      pause.noteGrowth();
    } else if (isLive && log.restSoFar() == null) {
      pause.noteRest(now);
    }
    boolean goesOn = batch.atEnd() && log.hasNewMembers();
    boolean finished = ending && batch.atEnd() && !goesOn;
    store(file, batch.records(), batch.openFlows(), finished);
    if (batch.records().isEmpty()
        && isLive
        && !file.progress().hasLast()
        && !history.position().hasFile()) {
      history.recognize(log);
      history.watch(log.start().fingerprint());
    }
    noteSignOfLife(log, batch);
    List<Gap> gaps = file.takeGaps(history);
    if (!gaps.isEmpty()) {
      history.noteMalformed(log);
      commitWith(gaps);
    }
    if (finished) {
      finish(file);
    }
    commitHistory();
    if (finished || goesOn) {
      startOver();
    }
    return finished || goesOn || !batch.atEnd();
  }

  /** A pattern's own folder may have thousands of logs, each of which would look at all. */
  private void seekTwins(OpenLog log) throws IOException {
    twinsSoughtNanos = nanos.getAsLong();
    history.noteTwins(rotations.twinsOf(log.start(), !isOfPattern));
  }

  /** Returns the open file's present path, and notes it if a restart would not look there. */
  private Path locate(OpenLog log) throws IOException {
    if (log.isStillAt(log.path())) {
      return log.path();
    }
    Path last = movedTo;
    movedTo = LeftFiles.find(log.inode(), last, writable.placeOfRead()).orElse(log.path());
    Fingerprint own = log.start().fingerprint();
    if (!movedTo.equals(last)
        && !LeftFiles.isDeleted(movedTo)
        && rotations.straysStartingWith(own).isEmpty()) {
      history.noteStray(movedTo);
    }
    return movedTo;
  }

  private boolean watchFromBehind() throws IOException {
    Set<Loss> losses = EnumSet.noneOf(Loss.class);
    FileChooser chooser = chooser(losses::add);
    EmptyFile empty = history.position().getEmpty();
    boolean hasStrayed = chooser.watchFromBehind();
    commitLosses(losses, chooser, empty);
    return hasStrayed;
  }

  /**
   * Stores a batch of what has been added to a file that was left. The open file keeps its place,
   * so neither waits for the other's writer to rest.
   */
  private boolean readLateLines() throws IOException {
    rotationsAreDue |=
        !isOfPattern && nanos.getAsLong() - rotationsSeenNanos >= quietTime.toNanos();
    if (!rotationsAreDue) {
      return false;
    }
    rotationsSeenNanos = nanos.getAsLong();
    FileChooser chooser = chooser(_ -> {});
    Rotated grown = chooser.grownBeside(current == null ? null : current.log()).orElse(null);
    if (grown == null) {
      rotationsAreDue = false;
      return false;
    }
    try (FollowedFile file = chooser.afterTheLatest().open(grown.path(), grown.start())) {
      OpenLog log = file.log();
      log.check();
      boolean ending = hasRested(log);
      FollowedFile.Batch batch = file.read(ending, history, status, writer);
      // Only a record moves the bookmark, from which the next step goes on.
      while (batch.records().isEmpty() && !batch.atEnd()) {
        store(file, List.of(), batch.openFlows(), false);
        batch = file.read(ending, history, status, writer);
      }
      if (log.wasRewritten()) {
        return true;
      }
      boolean finished = batch.atEnd() && (ending || log.restSoFar() == null);
      store(file, batch.records(), batch.openFlows(), finished);
      if (!batch.records().isEmpty()) {
        noteSignOfLife(log, batch);
      }
      if (finished) {
        keep(log, rotations.list());
        history.finish(grown, chooser.withLeft(rotations.list()));
        commitWith(file.takeGaps(history));
      }
      return !batch.atEnd();
    }
  }

  /** Only lines that have just been written show how often their writer usually writes. */
  private void noteSignOfLife(OpenLog log, FollowedFile.Batch batch) throws IOException {
    if (!batch.delivery().parts().isEmpty()) {
      long written = log.writtenMillis();
      long ageMillis = opener.options().clock().millis() - written;
      boolean isFresh = batch.atEnd() && ageMillis < SenderRecord.SHORTEST_SILENCE.toMillis();
      senders.note(
          batch.delivery(), isFresh ? Delivery.Way.WRITTEN : Delivery.Way.BACKLOG, written);
    }
  }

  private boolean hasRested(OpenLog log) throws IOException {
    long idleMillis = Math.abs(System.currentTimeMillis() - log.writtenMillis());
    return idleMillis >= quietTime.toMillis() * QUIET_TIMES_OF_A_LAST_LINE;
  }

  private void store(FollowedFile file, List<FileRecord> records, List<Flow> open, boolean finished)
      throws IOException {
    if (records.isEmpty()) {
      intake.take(open, Origin.source(status.name()));
      return;
    }
    memory.flush();
    if (hasLostAWriter()) {
      // Its gap begins at the newest record, which is about to change.
      positions.commit(null, List.copyOf(gapOutOfReach));
    }
    String name = file.known().name();
    int followedNow = Objects.hash(sources.followed().version(), name);
    if (followedNow != othersHash) {
      otherSources = sources.apartFrom(file.log());
      othersHash = followedNow;
    }
    boolean isLate = !file.equals(current);
    if (isLate) {
      history.enterLate(name, file.log());
    } else {
      if (!history.hasEntered(name, file.log()) && file.log().isStillAt(live)) {
        history.forgetTwins();
        seekTwins(file.log());
      }
      history.enter(name, file.log());
      history.passMalformed(file.log().start(), file.progress().getLast().getOffset());
    }
    List<Bookmark> bookmarks = new ArrayList<>();
    if (!Objects.equals(history.position(), committed)) {
      bookmarks.add(positions.bookmark(history.position()));
    }
    bookmarks.add(file.moveBookmark());
    Set<Long> kept =
        history.position().getNamedList().stream()
            .filter(named -> !named.getReplaced())
            .map(named -> FileRecord.hash(named.getLog()))
            .collect(toSet());
    Offer.Reader reader =
        new Offer.Reader(
            OtherSources.nameOf(live),
            otherSources,
            kept,
            isLate || pause.precedes(file.log(), live),
            mayRepeat || isLate,
            file.progress().getNewSinceUpgrade(),
            false);
    Admitted outcome =
        intake.take(
            new Offer(
                opener.format().kindOfLog(),
                device,
                FileRecord.hash(name),
                Origin.source(status.name()),
                reader,
                new TimeSettings(
                    opener.options().clock().getZone(),
                    opener.format().timeFields(opener.options())),
                mapping.judge(records, file.mappingMatches(), store),
                open,
                finished),
            bookmarks);
    noteCommit();
    if (!isLate) {
      newestStoredMillis = file.progress().getNewestMillis();
      mayRepeat = outcome.getEndsInARepeat();
    }
    status.stored(outcome);
    List<Gap> filled = file.takeFilledGaps(history);
    if (!filled.isEmpty()) {
      commitWith(filled);
    }
  }

  /**
   * Leaves a file that has been read to its end. If it is not among the rotations, and the peer was
   * held up, the files that came after it may be out of reach too.
   */
  private void finish(FollowedFile file) throws IOException {
    OpenLog log = file.log();
    memory.flush();
    pause.finish(locate(log));
    Optional<FileStart> next = FileStart.ifThere(live);
    Fingerprint own = log.start().fingerprint();
    List<Rotated> rotated = rotations.list();
    List<Rotated> copies = Rotations.startingWith(own, rotated);
    List<Rotated> strays =
        copies.isEmpty() ? chooser(_ -> {}).ownStrays(own, _ -> true) : List.of();
    boolean isTakenOver =
        copies.isEmpty() && strays.isEmpty() && sources.haveTakenOver(own, file.progress(), opener);
    if (!isTakenOver) {
      keep(log, rotated);
    }
    if (copies.isEmpty() && !isTakenOver) {
      copies = strays;
      if (chooser(_ -> {}).haveSuccessors(copies)) {
        commitLoss(Loss.STRAYED, file.progress());
      } else if (copies.isEmpty() && history.hasUnreadRotation(rotated, own)) {
        commitLoss(Loss.OVERTAKEN, file.progress());
      }
    }
    history.recognize(log);
    history.leave(isTakenOver || !copies.isEmpty());
    // The peer may stop before it has stored a line of the live file, which must then be looked
    // for.
    next.ifPresent(start -> history.watch(start.fingerprint()));
    List<Rotated> watched = chooser(_ -> {}).withLeft(rotated);
    for (Rotated each : watched) {
      if (log.isStillAt(each.path()) && log.hasBeenReadWhole()) {
        history.finish(each, watched);
      }
    }
  }

  /** Sees that a finished file is found again, should a writer add to it. */
  private void keep(OpenLog log, List<Rotated> rotated) throws IOException {
    Optional<Path> path =
        log.isCompressed()
            ? Optional.of(log.path())
            : left.keep(log.inode(), log.isStillAt(log.path()) ? log.path() : movedTo, true);
    if (Rotations.startingWith(log.start().fingerprint(), rotated).isEmpty()) {
      path.filter(name -> !LeftFiles.isDeleted(name)).ifPresent(history::noteStray);
    }
  }

  /** Returns whether the file that has taken the live one's place is a copy of it. */
  private boolean goesOnInLive(FollowedFile file) throws IOException {
    Fingerprint start = file.log().start().fingerprint();
    return file.progress().hasLast()
        && Files.exists(live)
        && FileStart.of(live).matches(start)
        && opener.hasLastLine(live, start, file.progress());
  }

  /**
   * Returns whether the writer has moved on, which means that it has written to a later file and
   * leaves this one alone.
   */
  private boolean isLeftBehind(OpenLog log) throws IOException {
    boolean quiet = nanos.getAsLong() - busyAtNanos >= quietTime.toNanos();
    long idleMillis = System.currentTimeMillis() - log.modifiedMillis();
    boolean old = !log.path().equals(live) && idleMillis > quietTime.toMillis();
    return (quiet || old) && (hasLaterLines(log) || hasEnded());
  }

  private boolean hasLaterLines(OpenLog log) throws IOException {
    return strayWaits || hasLiveLines() || hasLaterRotation(log);
  }

  private boolean hasLiveLines() {
    return WrittenBytes.existIn(live);
  }

  /** One of a pattern's names may never get another file. */
  private boolean hasEnded() {
    return isOfPattern && Files.notExists(live);
  }

  /** Files that begin alike, as after a hole of zeros, are told apart by their times. */
  private boolean hasLaterRotation(OpenLog log) throws IOException {
    Fingerprint own = log.start().fingerprint();
    List<Rotated> rotated = rotations.list();
    for (Rotated twin : Rotations.startingWith(own, rotated)) {
      if (twin.modifiedMillis() > log.modifiedMillis()
          && history.isUnread(twin)
          && !log.isStillAt(twin.path())) {
        return true;
      }
    }
    return history.hasUnreadRotation(rotated, own);
  }

  private void commitHistory() throws IOException {
    if (!Objects.equals(history.position(), committed)) {
      commitWith(List.of());
    }
  }

  /** If the log has had no record, the lost lines follow the time at which it was empty. */
  private void commitLosses(Set<Loss> losses, FileChooser chooser, EmptyFile empty)
      throws IOException {
    if (mayBeGone) {
      losses.remove(Loss.GONE);
    }
    FileProgress before = losses.isEmpty() ? FileProgress.getDefaultInstance() : chooser.latest();
    if (before.getNewestMillis() == 0) {
      before = before.toBuilder().setNewestMillis(empty.getSinceMillis()).build();
    }
    if (losses.remove(Loss.UNWATCHED) && losses.isEmpty()) {
      long from = Math.max(before.getNewestMillis(), empty.getSinceMillis());
      commitWith(List.of(unwatched(from, opener.options().clock().millis())));
    }
    for (Loss loss : losses) {
      commitLoss(loss, before);
    }
  }

  /**
   * Reports a loss to the operator, and as a gap to the questions about the time since a record.
   */
  private void commitLoss(Loss loss, FileProgress before) throws IOException {
    history.noteLoss(loss.text);
    if (canEndGapOfLostWriter()) {
      // This gap has the same span.
      history.forgetLostWriter();
    }
    long now = opener.options().clock().millis();
    commitWith(missedFile(before, now));
    if (loss == Loss.GONE && before.hasLast()) {
      status.malformed(
          live.toString(),
          new MalformedException(DropReason.TRUNCATED, "the file is gone, with any later lines"));
    }
  }

  /** Makes a gap of the rotated files that cannot be read. */
  private void commitDamage(FileChooser chooser) throws IOException {
    Optional<Path> damaged = rotations.unreadable(history.position().getHorizonMillis());
    if (damaged.isPresent()) {
      long written = Files.getLastModifiedTime(damaged.get()).toMillis();
      if (history.noteDamage(written)) {
        commitWith(missedFile(chooser.latest(), written));
      }
    }
  }

  private static List<Gap> missedFile(FileProgress before, long untilMillis) {
    return List.of(Arrears.linesAfter(before.getNewestMillis(), untilMillis, GapCause.MISSED_FILE));
  }

  private void commitWith(List<Gap> gaps) throws IOException {
    positions.commit(positions.bookmark(history.position()), List.copyOf(gaps));
    noteCommit();
  }

  private void noteCommit() {
    committed = history.position();
    sources.followed().noteCommit(positions.sourceName(), committed);
  }

  /** Says why lines may be missing, if they may. */
  private @Nullable String missing() {
    Position position = history.position();
    long sinceLoss = System.currentTimeMillis() - position.getLossMillis();
    if (!position.getLoss().isEmpty() && sinceLoss < LOSS_IS_REPORTED_FOR.toMillis()) {
      return position.getLoss();
    }
    return rotations
        .unreadable(position.getHorizonMillis())
        .map(file -> file + " cannot be read")
        .orElse(null);
  }
}
