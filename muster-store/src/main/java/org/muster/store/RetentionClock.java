package org.muster.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.muster.core.files.DurableFiles;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that retention goes by. A peer cannot tell a long stop from a clock that has jumped, and
 * all the members of a pact can have one bad time server. So this time gains only as much as the
 * peer has run. It makes up a jump once the peer has run for the retention's age since, when the
 * records from before the jump have expired by any clock. Even then it goes no further than the
 * newest record, since the devices' clocks may be the right ones. For one thread at a time.
 */
public final class RetentionClock {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionClock.class);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int DAYS_THAT_KEYS_ARE_KEPT = 7;

  /** The numbers in the file that precede {@link #dailySequences}. */
  private static final int FIXED_FIELDS = 5;

  private final SiteStore store;
  private final long maxAgeMillis;
  private final Ticker ticker;
  private final long storeCreatedAtMillis;
  private long lastNanos;

  private long believedMillis;

  /** By how much the clock was ahead of the believed time when the present wait began. */
  private long jumpMillis;

  private long waitedMillis;
  private long runOfThisDayMillis;

  /** The store's sequence after each of the last days of running, with the oldest first. */
  private final List<Long> dailySequences = new ArrayList<>();

  /** Must be made before the store takes a batch in this run. */
  public RetentionClock(SiteStore store, Duration maxAge, Ticker ticker) throws StoreException {
    this.store = store;
    this.maxAgeMillis = maxAge.toMillis();
    this.ticker = ticker;
    storeCreatedAtMillis = store.createdAtMillis();
    lastNanos = ticker.read();
    List<Long> saved = read(store.clockFile());
    if (saved.size() >= FIXED_FIELDS && saved.getFirst() == storeCreatedAtMillis) {
      believedMillis = saved.get(1);
      jumpMillis = saved.get(2);
      waitedMillis = saved.get(3);
      runOfThisDayMillis = saved.get(4);
      // If the store has gone back without this file, the later numbers will name new batches.
      long head = store.head().sequence();
      saved.stream().skip(FIXED_FIELDS).forEach(daily -> dailySequences.add(Math.min(daily, head)));
    } else {
      believedMillis = earliestEvidence();
      dailySequences.add(store.head().sequence());
      save();
    }
  }

  /**
   * A wrong clock may have dated the last batch and its records alike. So retention goes on from
   * where it has got to.
   */
  private long earliestEvidence() throws StoreException {
    Head head = store.head();
    long reached =
        head.retainedFromMillis() == Head.NEVER
            ? storeCreatedAtMillis
            : head.retainedFromMillis() + maxAgeMillis;
    long lastCommit = store.lastCommitMillis().orElse(reached);
    return Longs.min(reached, lastCommit, head.newestTimelyRecord().orElse(reached));
  }

  /** Returns the time to go by, which is never after the given one. */
  public long believe(long clockMillis) {
    long runMillis = TimeUnit.NANOSECONDS.toMillis(ticker.read() - lastNanos);
    lastNanos += TimeUnit.MILLISECONDS.toNanos(runMillis);
    believedMillis = Math.min(clockMillis, believedMillis + runMillis);
    jumpMillis = Math.min(jumpMillis, clockMillis - believedMillis);
    waitedMillis += runMillis;
    if (jumpMillis == 0 || waitedMillis >= maxAgeMillis) {
      long newestRecord = store.head().newestTimelyRecord().orElse(believedMillis);
      believedMillis = Math.clamp(newestRecord, believedMillis, believedMillis + jumpMillis);
      jumpMillis = clockMillis - believedMillis;
      waitedMillis = 0;
    }
    runOfThisDayMillis += runMillis;
    if (runOfThisDayMillis >= DAY_MILLIS) {
      runOfThisDayMillis = 0;
      dailySequences.add(store.head().sequence());
      if (dailySequences.size() > DAYS_THAT_KEYS_ARE_KEPT + 1) {
        dailySequences.removeFirst();
      }
    }
    save();
    return believedMillis;
  }

  /** The peer has run for seven days since it took the batches up to this one. */
  public long sequenceAWeekAgo() {
    return dailySequences.size() > DAYS_THAT_KEYS_ARE_KEPT ? dailySequences.getFirst() : 0;
  }

  private static List<Long> read(Path file) {
    try {
      List<Long> numbers =
          Splitter.on(' ')
              .splitToStream(Files.readString(file, US_ASCII).strip())
              .map(Longs::tryParse)
              .toList();
      return numbers.stream().allMatch(Objects::nonNull) ? numbers : List.of();
    } catch (IOException absent) {
      return List.of();
    }
  }

  /** Retention must work on a full disk, and an older file only keeps records for longer. */
  private void save() {
    List<Long> numbers =
        new ArrayList<>(
            List.of(
                storeCreatedAtMillis,
                believedMillis,
                jumpMillis,
                waitedMillis,
                runOfThisDayMillis));
    numbers.addAll(dailySequences);
    String text = numbers.stream().map(String::valueOf).collect(Collectors.joining(" ", "", "\n"));
    Path file = store.clockFile();
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    try {
      Files.deleteIfExists(draft);
      DurableFiles.replace(file, draft, ByteString.copyFrom(text, US_ASCII));
    } catch (IOException e) {
      LOG.warn("Could not write {}: {}", file, e.getMessage());
    }
  }
}
