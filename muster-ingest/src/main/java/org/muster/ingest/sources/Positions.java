package org.muster.ingest.sources;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;

/** Keeps a {@link FileFollower}'s position in the store, and gives a new source its first. */
final class Positions {
  private final Path live;
  private final LogFormat format;
  private final Rotations rotations;
  private final SiteStore store;
  private final Origin origin;

  /** These are kept from the first attempt, since files may be rotated while the disk is full. */
  private @Nullable Position first;

  private long awaitedSinceMillis = Long.MAX_VALUE;
  private boolean isOfPattern;

  Positions(Path live, LogFormat format, Rotations rotations, SiteStore store, Origin origin) {
    this.origin = origin;
    this.live = live;
    this.format = format;
    this.rotations = rotations;
    this.store = store;
  }

  /** A pattern has awaited all its logs from the start, and may find one only by its rotations. */
  void awaitedByPatternSince(long millis) {
    isOfPattern = true;
    awaitedSinceMillis = millis;
  }

  /** Returns the source's position. A new source has none until its file is there. */
  Position committed() throws IOException {
    Optional<String> saved = store.position(sourceName());
    if (saved.isPresent()) {
      return parse(saved.get());
    }
    if (first == null) {
      if (!isOfPattern) {
        awaitFile();
      }
      first = first();
    }
    commit(bookmark(first), List.of());
    return first;
  }

  /**
   * Throws if the file is missing, and notes since when. What is written later is no old archive.
   */
  private void awaitFile() throws IOException {
    String name = "await " + sourceName();
    Optional<String> noted = store.position(name);
    noted.ifPresent(millis -> awaitedSinceMillis = Long.parseLong(millis));
    if (!Files.exists(live)) {
      if (noted.isEmpty()) {
        awaitedSinceMillis = Math.min(awaitedSinceMillis, System.currentTimeMillis());
        commit(new Bookmark(name, String.valueOf(awaitedSinceMillis)), List.of());
      }
      throw new FileNotFoundException("there is no file " + live);
    }
  }

  private Position first() throws IOException {
    Optional<String> ofFormat2 = store.position(sourceNameInFormat2());
    List<Rotated> rotated =
        rotations.list().stream()
            .filter(file -> file.modifiedMillis() <= awaitedSinceMillis)
            .toList();
    Position start =
        ofFormat2.isEmpty() ? after(rotated) : upgrade(parse(ofFormat2.get()), rotated);
    if (ofFormat2.isEmpty() && modifiedMillis() > awaitedSinceMillis) {
      start =
          start.toBuilder()
              .setEmpty(EmptyFile.newBuilder().setSinceMillis(awaitedSinceMillis))
              .build();
    }
    if (Files.exists(live)) {
      // The follower would otherwise need a second commit to note this.
      start = start.toBuilder().setLastSeenLive(OpenLog.inodeOf(live)).build();
    }
    if (rotated.isEmpty()) {
      return start;
    }
    Position.Builder known =
        start.toBuilder().setNewestAtStartMillis(rotated.getLast().modifiedMillis());
    for (Rotated file : rotated) {
      if (start.getLeftAloneList().contains(file.start().fingerprint())) {
        Rotations.contentOf(file).ifPresent(known::addLeftAloneContents);
      }
    }
    return known.build();
  }

  private String sourceNameInFormat2() {
    return "file " + live;
  }

  Bookmark bookmark(Position position) {
    return new Bookmark(sourceName(), Base64.getEncoder().encodeToString(position.toByteArray()));
  }

  /** Commits a bookmark or gaps that go with no rows. */
  void commit(@Nullable Bookmark bookmark, List<Remark> remarks) throws IOException {
    store.append(LogBatch.withoutRows().withBookmark(bookmark).withRemarks(remarks).from(origin));
  }

  private Position after(List<Rotated> rotated) throws IOException {
    long afterAll = rotated.isEmpty() ? 0 : rotated.getLast().modifiedMillis() + 1;
    long horizon = Math.min(afterAll, modifiedMillis());
    return leaveAlone(Position.newBuilder().setHorizonMillis(horizon), rotated);
  }

  /**
   * Format 2 named only the last files that it had finished, and did not see all the archives that
   * are seen now. Those that are older than the files that it names are not to be read.
   */
  private Position upgrade(Position old, List<Rotated> rotated) throws IOException {
    Rotated present = new Rotated(live, modifiedMillis(), FileStart.of(live));
    long oldestNamed =
        Stream.concat(rotated.stream(), Stream.of(present))
            .filter(
                file ->
                    file.start().matches(old.getFile())
                        || old.getLeftAloneList().contains(file.start().fingerprint()))
            .mapToLong(Rotated::modifiedMillis)
            .min()
            .orElse(0);
    long horizon = Math.max(old.getHorizonMillis(), oldestNamed);
    return leaveAlone(
        old.toBuilder().setHorizonMillis(horizon),
        rotated.stream().filter(file -> file.modifiedMillis() < horizon).toList());
  }

  /** Names the files, so that they stay unread even if compression gives them a new time. */
  private Position leaveAlone(Position.Builder position, List<Rotated> files) throws IOException {
    Optional<FileStart> liveStart = FileStart.ifThere(live);
    files.stream()
        .map(file -> file.start().fingerprint())
        .filter(file -> liveStart.filter(start -> start.matches(file)).isEmpty())
        .forEach(position::addLeftAlone);
    return position.build();
  }

  private long modifiedMillis() throws IOException {
    return isOfPattern && Files.notExists(live)
        ? Long.MAX_VALUE
        : Files.getLastModifiedTime(live).toMillis();
  }

  static Position parse(String text) throws IOException {
    return Position.parseFrom(Base64.getDecoder().decode(text));
  }

  String sourceName() {
    return sourceName(format, live);
  }

  static String sourceName(LogFormat format, Path live) {
    return "follow " + format + " " + live.toAbsolutePath().normalize();
  }
}
