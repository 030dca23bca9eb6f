package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;

/**
 * The state of a store after one batch: all that is needed to name that snapshot and to read it.
 *
 * @param chain a hash over the site's name and the rows of every batch so far. It depends on the
 *     content and not on a counter, so a site that lost its disk cannot give an old ID a new
 *     meaning
 * @param blocklistSequence the batch that holds the blocklist; 0 if none does
 * @param newestRecordMillis {@link #NEVER} if no log record has come
 * @param newestTimelyMillis the same, without records that were dated far ahead when they came
 * @param retainedFromMillis older log records are gone; {@link #NEVER} if none is
 */
public record Head(
    long sequence,
    ByteString chain,
    long blocklistSequence,
    long newestRecordMillis,
    long newestTimelyMillis,
    long retainedFromMillis) {

  static final long NEVER = Long.MIN_VALUE;

  /** A record that is further ahead of the site's clock says nothing of how current its feed is. */
  static final Duration FAR_AHEAD = Duration.ofMinutes(10);

  /** Every manifest lists one ID for each site, and random bytes do not compress. */
  private static final int ID_BYTES = 12;

  static Head empty(String site) {
    return new Head(0, shorten(Hashing.sha256().hashString(site, UTF_8)), 0, NEVER, NEVER, NEVER);
  }

  /** The chain itself, until retention drops something. */
  public ByteString snapshot() {
    if (retainedFromMillis == NEVER) {
      return chain;
    }
    return shorten(
        Hashing.sha256()
            .newHasher()
            .putBytes(chain.toByteArray())
            .putLong(retainedFromMillis)
            .hash());
  }

  /** The time of the newest flow or firewall record. */
  public Optional<Long> newestRecord() {
    return ifRetained(newestRecordMillis);
  }

  /** The same, of the records that were not dated far ahead when they were stored. */
  public Optional<Long> newestTimelyRecord() {
    return ifRetained(newestTimelyMillis);
  }

  private Optional<Long> ifRetained(long millis) {
    return millis != NEVER && millis >= retainedFromMillis ? Optional.of(millis) : Optional.empty();
  }

  Head after(Table table, HashCode content, long newestMillis, long timelyMillis) {
    HashCode link =
        Hashing.sha256()
            .newHasher()
            .putBytes(chain.toByteArray())
            .putInt(table.getNumber())
            .putBytes(content.asBytes())
            .hash();
    return new Head(
        sequence + 1,
        shorten(link),
        table == Table.BLOCKLIST ? sequence + 1 : blocklistSequence,
        Math.max(newestRecordMillis, newestMillis),
        Math.max(newestTimelyMillis, timelyMillis),
        retainedFromMillis);
  }

  Head retainingFrom(long millis) {
    return new Head(
        sequence, chain, blocklistSequence, newestRecordMillis, newestTimelyMillis, millis);
  }

  CoveredSite describe(String site) {
    CoveredSite.Builder covered =
        CoveredSite.newBuilder().setSite(site).setSequence(sequence).setSnapshot(snapshot());
    newestRecord().ifPresent(covered::setNewestRecordMillis);
    if (retainedFromMillis != NEVER) {
      covered.setRetainedFromMillis(retainedFromMillis);
    }
    return covered.build();
  }

  /** The times of the log records that retention has left. */
  Period retained() {
    return retainedFromMillis == NEVER
        ? Period.ALWAYS
        : new Period(retainedFromMillis * 1000, Long.MAX_VALUE);
  }

  private static ByteString shorten(HashCode hash) {
    return ByteString.copyFrom(hash.asBytes(), 0, ID_BYTES);
  }
}
