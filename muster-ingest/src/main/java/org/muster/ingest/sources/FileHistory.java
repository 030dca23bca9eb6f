package org.muster.ingest.sources;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.ingest.sources.Rotations.Rotated;

/** Which files a source has dealt with: a {@link Position}, with its questions and changes. */
final class FileHistory {
  private static final int FILES_NAMED = 64;

  private Position position;

  FileHistory(Position position) {
    this.position = position;
  }

  Position position() {
    return position;
  }

  boolean isUnread(Rotated file) {
    return !file.start().bytes().isEmpty()
        && file.modifiedMillis() >= position.getHorizonMillis()
        && !isLeftAlone(file)
        && !isFinished(file);
  }

  boolean isFinished(Rotated file) {
    return position.getFinishedList().contains(finished(file));
  }

  boolean hasHadRotations() {
    return position.getFinishedCount() + position.getLeftAloneCount() > 0;
  }

  /** With the oldest first. */
  List<Fingerprint> rotationsSoFar() {
    return Stream.concat(
            position.getLeftAloneList().stream(),
            position.getFinishedList().stream().map(FinishedFile::getFile))
        .toList();
  }

  /** The last file that gave records, or else the last that was finished. */
  Optional<NamedFile> lastFile() {
    return position.getNamedCount() > 0
        ? Optional.of(position.getNamedList().getLast())
        : position.getFinishedList().reversed().stream()
            .map(last -> NamedFile.newBuilder().setFile(last.getFile()).build())
            .findFirst();
  }

  long lastRotationMillis() {
    return position.getFinishedList().stream()
        .mapToLong(FinishedFile::getModifiedMillis)
        .reduce(position.getNewestAtStartMillis(), Math::max);
  }

  boolean hasUnreadRotation(List<Rotated> rotated, Fingerprint apartFrom) {
    return rotated.stream()
        .anyMatch(
            file ->
                !file.start().matches(apartFrom)
                    && isUnread(file)
                    && logsOf(file.start()).isEmpty());
  }

  /** Returns the logs that began in this way. */
  List<NamedFile> logsOf(FileStart start) {
    return position.getNamedList().stream()
        .filter(named -> start.matches(named.getFile()))
        .toList();
  }

  /** Those of the files that are known to have had the log's name. */
  LongStream inodes() {
    return LongStream.concat(
        position.getNamedList().stream().mapToLong(NamedFile::getInode),
        LongStream.of(
            position.getLiveInode(), position.getLastSeenLive(), position.getEmptyStray()));
  }

  boolean hasEntered(String log, OpenLog file) {
    return position.getLog().equals(log) && file.start().matches(position.getFile());
  }

  /** Notes that a file is being read as the log of that name. */
  void enter(String log, OpenLog file) {
    recognize(file);
    if (hasEntered(log, file)) {
      return;
    }
    Fingerprint start = file.start().fingerprint();
    List<NamedFile> others =
        position.getNamedList().stream().filter(named -> !named.getLog().equals(log)).toList();
    position =
        withoutFile()
            .setFile(start)
            .setLog(log)
            .clearNamed()
            .addAllNamed(
                others.subList(Math.max(0, others.size() + 1 - FILES_NAMED), others.size()))
            .addNamed(named(log, file))
            .build();
  }

  /** Notes the log of an earlier file, which is read beside the present one. */
  void enterLate(String log, OpenLog file) {
    if (position.getNamedList().stream().noneMatch(named -> named.getLog().equals(log))) {
      int beforeLast = Math.max(0, position.getNamedCount() - 1);
      position = position.toBuilder().addNamed(beforeLast, named(log, file)).build();
    }
  }

  private static NamedFile.Builder named(String log, OpenLog file) {
    return NamedFile.newBuilder()
        .setFile(file.start().fingerprint())
        .setLog(log)
        .setInode(file.inode());
  }

  /**
   * Notes that no file is being read.
   *
   * @param isKept the file lives on beside the later ones, which thus are no edits of it
   */
  void leave(boolean isKept) {
    Position.Builder next = withoutFile();
    if (!isKept && position.hasFile()) {
      if (next.getNamedList().stream()
          .noneMatch(named -> named.getLog().equals(position.getLog()))) {
        next.addNamedBuilder().setFile(position.getFile()).setLog(position.getLog());
      }
      next.getNamedBuilderList().stream()
          .filter(named -> named.getLog().equals(position.getLog()))
          .forEach(named -> named.setReplaced(true));
    }
    position = next.build();
  }

  /** Notes how the live file begins, while none of its lines has been stored. */
  void watch(Fingerprint start) {
    position = position.toBuilder().setWithoutRows(start).build();
  }

  void watch(EmptyFile file) {
    position = position.toBuilder().setEmpty(file).build();
  }

  /** Notes the file that has the log's name, once no earlier one is being read. */
  void noteLive(long inode) {
    if (inode != position.getLiveInode()) {
      position = position.toBuilder().setLiveInode(inode).build();
    }
  }

  /** Bookmarks of release 0.3.0 have it only as that of the last file that was read. */
  long liveInode() {
    return position.getLiveInode() != 0 || position.getNamedCount() == 0
        ? position.getLiveInode()
        : position.getNamedList().getLast().getInode();
  }

  /**
   * @param isAssumed see {@code writer_is_assumed} in following.proto
   */
  void noteLostWriter(boolean isAssumed) {
    position = position.toBuilder().setHasLostAWriter(true).setWriterIsAssumed(isAssumed).build();
  }

  void forgetLostWriter() {
    position = position.toBuilder().clearHasLostAWriter().build();
  }

  /** Notes the inodes of the files that may get lines, each of which a later run must find. */
  void noteWritable(long live, List<Long> earlier) {
    if (live != position.getLastSeenLive() || !earlier.equals(position.getWithWritersList())) {
      position =
          position.toBuilder()
              .setLastSeenLive(live)
              .clearWithWriters()
              .addAllWithWriters(earlier)
              .build();
    }
  }

  void forgetEmpty() {
    position = position.toBuilder().clearEmpty().build();
  }

  /** Ends the search for the file that was empty, if it is this one. */
  void recognize(OpenLog file) {
    if (position.getEmpty().getInode() == file.inode()) {
      forgetEmpty();
    }
  }

  /** Notes where a finished file lies that is not among the rotations. */
  void noteStray(Path file) {
    position = position.toBuilder().setStray(file.toString()).build();
  }

  void noteEmptyStray(Path file, long inode) {
    position = position.toBuilder().setStray(file.toString()).setEmptyStray(inode).build();
  }

  void noteTwins(List<Path> logs) {
    List<String> names =
        Stream.concat(logs.stream().map(Path::toString), position.getTwinsList().stream())
            .distinct()
            .limit(Math.max(logs.size(), FILES_NAMED))
            .sorted()
            .toList();
    position = position.toBuilder().clearTwins().addAllTwins(names).build();
  }

  void forgetTwins() {
    position = position.toBuilder().clearTwins().build();
  }

  boolean isOfATwin(Rotated file) {
    return position.getTwinsList().stream()
        .anyMatch(twin -> Rotations.isRotationOf(Path.of(twin), file.path()));
  }

  Optional<Path> stray() {
    return Optional.of(position.getStray()).filter(name -> !name.isEmpty()).map(Path::of);
  }

  /**
   * Lists a file as finished, with its time, so that it is looked at again if it changes. Files
   * that are no longer there are dropped from the list.
   */
  void finish(Rotated file, List<Rotated> rotated) {
    Set<Fingerprint> present =
        rotated.stream().map(other -> other.start().fingerprint()).collect(toSet());
    Set<FinishedFile> unchanged = rotated.stream().map(FileHistory::finished).collect(toSet());
    Position.Builder next = position.toBuilder().clearFinished();
    position.getFinishedList().stream()
        .filter(other -> present.contains(other.getFile()))
        .filter(other -> unchanged.contains(other) || !file.start().matches(other.getFile()))
        .forEach(next::addFinished);
    position = next.addFinished(finished(file)).build();
  }

  /** Notes that the file's malformed lines have a gap, as far as it has been read. */
  void noteMalformed(OpenLog file) {
    position =
        position.toBuilder()
            .setMalformedFile(file.start().fingerprint())
            .setMalformedOffset(file.offset())
            .build();
  }

  long malformedOffsetIn(FileStart file) {
    return file.matches(position.getMalformedFile()) ? position.getMalformedOffset() : 0;
  }

  /** Forgets the malformed lines once a bookmark lies beyond them. */
  void passMalformed(FileStart file, long offset) {
    if (position.hasMalformedFile() && offset >= malformedOffsetIn(file)) {
      position = position.toBuilder().clearMalformedFile().clearMalformedOffset().build();
    }
  }

  List<HalfLine> halfLinesIn(FileStart file) {
    return position.getHalfLinesList().stream()
        .filter(half -> file.matches(half.getFile()))
        .toList();
  }

  /** Those of files that are no longer known are forgotten, and their gaps stay. */
  void note(HalfLine half) {
    List<Fingerprint> known = rotationsSoFar();
    keepHalfLines(
        other -> known.contains(other.getFile()) || other.getFile().equals(half.getFile()));
    position = position.toBuilder().addHalfLines(half).build();
  }

  void forget(HalfLine half) {
    keepHalfLines(other -> !other.equals(half));
  }

  private void keepHalfLines(Predicate<HalfLine> stays) {
    List<HalfLine> kept = position.getHalfLinesList().stream().filter(stays).toList();
    position = position.toBuilder().clearHalfLines().addAllHalfLines(kept).build();
  }

  /** Notes an unreadable rotation of this time, and returns whether it still needs a gap. */
  boolean noteDamage(long modifiedMillis) {
    if (modifiedMillis == position.getDamagedMillis()) {
      return false;
    }
    position = position.toBuilder().setDamagedMillis(modifiedMillis).build();
    return true;
  }

  void noteLoss(String loss) {
    position = position.toBuilder().setLoss(loss).setLossMillis(System.currentTimeMillis()).build();
  }

  /** An old archive may get a new time, and a later file may begin like an old archive. */
  private boolean isLeftAlone(Rotated file) {
    return position.getLeftAloneList().contains(file.start().fingerprint())
        && (file.modifiedMillis() <= position.getNewestAtStartMillis()
            || position.getLeftAloneContentsList().isEmpty()
            || Rotations.contentOf(file).stream()
                .allMatch(position.getLeftAloneContentsList()::contains));
  }

  private Position.Builder withoutFile() {
    return position.toBuilder().clearFile().clearLog().clearOffset().clearWithoutRows();
  }

  private static FinishedFile finished(Rotated file) {
    return FinishedFile.newBuilder()
        .setFile(file.start().fingerprint())
        .setModifiedMillis(file.modifiedMillis())
        .build();
  }
}
