package org.muster.peer.audit;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tracks how much of the audit log each asking site takes, and decides whose entries are deleted
 * when it is full.
 *
 * <p>A site with no more than an equal share loses nothing, whatever others ask. Of the sites with
 * more, the largest loses its oldest entries first, but none from the last three days. If that does
 * not make room, those sites' questions are turned away.
 */
final class FairShares {
  private static final Duration PROTECTED = Duration.ofDays(3);

  /**
   * The share of its size at which the log counts as full. The rest is for the sites that are still
   * admitted then.
   */
  private static final double FULL = 0.9;

  private static final double NEARLY_FULL = 0.8;
  private static final Duration USEFUL_HISTORY = Duration.ofDays(30);

  /** A file takes whole blocks of the disk. */
  private static final int BLOCK_BYTES = 4096;

  private record Closed(Path file, Instant hour, long bytes) {}

  private static final class Share {
    /** Oldest first. */
    final Deque<Closed> files = new ArrayDeque<>();

    long closedBytes;
    long openBytes;

    long bytes() {
      return closedBytes + openBytes;
    }
  }

  private final Map<String, Share> shares = new HashMap<>();
  private long totalBytes;

  long totalBytes() {
    return totalBytes;
  }

  void addOpen(String asker, long bytes) {
    shares.computeIfAbsent(asker, _ -> new Share()).openBytes += bytes;
    totalBytes += bytes;
  }

  void addClosed(String asker, Path file, Instant hour, long length) {
    long bytes = Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES;
    Share share = shares.computeIfAbsent(asker, _ -> new Share());
    share.files.addLast(new Closed(file, hour, bytes));
    share.closedBytes += bytes;
    totalBytes += bytes;
  }

  /** Forgets the sizes of the open files, so that they can be added afresh. */
  void forgetOpen() {
    for (Share share : shares.values()) {
      totalBytes -= share.openBytes;
      share.openBytes = 0;
    }
  }

  /** Deletes what may be deleted, until the log is no longer full. */
  void trim(long keptBytes, Instant now) throws IOException {
    Instant horizon = now.minus(PROTECTED).minus(Duration.ofHours(1));
    deleteDownTo(
        (long) (FULL * keptBytes),
        share -> isLarge(share, keptBytes) && share.files.getFirst().hour().isBefore(horizon));
  }

  /** Deletes the largest sites' oldest entries, however recent, until the log fits. */
  void forceWithin(long keptBytes) throws IOException {
    if (totalBytes > keptBytes) {
      deleteDownTo((long) (FULL * keptBytes), _ -> true);
    }
  }

  /** The sites with more than an equal share, if the log is full. */
  Set<String> crowdedOut(long keptBytes) {
    if (totalBytes <= FULL * keptBytes) {
      return Set.of();
    }
    return shares.entrySet().stream()
        .filter(share -> isLarge(share.getValue(), keptBytes))
        .map(Map.Entry::getKey)
        .collect(toUnmodifiableSet());
  }

  /**
   * Whether the log is nearly full, although its largest share does not yet reach a month back. A
   * log that holds more than that merely turns over.
   */
  boolean isFillingTooFast(long keptBytes, Instant now) {
    return totalBytes >= NEARLY_FULL * keptBytes
        && shares.values().stream()
            .max(Comparator.comparingLong(Share::bytes))
            .map(largest -> largest.files.peekFirst())
            .map(oldest -> oldest.hour().isAfter(now.minus(USEFUL_HISTORY)))
            .orElse(true);
  }

  private boolean isLarge(Share share, long keptBytes) {
    return share.bytes() > FULL * keptBytes / shares.size();
  }

  private void deleteDownTo(long bytes, Predicate<Share> mayLose) throws IOException {
    while (totalBytes > bytes) {
      Optional<Share> largest =
          shares.values().stream()
              .filter(share -> !share.files.isEmpty() && mayLose.test(share))
              .max(Comparator.comparingLong(Share::bytes));
      if (largest.isEmpty()) {
        return;
      }
      deleteOldest(largest.get());
    }
  }

  private void deleteOldest(Share share) throws IOException {
    Closed oldest = share.files.getFirst();
    Files.deleteIfExists(oldest.file());
    share.files.removeFirst();
    share.closedBytes -= oldest.bytes();
    totalBytes -= oldest.bytes();
    try {
      Files.deleteIfExists(oldest.file().getParent());
    } catch (DirectoryNotEmptyException othersRemain) {
      // The hour's folder is deleted together with its last file.
    }
  }
}
