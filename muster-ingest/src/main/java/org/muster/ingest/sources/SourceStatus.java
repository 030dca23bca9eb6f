package org.muster.ingest.sources;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordTally;
import org.muster.ingest.Setting;
import org.muster.ingest.progress.Admitted;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.ledger.Receipt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The counts and the health of one source. It logs what the operator should know, without repeating
 * itself.
 */
public final class SourceStatus {
  private static final Logger LOG = LoggerFactory.getLogger(SourceStatus.class);

  /** How long a source may be silent, and for how long malformed records count against it. */
  private static final Duration PERIOD = Duration.ofMinutes(10);

  private static final Duration LOSS_IS_REPORTED_FOR = Duration.ofHours(1);

  private static final int MOST_LACKS_NAMED = 8;

  private record Lack(String sender, Setting setting) {}

  private final String name;
  private final boolean continuous;
  private final Ticker ticker;
  private final RecordTally tally = new RecordTally();
  private final Exporters exporters;

  private final UnmatchedMappings unmatched = new UnmatchedMappings();
  private final Cache<Lack, Boolean> lacks;
  private volatile @Nullable String trouble;
  private @Nullable String missing;
  private long missingUntilNanos;
  private long storedAtNanos;
  private long periodStartNanos;
  private long storedInPeriod;
  private long malformedBeforePeriod;

  /** Makes the status of a source that stores rows only now and then, such as a blocklist. */
  SourceStatus(String name) {
    this(name, false, Ticker.systemTicker());
  }

  /**
   * @param continuous rows should keep coming, so it is trouble if they do not
   */
  SourceStatus(String name, boolean continuous, Ticker ticker) {
    this(name, continuous, ticker, InstantSource.system());
  }

  SourceStatus(String name, boolean continuous, Ticker ticker, InstantSource clock) {
    this.name = name;
    this.continuous = continuous;
    this.ticker = ticker;
    exporters = new Exporters(ticker, clock);
    lacks =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MOST_LACKS_NAMED)
            .expireAfterWrite(LOSS_IS_REPORTED_FOR)
            .ticker(ticker)
            .build();

    storedAtNanos = ticker.read();
    periodStartNanos = storedAtNanos;
  }

  public String name() {
    return name;
  }

  /** Returns the counts since the peer started. */
  public RecordTally tally() {
    return tally;
  }

  /** Returns the senders of a source that listens, or the writers of one that follows files. */
  public Exporters exporters() {
    return exporters;
  }

  /** Returns what keeps the source from working at present. It quotes no log line. */
  public Optional<String> trouble() {
    return Optional.ofNullable(trouble)
        .or(this::missingRecords)
        .or(this::settingsToAdd)
        .or(() -> continuous ? lackOfRows() : Optional.empty())
        .or(exporters::trouble)
        .or(unmatched::trouble);
  }

  private Optional<String> settingsToAdd() {
    return Optional.of(
            lacks.asMap().keySet().stream()
                .map(lack -> lack.setting().adviceForSource(lack.sender()))
                .sorted()
                .collect(joining("; and ")))
        .filter(advice -> !advice.isEmpty());
  }

  /** Reports for an hour, or until {@link #reconfigured}, that a sender needs a setting. */
  void lacks(String sender, Setting setting) {
    lacks.put(new Lack(sender, setting), true);
  }

  void reconfigured() {
    lacks.invalidateAll();
  }

  private synchronized Optional<String> missingRecords() {
    return Optional.ofNullable(missing)
        .filter(_ -> missingUntilNanos - ticker.read() > 0)
        .map(why -> "records may be missing, since " + why);
  }

  private synchronized Optional<String> lackOfRows() {
    if (tally.stored() == 0 && tally.skipped() + tally.malformedInAll() > 0) {
      return describe("none of its records gives a row, so check its format");
    }
    if (tally.malformedInAll() - malformedBeforePeriod > storedInPeriod) {
      return describe("most of its recent records are malformed, and /v1/sources says why");
    }
    Duration silence = Duration.ofNanos(ticker.read() - storedAtNanos);
    return silence.compareTo(PERIOD) > 0
        ? describe("it has stored no row for " + silence.toMinutes() + " minutes")
        : Optional.empty();
  }

  private Optional<String> describe(String lack) {
    return Optional.of(lack + " (" + tally.summary() + ")");
  }

  void stored(Receipt receipt) {
    tally.addExpired(receipt.expiredRows());
    stored(receipt.rows() - receipt.expiredRows());
  }

  void stored(Admitted outcome) {
    tally.addExpired(outcome.getExpiredRows());
    tally.addAlreadyStored(outcome.getSkippedRows());
    tally.addHeld(outcome.getHeldRecords());
    stored(outcome.getRows() - outcome.getExpiredRows());
  }

  synchronized void stored(long rows) {
    tally.addStored(rows);
    if (rows == 0) {
      return;
    }
    storedAtNanos = ticker.read();
    if (storedAtNanos - periodStartNanos > PERIOD.toNanos()) {
      periodStartNanos = storedAtNanos;
      malformedBeforePeriod = tally.malformedInAll();
      storedInPeriod = 0;
    }
    storedInPeriod += rows;
  }

  void malformed(String place, MalformedException problem) {
    long count = tally.addMalformed(place, problem);
    if (Long.bitCount(count) == 1) {
      LOG.warn("{}: {}; {} such so far", name, RecordTally.describe(place, problem), count);
    }
  }

  /** Notes which of a sender's mappings found their fields in a batch that gave rows. */
  void mapped(String sender, Map<String, Boolean> matches) {
    if (unmatched.note(sender, matches)) {
      unmatched.trouble().ifPresent(why -> LOG.warn("{}: {}", name, why));
    }
  }

  boolean hasMatched(String sender, String mapping) {
    return unmatched.hasMatched(sender, mapping);
  }

  /** Makes a gap trouble, unless the network or the exporter has caused it. */
  void lost(Gap gap) {
    if (gap.cause() == GapCause.QUEUE_FULL) {
      missing("the store fell behind, and some were dropped", LOSS_IS_REPORTED_FOR);
    } else if (gap.cause() == GapCause.SOCKET_FULL) {
      missing(
          "the kernel dropped datagrams; raise net.core.rmem_max to 16 MB", LOSS_IS_REPORTED_FOR);
    }
  }

  void failing(Exception cause) {
    // The message of a file system's exception is only a path, so its class name is needed too.
    boolean clear = cause instanceof IOException && !(cause instanceof FileSystemException);
    String why = clear ? String.valueOf(cause.getMessage()) : cause.toString();
    if (trouble == null) {
      LOG.warn("{} is held up, and keeps trying: {}", name, why);
    }
    trouble = why;
  }

  /** Says, for some time, why records may be missing though the source works. Null unsays it. */
  synchronized void missing(@Nullable String why, Duration reportedFor) {
    if (why != null && missingRecords().isEmpty()) {
      LOG.warn("{}: records may be missing, since {}", name, why);
    }
    missing = why;
    missingUntilNanos = ticker.read() + reportedFor.toNanos();
  }

  void working() {
    if (trouble != null) {
      LOG.info("{} works again", name);
    }
    trouble = null;
  }
}
