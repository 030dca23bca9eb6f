package org.muster.store.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.store.batches.Gap;
import org.muster.store.segments.Period;

/**
 * The state of a store after one batch: all that is needed to name that snapshot and to read it.
 *
 * @param chain a hash over the site's name and the rows of every batch so far. It depends on the
 *     content and not on a counter, so a site that lost its disk cannot give an old ID a new
 *     meaning
 * @param blocklistSequence the batch that holds the blocklist; 0 if none does
 */
public record Head(
    long sequence,
    ByteString chain,
    long blocklistSequence,
    RecordTimes times,
    Cuts cuts,
    Doubts doubts) {

  /**
   * What has been taken from the batches.
   *
   * @param retainedFromMillis older log records are gone, even those yet to come; or {@link #NEVER}
   * @param completeFromMillis the limit on size has withdrawn older ones; or {@link #NEVER}
   * @param withdrawalSequence the last withdrawal that is honoured; 0 if none is
   */
  public record Cuts(long retainedFromMillis, long completeFromMillis, long withdrawalSequence) {
    public static final Cuts NONE = new Cuts(NEVER, NEVER, 0);

    /** Whether these leave rows that the others take. */
    public boolean precede(Cuts others) {
      return retainedFromMillis < others.retainedFromMillis
          || withdrawalSequence < others.withdrawalSequence;
    }
  }

  /**
   * What the batches may lack.
   *
   * @param lastGapMillis no gap ends later; {@link #NEVER} if there has been none
   */
  public record Doubts(long heldRecords, long lastGapMillis) {
    public Doubts holding(long more) {
      return new Doubts(heldRecords + more, lastGapMillis);
    }

    public Doubts and(Gap gap) {
      return new Doubts(heldRecords, Math.max(lastGapMillis, gap.toMillis()));
    }
  }

  public static final long NEVER = Long.MIN_VALUE;

  /** A record that is further ahead of the site's clock says nothing of how current its feed is. */
  public static final Duration FAR_AHEAD = Duration.ofMinutes(10);

  /** Every manifest lists one ID for each site, and random bytes do not compress. */
  private static final int ID_BYTES = 12;

  private static final int NO_TABLE = -1;

  public static Head empty(String site) {
    return new Head(
        0,
        shorten(Hashing.sha256().hashString(site, UTF_8)),
        0,
        RecordTimes.NONE,
        Cuts.NONE,
        new Doubts(0, NEVER));
  }

  /** Every question pins a head, and the quick compiler makes a record's own hash slow. */
  @Override
  public int hashCode() {
    return Long.hashCode(sequence);
  }

  public long retainedFromMillis() {
    return cuts.retainedFromMillis();
  }

  /** What is carried over from one snapshot to another must start afresh if this differs. */
  public long withdrawalSequence() {
    return cuts.withdrawalSequence();
  }

  public long heldRecords() {
    return doubts.heldRecords();
  }

  /** The chain itself, until retention or a later withdrawal drops something. */
  public ByteString snapshot() {
    boolean lacksRowsWithdrawnSince = withdrawalSequence() > sequence;
    if (retainedFromMillis() == NEVER && !lacksRowsWithdrawnSince) {
      return chain;
    }
    Hasher hasher =
        Hashing.sha256().newHasher().putBytes(chain.toByteArray()).putLong(retainedFromMillis());
    return shorten(
        (lacksRowsWithdrawnSince ? hasher.putLong(withdrawalSequence()) : hasher).hash());
  }

  /** The time of the oldest flow or firewall record. */
  public Optional<Long> oldestRecord() {
    return ifRetained(times.oldestMillis());
  }

  /** The time of the newest flow or firewall record. */
  public Optional<Long> newestRecord() {
    return ifRetained(times.newestMillis());
  }

  /** The same, of the records that were not dated far ahead when they were stored. */
  public Optional<Long> newestTimelyRecord() {
    return ifRetained(times.newestTimelyMillis());
  }

  private Optional<Long> ifRetained(long millis) {
    return millis != NEVER && millis >= retainedFromMillis()
        ? Optional.of(millis)
        : Optional.empty();
  }

  boolean onlyAddsRecordsTo(Head earlier) {
    return sequence > earlier.sequence
        && blocklistSequence == earlier.blocklistSequence
        && cuts.equals(earlier.cuts)
        && doubts.equals(earlier.doubts);
  }

  public Head after(Table table, HashCode content, RecordTimes added) {
    long blocklist = table == Table.BLOCKLIST ? sequence + 1 : blocklistSequence;
    return new Head(
        sequence + 1, link(table.getNumber(), content), blocklist, times.and(added), cuts, doubts);
  }

  public Head afterWithdrawal(HashCode content, long blocklist, long completeFromMillis) {
    return new Head(
        sequence + 1,
        link(NO_TABLE, content),
        blocklist,
        times,
        new Cuts(retainedFromMillis(), completeFromMillis, sequence + 1),
        doubts);
  }

  public Head afterDroppingHeld(HashCode content) {
    return new Head(sequence + 1, link(NO_TABLE, content), blocklistSequence, times, cuts, doubts);
  }

  public Head retainingFrom(long millis) {
    return with(new Cuts(millis, cuts.completeFromMillis(), withdrawalSequence()));
  }

  public Head with(Cuts other) {
    return new Head(sequence, chain, blocklistSequence, times, other, doubts);
  }

  public Head with(RecordTimes other) {
    return new Head(sequence, chain, blocklistSequence, other, cuts, doubts);
  }

  public Head with(Doubts other) {
    return new Head(sequence, chain, blocklistSequence, times, cuts, other);
  }

  public CoveredSite describe(String site) {
    CoveredSite.Builder covered =
        CoveredSite.newBuilder().setSite(site).setSequence(sequence).setSnapshot(snapshot());
    newestRecord().ifPresent(covered::setNewestRecordMillis);
    long completeFrom = Math.max(retainedFromMillis(), cuts.completeFromMillis());
    if (completeFrom != NEVER) {
      covered.setRetainedFromMillis(completeFrom);
    }
    return covered.build();
  }

  private ByteString link(int table, HashCode content) {
    return shorten(
        Hashing.sha256()
            .newHasher()
            .putBytes(chain.toByteArray())
            .putInt(table)
            .putBytes(content.asBytes())
            .hash());
  }

  /** The times of the log records that retention has left. */
  Period retained() {
    return retainedFromMillis() == NEVER
        ? Period.ALWAYS
        : new Period(retainedFromMillis() * 1000, Long.MAX_VALUE);
  }

  private static ByteString shorten(HashCode hash) {
    return ByteString.copyFrom(hash.asBytes(), 0, ID_BYTES);
  }
}
