package org.muster.ingest.sources;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.FormerLog;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.SiteStore;

/**
 * Chooses the file that a follower reads next, and opens it at its place. A file is a known log if
 * it begins as that did, and has its last stored line at the same offset. Any other is read from
 * its start, which does no harm, since the site knows the records that it has.
 *
 * @param isOfPattern its name may go for good, which is no trouble
 * @param wasAway the live file has gone unwatched, so that files may have come and gone
 * @param emptyWentUnwatched that was since the live file was last seen empty
 * @param losses hears why lines may have been missed
 */
record FileChooser(
    Path live,
    Rotations rotations,
    LeftFiles left,
    FileHistory history,
    Opener opener,
    SiteStore store,
    OtherSources others,
    boolean isOfPattern,
    boolean wasAway,
    boolean emptyWentUnwatched,
    Consumer<Loss> losses) {

  /** A reason why lines may be missing. */
  enum Loss {
    GONE("an earlier file was gone before its end had been seen"),
    STRAYED("it was rotated to an unknown name or folder, and later files there are not read"),
    OVERTAKEN("files were rotated and deleted faster than they were read, so some may be missing"),

    /** Nothing proves that no line was lost. That may be needless, so it raises no problem. */
    UNWATCHED("");

    final String text;

    Loss(String text) {
      this.text = text;
    }
  }

  /** A log that can be gone on with. */
  private record Resumable(KnownLog log, FileProgress progress) {}

  /** Returns a chooser whose parsers know the last record's time, for the hour that comes twice. */
  FileChooser afterTheLatest() throws IOException {
    return new FileChooser(
        live,
        rotations,
        left,
        history,
        opener.after(latest().getNewestMillis()),
        store,
        others,
        isOfPattern,
        wasAway,
        emptyWentUnwatched,
        losses);
  }

  /** Empty if there is nothing to read yet. */
  Optional<FollowedFile> next() throws IOException {
    EmptyFile ifEmpty = liveAsEmpty();
    Optional<FileStart> liveStart = FileStart.ifThere(live);
    if (history.position().hasFile()) {
      Optional<FollowedFile> found = findAgain(liveStart);
      if (found.isPresent() || history.position().hasFile()) {
        return found;
      }
    } else if (wasAway
        && !history.position().hasEmpty()
        && history.position().getWithoutRows().getLength() == 0) {
      seekFilesBetween(liveStart);
    }
    Fingerprint watched = history.position().getWithoutRows();
    if (watched.getLength() > 0
        && liveStart
            .map(now -> !now.bytes().isEmpty() && !now.matches(watched))
            .orElse(isOfPattern)) {
      List<Path> copies = copiesOf(watched, file -> beginsWithARecord(file, watched));
      if (copies.isEmpty()) {
        if (!others.haveTakenOver(watched, FileProgress.getDefaultInstance(), opener)) {
          losses.accept(Loss.GONE);
        }
        history.leave(false);
      } else if (Rotations.startingWith(watched, rotations.list()).isEmpty()) {
        return Optional.of(open(copies.getFirst(), FileStart.of(copies.getFirst())));
      }
    }
    List<Rotated> rotated = rotations.list();
    if (history.position().hasEmpty()) {
      Optional<Rotated> stray = watchEmpty();
      if (stray.isPresent()) {
        return Optional.of(open(stray.get().path(), stray.get().start()));
      }
      if (!history.position().hasEmpty()) {
        liveStart.ifPresent(start -> history.watch(start.fingerprint()));
      }
    }
    for (Rotated file : rotated) {
      boolean beginsLikeLive =
          liveStart.filter(now -> now.matches(file.start().fingerprint())).isPresent();
      if ((beginsLikeLive ? isUnreadTwin(file) : history.isUnread(file))
          && !isSuperseded(file, rotated)) {
        return Optional.of(open(file.path(), file.start()));
      }
    }
    if (isOfPattern && liveStart.isEmpty()) {
      return Optional.empty();
    }
    FileStart start = liveStart.orElseThrow(this::noFile);
    if (start.bytes().isEmpty()) {
      history.watch(ifEmpty);
      history.noteLive(ifEmpty.getInode());
      return Optional.empty();
    }
    return Optional.of(open(live, start));
  }

  /**
   * A file may be finished though none follows it yet. If later ones have come unseen, then only
   * that file, or a rotation after it, shows that none of them is missing.
   */
  private void seekFilesBetween(Optional<FileStart> liveStart) throws IOException {
    List<Rotated> rotated = rotations.list();
    Optional<FileStart> next =
        rotated.stream().filter(this::isNew).map(Rotated::start).findFirst().or(() -> liveStart);
    Optional<NamedFile> before = history.lastFile();
    if (next.isEmpty() || before.isEmpty()) {
      return;
    }
    NamedFile last = before.get();
    long since = Math.max(history.lastRotationMillis(), latest().getNewestMillis());
    boolean hasDroppedOut =
        mayHaveDroppedOut(EmptyFile.newBuilder().setSinceMillis(since).build(), rotated);
    boolean lacksProof =
        rotated.isEmpty()
            && Rotations.startingWith(last.getFile(), rotations.unfollowed(left.paths().stream()))
                .isEmpty();
    if ((hasDroppedOut || lacksProof) && ownStrays(last.getFile(), _ -> true).isEmpty()) {
      if (!others.haveTakenOver(last.getFile(), latest(), opener)) {
        losses.accept(hasDroppedOut && history.hasHadRotations() ? Loss.GONE : Loss.UNWATCHED);
        history.watch(next.get().fingerprint());
      }
    }
    if (!hasDroppedOut && !last.getReplaced()) {
      for (Rotated file : nearby()) {
        if (!rotated.contains(file)
            && file.modifiedMillis() > since
            && isNew(file)
            && isArchived(file)
            && !others.haveTakenOver(last.getFile(), latest(), opener)) {
          losses.accept(Loss.STRAYED);
        }
      }
    }
  }

  private boolean isArchived(Rotated stray) throws IOException {
    return rotations.isArchived(stray, opener.format(), store);
  }

  /** Tells whether a file has what is known of the one that is sought. */
  interface Likeness {
    boolean of(Rotated file) throws IOException;
  }

  /**
   * Returns the log's files that begin in this way, and are not among its rotations. Another log
   * may begin with the same lines, so those never suffice. Either the file's inode has had the
   * log's name, or it is alike and lies where a rotation would have put it.
   */
  List<Rotated> ownStrays(Fingerprint wanted, Likeness isAlike) throws IOException {
    List<Rotated> own = ownAmong(Rotations.startingWith(wanted, nearby()), isAlike);
    return own.isEmpty()
        ? ownAmong(Rotations.startingWith(wanted, rotations.strays()), isAlike)
        : own;
  }

  private List<Rotated> ownAmong(List<Rotated> strays, Likeness isAlike) throws IOException {
    List<Rotated> own = new ArrayList<>();
    for (Rotated stray : strays) {
      if (hasHadTheName(stray) || (liesAsARotation(stray) && isAlike.of(stray))) {
        own.add(stray);
      }
    }
    return own;
  }

  private boolean hasHadTheName(Rotated stray) throws IOException {
    return history.inodes().anyMatch(inode -> OpenLog.hasInode(stray.path(), inode))
        && LinuxFiles.hasBirthTime(stray.path().resolveSibling("."));
  }

  private boolean liesAsARotation(Rotated stray) throws IOException {
    return (!history.isOfATwin(stray) && (isArchived(stray) || rotations.isOrphanedArchive(stray)))
        || history.stray().filter(last -> Rotations.isSameFile(last, stray.path())).isPresent();
  }

  /** A header alone is the same in every log of its format. */
  private boolean beginsWithARecord(Rotated file, Fingerprint known) throws IOException {
    String beginning = file.start().bytes().substring(0, known.getLength()).toStringUtf8();
    return opener
        .firstRecord(file.path(), known)
        .filter(first -> beginning.contains(first.text()))
        .isPresent();
  }

  private boolean isNew(Rotated file) {
    return history.isUnread(file) && history.logsOf(file.start()).isEmpty();
  }

  /**
   * Keeps track of an empty live file while an earlier one is open. Returns whether it has strayed
   * with lines, which wait for their turn.
   */
  boolean watchFromBehind() throws IOException {
    EmptyFile empty = history.position().getEmpty();
    EmptyFile now = liveAsEmpty();
    return (empty.getInode() != now.getInode() || wasEmptiedAgain(empty, now))
        && watchEmpty().isPresent();
  }

  /**
   * Returns the file that was empty, if it has strayed with lines. Else the live one is watched.
   */
  private Optional<Rotated> watchEmpty() throws IOException {
    EmptyFile now = liveAsEmpty();
    boolean isEmpty = now.getInode() != 0 && !WrittenBytes.existIn(live);
    Optional<Rotated> stray =
        history.position().hasEmpty()
            ? findOnceEmpty(history.position().getEmpty(), now)
            : Optional.empty();
    if (stray.isEmpty() && isEmpty) {
      history.watch(now);
    } else if (stray.isEmpty()) {
      history.forgetEmpty();
    }
    return stray;
  }

  private boolean wasEmptiedAgain(EmptyFile empty, EmptyFile now) {
    return empty.getInode() == now.getInode()
        && empty.getSinceMillis() != now.getSinceMillis()
        && !WrittenBytes.existIn(live);
  }

  private EmptyFile liveAsEmpty() throws IOException {
    return Files.exists(live)
        ? EmptyFile.newBuilder()
            .setInode(OpenLog.inodeOf(live))
            .setSinceMillis(Files.getLastModifiedTime(live).toMillis())
            .build()
        : EmptyFile.getDefaultInstance();
  }

  /** Finds the file that was empty, if it has strayed with lines. Only its inode tells it. */
  private Optional<Rotated> findOnceEmpty(EmptyFile empty, EmptyFile now) throws IOException {
    if (now.equals(empty)) {
      return Optional.empty();
    }
    List<Rotated> rotated = rotations.list();
    boolean hasLeft = empty.getInode() != 0 && empty.getInode() != now.getInode();
    boolean isGone = hasLeft && wasAway;
    Rotated found = null;
    Set<Rotated> files = new HashSet<>(rotated);
    files.addAll(withLeft(rotations.nearby()));
    if (hasLeft && files.stream().noneMatch(it -> OpenLog.hasInode(it.path(), empty.getInode()))) {
      files.addAll(rotations.withInode(empty.getInode()));
    }
    for (Rotated file : files) {
      boolean hasLines = !file.start().bytes().isEmpty();
      if (file.modifiedMillis() < empty.getSinceMillis()) {
        continue;
      }
      boolean isIt = hasLeft && OpenLog.inodeOf(file.path()) == empty.getInode();
      if (!history.logsOf(file.start()).isEmpty()) {
        isGone &= !isIt;
      } else if (rotated.contains(file)) {
        isGone &= !isIt && !Rotations.isPacked(file);
      } else if (isIt) {
        // A deleted file shows nothing of those that may have followed it.
        isGone &= LeftFiles.isDeleted(file.path());
        found = hasLines ? file : null;
        if (LeftFiles.isDeleted(file.path())) {
          continue;
        }
        history.noteEmptyStray(file.path(), empty.getInode());
        if (wasAway && haveSuccessors(List.of(file))) {
          losses.accept(Loss.STRAYED);
        }
      } else if (isArchived(file)) {
        isGone = false;
        if (hasLines) {
          losses.accept(Loss.STRAYED);
        }
      }
    }
    boolean hasDroppedOut = wasAway && mayHaveDroppedOut(empty, rotated);
    if ((isGone && !others.haveTakenOver(empty.getInode()))
        || (hasDroppedOut && history.hasHadRotations())) {
      losses.accept(Loss.GONE);
    } else if (empty.getInode() != 0
        && ((emptyWentUnwatched && (hasDroppedOut || !provesItself(hasLeft)))
            || wasEmptiedAgain(empty, now))) {
      losses.accept(Loss.UNWATCHED);
    }
    return Optional.ofNullable(found);
  }

  /**
   * Returns whether finding the empty file's inode shows that it has all its lines. If it has
   * stayed in place, it may have been filled and truncated. Without birth times, another file may
   * have got its number.
   */
  private boolean provesItself(boolean hasLeft) throws IOException {
    return hasLeft && LinuxFiles.hasBirthTime(live.resolveSibling("."));
  }

  /**
   * Rotations are deleted from the oldest on. So if the last that the log had is gone, and no file
   * has the empty one's inode, nothing shows that the oldest new archive is of that file. An older
   * file proves nothing, since it may never be deleted. Some compressors keep only whole seconds.
   */
  private boolean mayHaveDroppedOut(EmptyFile empty, List<Rotated> rotated) {
    Predicate<Rotated> isNew =
        file ->
            file.start().bytes().isEmpty()
                ? file.modifiedMillis() > empty.getSinceMillis()
                : isNew(file);
    return rotated.stream().anyMatch(isNew)
        && rotated.stream().noneMatch(file -> OpenLog.hasInode(file.path(), empty.getInode()))
        && !isLastRotationLeft(rotated, isNew);
  }

  /**
   * A file that is not named as the new rotations are, such as a backup, is not deleted in turn.
   */
  private boolean isLastRotationLeft(List<Rotated> rotated, Predicate<Rotated> isNew) {
    List<String> series = rotated.stream().filter(isNew).map(Rotations::seriesOf).toList();
    Predicate<Rotated> isOfSeries = file -> series.contains(Rotations.seriesOf(file));
    List<Rotated> old = rotated.stream().filter(isNew.negate()).toList();
    List<Rotated> last =
        old.stream()
            .filter(file -> file.modifiedMillis() / 1_000 >= history.lastRotationMillis() / 1_000)
            .toList();
    if (last.isEmpty() || last.stream().anyMatch(isOfSeries)) {
      return !last.isEmpty();
    }
    for (Fingerprint known : history.rotationsSoFar().reversed()) {
      List<Rotated> copies =
          old.stream().filter(file -> file.start().fingerprint().equals(known)).toList();
      if (copies.isEmpty() || copies.stream().anyMatch(isOfSeries)) {
        return !copies.isEmpty();
      }
    }
    return false;
  }

  /** Adds the files that have been left, and lie elsewhere or are deleted. */
  List<Rotated> withLeft(List<Rotated> files) throws IOException {
    List<Rotated> all = new ArrayList<>(rotations.withStray(files, history.stray()));
    for (Rotated file : rotations.unfollowed(left.paths().stream())) {
      if (!all.contains(file) && !mayBeAnothers(file)) {
        all.add(file);
      }
    }
    return all;
  }

  /** A file that was left empty may have been filled, and then moved or copied to another log. */
  private boolean mayBeAnothers(Rotated file) {
    Fingerprint its = file.start().fingerprint();
    return isNew(file)
        && (others.haveTakenOver(its, FileProgress.getDefaultInstance(), opener)
            || !rotations.straysStartingWith(its).isEmpty());
  }

  /** Counts the rotations that were written since a time, and are of no file that was open then. */
  long countMadeSince(long millis, @Nullable OpenLog open) throws IOException {
    Set<FileStart> seen = new HashSet<>();
    Set<Path> kept = Set.copyOf(left.paths());
    rotations.unfollowed(kept.stream()).forEach(file -> seen.add(file.start()));
    long count = 0;
    for (Rotated file : rotations.list()) {
      // Some compressors keep only whole seconds, and a file's clock may be a little behind.
      if (file.modifiedMillis() / 1_000 >= millis / 1_000 - 1
          && !kept.contains(file.path())
          && (file.start().bytes().isEmpty()
              || (isNew(file)
                  && (open == null || !file.start().matches(open.start().fingerprint()))
                  && seen.add(file.start())))) {
        count++;
      }
    }
    return count;
  }

  /** Finds a file that has had the log's name. */
  Optional<Path> find(long inode) throws IOException {
    return Stream.of(rotations.list(), nearby(), rotations.withInode(inode))
        .flatMap(List::stream)
        .map(Rotated::path)
        .filter(file -> OpenLog.hasInode(file, inode))
        .findFirst();
  }

  /**
   * Returns whether this is the archive of a file that was made and deleted while unwatched. One
   * that goes on where another of a pattern's logs stopped is that log's to watch.
   */
  boolean isOfAnUnseenFile(FollowedFile file) throws IOException {
    OpenLog archive = file.log();
    return wasAway
        && !file.progress().hasLast()
        && archive.isCompressed()
        && !archive.isStillAt(live)
        && history.logsOf(archive.start()).isEmpty()
        && history.rotationsSoFar().stream().noneMatch(archive.start()::matches)
        && deletedFiles(archive.start().fingerprint()).isEmpty();
  }

  /** Returns the deleted files that are kept open, and begin in this way. */
  private List<Rotated> deletedFiles(Fingerprint start) throws IOException {
    return Rotations.startingWith(
        start, rotations.unfollowed(left.paths().stream().filter(LeftFiles::isDeleted)));
  }

  private List<Rotated> nearby() {
    return rotations.withStray(rotations.nearby(), history.stray());
  }

  /**
   * Finds an earlier file than the open one that has changed since it was left, as it does if one
   * of its writers has not heard of the rotation.
   */
  Optional<Rotated> grownBeside(@Nullable OpenLog open) throws IOException {
    List<Rotated> rotated = rotations.list();
    List<Rotated> changed = withLeft(rotated).stream().filter(history::isUnread).toList();
    Optional<FileStart> liveStart = FileStart.ifThere(live);
    for (Rotated file : changed) {
      Fingerprint its = file.start().fingerprint();
      boolean isEarlier =
          (!history.logsOf(file.start()).isEmpty()
                  && (rotated.contains(file) || hasHadTheName(file) || liesAsARotation(file)))
              || OpenLog.hasInode(file.path(), history.position().getEmptyStray())
              || (!rotated.contains(file) && left.paths().contains(file.path()))
              || (rotated.contains(file)
                  && rotations.isNumberedOrDated(file.path())
                  && open != null
                  && open.isStillAt(live));
      if (isEarlier
          && (open == null
              || !file.start().matches(open.start().fingerprint())
              || (open.isCompressed() && LeftFiles.isDeleted(file.path())))
          && liveStart.filter(start -> start.matches(its)).isEmpty()
          && !rotations.fitsPattern(file.path())
          && !Rotations.mayBeUnderCompression(file)
          && !isSuperseded(file, rotated)) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  /** Returns how far the file that was read last had got. */
  FileProgress latest() throws IOException {
    Position position = history.position();
    return load(position.hasFile() || position.getNamedCount() == 0
            ? position.getLog()
            : position.getNamedList().getLast().getLog())
        .progress();
  }

  /**
   * Finds the file that was being read. If it has been edited or is gone for good, the history
   * leaves it.
   */
  private Optional<FollowedFile> findAgain(Optional<FileStart> liveStart) throws IOException {
    Position position = history.position();
    Fingerprint wanted = position.getFile();
    boolean liveMatches = liveStart.filter(start -> start.matches(wanted)).isPresent();
    Resumable last = load(position.getLog());
    List<Path> candidates = new ArrayList<>();
    if (liveMatches) {
      // After a power cut, a copy may have lines that the file itself has lost.
      for (Rotated twin : Rotations.startingWith(wanted, rotations.list())) {
        if (isUnreadTwin(twin)) {
          candidates.add(twin.path());
        }
      }
      candidates.add(live);
    } else {
      candidates.addAll(
          copiesOf(
              wanted,
              file ->
                  last.progress().hasLast()
                      ? opener.hasLastLine(file.path(), wanted, last.progress())
                      : beginsWithARecord(file, wanted)));
    }
    for (Path file : candidates) {
      Optional<FollowedFile> found =
          position.getLog().isEmpty()
              ? atOffsetOfFormat2(file, position)
              : resume(file, wanted, last);
      if (found.isPresent()) {
        return found;
      }
    }
    if (candidates.isEmpty() && others.haveTakenOver(wanted, last.progress(), opener)) {
      history.leave(true);
      return Optional.empty();
    }
    if (candidates.isEmpty()) {
      // The file may yet come back, with its folder or as the copy that is being written.
      if (!history.hasUnreadRotation(rotations.list(), wanted)
          && (liveStart.isPresent() || !isOfPattern)
          && !hasContent(liveStart.orElseThrow(this::noFile))) {
        return Optional.empty();
      }
    }
    // The file has been edited or is gone. Only its last stored line shows that none follow unread.
    if (!isLeftByAnEdit(last.progress().getLastHash(), liveStart)) {
      boolean isEdited =
          !candidates.isEmpty() || isLeftByAnEdit(last.progress().getFirstHash(), liveStart);
      losses.accept(isEdited ? Loss.UNWATCHED : Loss.GONE);
    }
    history.leave(false);
    return liveMatches || candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(open(candidates.getFirst(), FileStart.of(candidates.getFirst())));
  }

  private Optional<FollowedFile> atOffsetOfFormat2(Path file, Position position)
      throws IOException {
    Optional<FileProgress> place =
        FormerPlaces.byOffset(opener, file, position.getFile(), position.getOffset());
    return place.isPresent()
        ? FollowedFile.resume(opener, file, position.getFile(), KnownLog.fresh(), place.get())
        : Optional.of(FollowedFile.fromStart(opener, file, position.getFile(), true));
  }

  /** Opens a file after the longest of the logs that it continues, or else at its start. */
  FollowedFile open(Path file, FileStart start) throws IOException {
    List<Resumable> logs = new ArrayList<>();
    for (NamedFile named : history.logsOf(start)) {
      logs.add(load(named.getLog()));
    }
    boolean beginsAnew = logs.isEmpty();
    if (isOfPattern) {
      for (NamedFile named : others.formerLogsOf(file, start)) {
        logs.add(load(named.getLog()));
      }
    }
    logs.sort(Comparator.comparingLong(log -> -log.progress().getRecords()));
    for (Resumable log : logs) {
      Optional<FollowedFile> resumed = resume(file, start.fingerprint(), log);
      if (resumed.isPresent()) {
        return resumed.get();
      }
    }
    Optional<FileProgress> former =
        store.upgrade().isEmpty()
            ? Optional.empty()
            : FormerPlaces.byRows(opener, file, start.fingerprint(), store::positions);
    Optional<FollowedFile> resumed =
        former.isEmpty()
            ? Optional.empty()
            : resume(file, start.fingerprint(), new Resumable(KnownLog.fresh(), former.get()));
    if (resumed.isPresent()) {
      return resumed.get();
    }

    List<NamedFile> named = history.position().getNamedList();
    boolean followsOn = beginsAnew && !named.isEmpty() && !named.getLast().getReplaced();
    return FollowedFile.fromStart(
        opener, file, start.fingerprint(), followsOn && latest().getNewSinceUpgrade());
  }

  private Optional<FollowedFile> resume(Path file, Fingerprint start, Resumable log)
      throws IOException {
    FileProgress progress = log.progress();
    if (!progress.hasLast() && progress.getCutRecord() != 0) {
      return Optional.of(new FollowedFile(opener.open(file, start), log.log(), progress));
    }
    return !progress.hasLast() || (!progress.getBeyondRetries() && hasOlderTwin(file, progress))
        ? Optional.empty()
        : FollowedFile.resume(opener, file, start, log.log(), progress);
  }

  /** Of two files with the lines of a log of one second, the later may have retried packets. */
  private boolean hasOlderTwin(Path file, FileProgress log) throws IOException {
    FileStart start = FileStart.of(file);
    for (Rotated older : rotations.list()) {
      if (Rotations.isSameFile(older.path(), file)) {
        break;
      }
      Fingerprint its = older.start().fingerprint();
      // An archive may be that of the deleted file itself.
      if (its.getLength() > 0
          && !(LeftFiles.isDeleted(file) && Rotations.isPacked(older))
          && older.start().firstLine().equals(start.firstLine())
          && opener.hasLastLine(older.path(), its, log)
          && opener.mayBeRetriedWhole(older.path(), its)) {
        return true;
      }
    }
    return false;
  }

  /** A log of state format 3 goes on under a new name, since imports still need its bookmark. */
  private Resumable load(String name) throws IOException {
    KnownLog log = new KnownLog(name, name.isEmpty() ? "" : store.position(name).orElse(""));
    return name.startsWith(FormerLog.PREFIX)
        ? new Resumable(KnownLog.fresh(), FormerPlaces.of(FormerLog.parse(log.position())))
        : new Resumable(log, log.progress());
  }

  /** Returns whether a file that is yet to be read has the line with this hash. */
  private boolean isLeftByAnEdit(long line, Optional<FileStart> liveStart) throws IOException {
    for (Rotated file : rotations.list()) {
      if (history.isUnread(file) && opener.hasLine(file.path(), file.start().fingerprint(), line)) {
        return true;
      }
    }
    return liveStart.isPresent()
        && !liveStart.get().bytes().isEmpty()
        && opener.hasLine(live, liveStart.get().fingerprint(), line);
  }

  /**
   * The live file is read in the place of a copy of it. But all of a log's files may begin alike,
   * with a long banner or a hole of zeros, and then only their times and contents tell them apart.
   */
  private boolean isUnreadTwin(Rotated file) throws IOException {
    return file.modifiedMillis() > history.position().getNewestAtStartMillis()
        && !history.isFinished(file)
        && (!rotations.isCopyOfLive(file) || mayBeRetriedWhole(file));
  }

  private boolean isSuperseded(Rotated file, List<Rotated> rotated) throws IOException {
    return rotations.isSuperseded(file, rotated) && !mayBeRetriedWhole(file);
  }

  private boolean mayBeRetriedWhole(Rotated file) throws IOException {
    return opener.mayBeRetriedWhole(file.path(), file.start().fingerprint());
  }

  /** While a file is being compressed there are two copies, and the older is complete. */
  private List<Path> copiesOf(Fingerprint wanted, Likeness isAlike) throws IOException {
    List<Rotated> rotated = rotations.list();
    List<Rotated> copies = new ArrayList<>();
    for (Rotated copy : Rotations.startingWith(wanted, rotated)) {
      if (!(history.isUnread(copy) && isSuperseded(copy, rotated))) {
        copies.add(copy);
      }
    }
    if (copies.isEmpty()) {
      copies = ownStrays(wanted, isAlike);
      if (haveSuccessors(copies)) {
        losses.accept(Loss.STRAYED);
      }
    }
    // A deleted file has all that its copies have, and whatever was written to it afterwards.
    return Stream.concat(deletedFiles(wanted).stream(), copies.stream())
        .map(Rotated::path)
        .toList();
  }

  /** Returns whether the log may have had later files than these strays, which are out of reach. */
  boolean haveSuccessors(List<Rotated> strays) throws IOException {
    for (Rotated stray : strays) {
      List<Rotated> unread =
          (rotations.isInOwnFolder(stray) ? rotations.strays() : nearby())
              .stream().filter(file -> history.logsOf(file.start()).isEmpty()).toList();
      if (rotations.hasSuccessors(stray, unread, opener)
          || (wasAway && rotations.hasLaterFolder(stray, unread))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasContent(FileStart start) throws IOException {
    return start.bytes().size() == FileStart.LENGTH
        || (!start.bytes().isEmpty() && opener.firstRecord(live, start.fingerprint()).isPresent());
  }

  private IOException noFile() {
    return new FileNotFoundException("there is no file " + live);
  }
}
