package org.muster.ingest.sources;

import static java.util.stream.Collectors.toSet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.Offer;
import org.muster.ingest.progress.RecordIntake;
import org.muster.ingest.sources.FileChooser.Loss;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.Bookmark;
import org.muster.store.Gap;
import org.muster.store.GapCause;
import org.muster.store.Origin;
import org.muster.store.SiteStore;
import org.muster.store.StaleBookmarkException;
import org.muster.store.TimeSettings;

/**
 * Reads a log as it grows, through rotations and restarts, and stores each line once.
 *
 * <p>A {@link FileChooser} finds the file to read, and the {@link RecordIntake} says which of its
 * lines are new. The bookmarks are committed with the rows, and are the follower's only state.
 * After any failure it starts again from there, just as it does after a crash.
 */
final class FileFollower implements Closeable {
  private static final Duration LOSS_IS_REPORTED_FOR = Duration.ofDays(7);

  private final Path live;
  private final SiteStore store;
  private final SourceStatus status;
  private final Duration quietTime;
  private final Rotations rotations;
  private final Positions positions;
  private final OtherSources sources;
  private final RecordIntake intake;
  private final LogReading.Opener opener;
  private String device = "";
  private @Nullable FollowedFile current;
  private FileHistory history = new FileHistory(Position.getDefaultInstance());

  /** Null until it has been read from the store. */
  private @Nullable Position committed;

  private Set<Long> otherSources = Set.of();
  private boolean mayRepeat;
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
    sources = new OtherSources(live, format, followed, store::positions);
    positions = new Positions(live, format, rotations, store, Origin.source(status.name()));
    intake = new RecordIntake(store);
  }

  /** Names the device that writes the log, so that no other's records are taken for copies. */
  synchronized void nameDevice(String name) {
    device = name;
  }

  /** Stores one batch at most. Returns true if there may be more to read at once. */
  synchronized boolean step() throws IOException {
    try {
      if (committed == null) {
        committed = positions.committed();
        history = new FileHistory(committed);
      }
      if (current == null) {
        open();
      }
      return current != null && read(current);
    } catch (StaleBookmarkException followedTwice) {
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
    committed = null;
    if (last != null) {
      last.close();
    }
  }

  private void open() throws IOException {
    Set<Loss> losses = EnumSet.noneOf(Loss.class);
    FileChooser chooser = new FileChooser(live, rotations, history, opener, store, losses::add);
    current = chooser.afterTheLatest().next().orElse(null);
    if (current != null) {
      current.log().check();
      otherSources = sources.apartFrom(current.log());
    }
    for (Loss loss : losses) {
      commitLoss(loss, chooser.latest());
    }
    commitHistory();
    mayRepeat = true;
    busyAtNanos = System.nanoTime();
  }

  private boolean read(FollowedFile file) throws IOException {
    OpenLog log = file.log();
    boolean isLive = log.isStillAt(live);
    if (log.wasRewritten() || (!isLive && log.path().equals(live) && goesOnInLive(file))) {
      close();
      return true;
    }
    boolean ending = !isLive && isLeftBehind(log);
    long offset = log.offset();
    FollowedFile.Batch batch = file.read(ending, status);
    if (log.wasRewritten() || (isLive && log.isShorterThanRead())) {
      close();
      return true;
    }
    if (log.offset() != offset || isLive) {
      busyAtNanos = System.nanoTime();
    }
    boolean goesOn = batch.atEnd() && log.hasNewMembers();
    boolean finished = ending && batch.atEnd() && !goesOn;
    if (!batch.records().isEmpty()) {
      store(file, batch.records(), finished);
    } else if (isLive && !file.progress().hasLast() && !history.position().hasFile()) {
      history.watch(log.start().fingerprint());
    }
    if (finished) {
      finish(file);
    }
    commitHistory();
    if (finished || goesOn) {
      close();
    }
    return finished || goesOn || !batch.atEnd();
  }

  private void store(FollowedFile file, List<FileRecord> records, boolean finished)
      throws IOException {
    String name = file.known().name();
    history.enter(name, file.log());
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
            mayRepeat,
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
                records,
                finished),
            bookmarks);
    committed = history.position();
    mayRepeat = outcome.getEndsInARepeat();
    status.stored(outcome);
  }

  /**
   * Leaves a file that has been read to its end. If it is not among the rotations, and the peer was
   * held up, the files that came after it may be out of reach too.
   */
  private void finish(FollowedFile file) throws IOException {
    OpenLog log = file.log();
    Optional<FileStart> next = FileStart.ifThere(live);
    Fingerprint own = log.start().fingerprint();
    List<Rotated> rotated = rotations.list();
    List<Rotated> copies = Rotations.startingWith(own, rotated);
    if (copies.isEmpty()) {
      copies = Rotations.startingWith(own, rotations.strays());
      if (copies.stream().anyMatch(rotations::hasSuccessors)) {
        commitLoss(Loss.STRAYED, file.progress());
      } else if (copies.isEmpty() && history.hasUnreadRotation(rotated, own)) {
        commitLoss(Loss.OVERTAKEN, file.progress());
      }
    }
    history.leave(!copies.isEmpty());
    // The peer may stop before it has stored a line of the live file, which must then be looked
    // for.
    next.ifPresent(start -> history.watch(start.fingerprint()));
    for (Rotated each : rotated) {
      if (log.isStillAt(each.path()) && log.hasBeenReadWhole()) {
        history.finish(each, rotated);
      }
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
      positions.commit(positions.bookmark(history.position()), List.of());
      committed = history.position();
    }
  }

  /**
   * Reports a loss to the operator, and as a gap to the questions about the time since a record.
   */
  private void commitLoss(Loss loss, FileProgress before) throws IOException {
    history.noteLoss(loss.text);
    long now = opener.options().clock().millis();
    Gap gap =
        new Gap(
            null,
            before.hasLast() ? Math.min(before.getNewestMillis(), now) : now,
            now,
            GapCause.MISSED_FILE,
            null);
    positions.commit(positions.bookmark(history.position()), List.of(gap));
    committed = history.position();
    if (loss == Loss.GONE && before.hasLast()) {
      status.malformed(
          live.toString(),
          new MalformedException(DropReason.TRUNCATED, "the file is gone, with any later lines"));
    }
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
