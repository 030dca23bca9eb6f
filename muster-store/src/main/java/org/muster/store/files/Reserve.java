package org.muster.store.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import org.muster.core.files.Inodes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that hold room on the disk for the store's own writing, so that no other writer can take
 * it. Freeing room takes some: a deletion is logged, and a checkpoint writes new blocks before it
 * gives up the old. On a full disk the files are deleted for the length of a turn, which frees
 * their inodes too. See journal/bugs/full-disk-stayed-closed.md.
 *
 * <p>For the writer's turn.
 */
public final class Reserve {
  /** How much of the reserve a turn may use. */
  public enum Need {
    /** It writes nothing. */
    NONE(0),
    /** It adds rows, mostly in room that is free inside the database. */
    LOG(4),
    /** It may be what makes room. */
    ALL(16);

    private final int pieces;

    Need(int pieces) {
      this.pieces = pieces;
    }

    private long bytes() {
      return (long) pieces * PIECE_BYTES;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Reserve.class);
  private static final int PIECE_BYTES = 1 << 20;

  /** With more than this free, a small store holds no more than its own deletions can need. */
  private static final long AMPLE_BYTES = 1L << 30;

  private final StoreFolder folder;
  private final Path path;
  private final long mostBytes;
  private final Deque<Long> pieces = new ArrayDeque<>();

  /** The most that it has held. Up to that it takes even the disk's last bytes back. */
  private long owedBytes;

  /**
   * @param reservedBytes the room that batches leave free, of which this holds up to half
   */
  public Reserve(StoreFolder folder, long reservedBytes) {
    this.folder = folder;
    path = folder.database().resolveSibling(".");
    mostBytes = Math.min(Need.ALL.bytes(), reservedBytes / 2);
    while (Files.exists(piece(pieces.size()))) {
      pieces.add(piece(pieces.size()).toFile().length());
    }
    owedBytes = heldBytes();
  }

  public long heldBytes() {
    return pieces.stream().mapToLong(Long::longValue).sum();
  }

  /**
   * What it would lend. Another writer may take that for good, so only a turn that may make room
   * gets the last half.
   */
  public long spareBytes(Need need) {
    long kept = need == Need.ALL ? 0 : mostBytes / 2;
    return Math.clamp(heldBytes() - kept, 0, need.bytes());
  }

  /** Gives up files until the disk has the room that a turn needs. */
  public void lend(Need need) {
    long least = heldBytes() - spareBytes(need);
    while (heldBytes() > least && folder.freeBytes() < need.bytes()) {
      removeLast();
    }
    for (int left = need.pieces; left > 0 && !pieces.isEmpty() && lacksInodes(need); left--) {
      removeLast();
    }
  }

  private void removeLast() {
    pieces.removeLast();
    var _ = piece(pieces.size()).toFile().delete();
  }

  private boolean lacksInodes(Need need) {
    return Inodes.of(path).free() < need.pieces;
  }

  /** Takes back what it has lent, and grows with the store. */
  public void refill() {
    if (heldBytes() >= mostBytes) {
      return;
    }
    long free = folder.freeBytes();
    long wanted = free < AMPLE_BYTES ? mostBytes : Math.min(mostBytes, neededBytes());
    long room = heldBytes() + free;
    long target = Math.max(Math.min(owedBytes, room), Math.min(wanted, room - Need.LOG.bytes()));
    if (target > heldBytes() && !pieces.isEmpty() && pieces.getLast() < PIECE_BYTES) {
      removeLast();
    }
    while (heldBytes() < target && tryToAdd((int) Math.min(PIECE_BYTES, target - heldBytes()))) {
      owedBytes = Math.max(owedBytes, heldBytes());
    }
  }

  private long neededBytes() {
    long bytes = folder.database().toFile().length() / 4 + 4 * folder.batchLog().toFile().length();
    return bytes / PIECE_BYTES * PIECE_BYTES;
  }

  /** Keeps what a full disk has taken of it, and returns whether that was all. */
  private boolean tryToAdd(int bytes) {
    // A file system that compresses would allot nothing for zeros.
    byte[] noise = new byte[bytes];
    ThreadLocalRandom.current().nextBytes(noise);
    Path piece = piece(pieces.size());
    try {
      Files.write(piece, noise);
    } catch (IOException noRoom) {
      LOG.debug("Could not write all of {}: {}", piece, noRoom.getMessage());
    }
    long written = piece.toFile().length();
    if (Files.exists(piece)) {
      pieces.add(written);
    }
    return written == bytes;
  }

  private Path piece(int number) {
    return path.resolve(".reserve-" + number);
  }
}
