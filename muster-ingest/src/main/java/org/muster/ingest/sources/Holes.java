package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.progress.FileProgress;
import org.muster.ingest.progress.Hole;

/**
 * The runs of zeros that a follower has passed in one file. A power cut leaves such a run for good,
 * but a writer that fills its places out of order will put lines there.
 */
final class Holes {
  /** A line that was found in a hole. One that runs on into the next has lost its end. */
  record Filling(long offset, String text, boolean runsOn) {}

  private static final int MOST = 1_024;
  private static final int SHORTEST_BYTES = 16;
  private static final String SHORTEST = "\0".repeat(SHORTEST_BYTES);

  /** Beyond this, only the beginning is watched, which moves on as it is filled. */
  private static final int WATCHED_BYTES = 4 << 20;

  /** If the holes have more bytes than that together, they are searched only so often. */
  private static final Duration SEARCH_LASTS = Duration.ofSeconds(10);

  private final Deque<Hole> holes = new ArrayDeque<>();
  private long searchedAtNanos = System.nanoTime() - SEARCH_LASTS.toNanos();
  private boolean hasSearched;
  private boolean haveFillings;

  /** Those after the last record are passed again. */
  Holes(FileProgress stored) {
    stored.getHolesList().stream()
        .filter(hole -> hole.getOffset() < stored.getLast().getOffset())
        .forEach(holes::add);
  }

  List<Hole> all() {
    return List.copyOf(holes);
  }

  /**
   * Notes the zeros before a line that begins at this offset, and those inside it. The line's
   * beginning belongs to their hole, so that it is read whole once that is filled.
   */
  void pass(long offset, long zerosBefore, String line) {
    int last = line.indexOf(SHORTEST) < 0 ? -1 : line.lastIndexOf("\0\0");
    int inside = last < 0 ? 0 : line.substring(0, last + 2).getBytes(UTF_8).length;
    add(offset - zerosBefore, zerosBefore + inside);
  }

  /** Returns whether any has a line that has not been taken. */
  boolean haveFillings(OpenLog log) throws IOException {
    if (!haveFillings && isSearchDue()) {
      searchedAtNanos = System.nanoTime();
      for (Hole hole : holes) {
        haveFillings |= Bytes.contains(bytesOf(hole, log), (byte) '\n');
      }
    }
    return haveFillings;
  }

  private boolean isSearchDue() {
    return System.nanoTime() - searchedAtNanos >= SEARCH_LASTS.toNanos()
        || holes.stream().mapToLong(Hole::getLength).sum() <= WATCHED_BYTES;
  }

  private static byte[] bytesOf(Hole hole, OpenLog log) throws IOException {
    return log.readAgain(hole.getOffset(), (int) Math.min(hole.getLength(), WATCHED_BYTES));
  }

  private void add(long offset, long length) {
    if (length >= SHORTEST_BYTES) {
      holes.add(Hole.newBuilder().setOffset(offset).setLength(length).build());
    }
    if (holes.size() > MOST) {
      holes.removeFirst();
    }
  }

  /**
   * Removes the lines that have been written into them, and returns those in the file's order.
   *
   * @param isLast the file will not be looked at again
   */
  List<Filling> takeFillings(OpenLog log, boolean isLast) throws IOException {
    boolean isDue = isLast || haveFillings || isSearchDue();
    if (holes.isEmpty() || !isDue || (log.isCompressed() && hasSearched)) {
      return List.of();
    }
    searchedAtNanos = System.nanoTime();
    hasSearched = true;
    haveFillings = false;
    List<Filling> found = new ArrayList<>();
    List<Hole> before = all();
    holes.clear();
    for (Hole hole : before) {
      search(hole, bytesOf(hole, log), found);
    }
    return found;
  }

  private void search(Hole hole, byte[] bytes, List<Filling> found) throws IOException {
    if (Arrays.equals(bytes, new byte[bytes.length])) {
      holes.add(hole);
      return;
    }
    LineReader lines = new LineReader(new ByteArrayInputStream(bytes));
    long offset = hole.getOffset();
    for (String text = lines.next(); text != null; text = lines.next()) {
      pass(offset + lines.zerosBeforeLast(), lines.zerosBeforeLast(), text);
      found.add(new Filling(offset + lines.zerosBeforeLast(), text, false));
      offset = hole.getOffset() + lines.offset();
    }
    long left = hole.getLength() - lines.offset();
    String piece = lines.rest();
    if (piece != null && bytes.length == hole.getLength() && bytes[bytes.length - 1] != 0) {
      pass(offset + lines.zerosBeforeLast(), lines.zerosBeforeLast(), piece);
      found.add(new Filling(offset + lines.zerosBeforeLast(), piece, true));
    } else {
      add(offset, left);
    }
  }
}
