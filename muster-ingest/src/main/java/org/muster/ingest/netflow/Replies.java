package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.function.Supplier;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.ingest.RecordSink;
import org.muster.store.Gap;
import org.muster.store.GapCause;
import org.muster.store.HeldRecord;
import org.muster.store.HoldCause;
import org.muster.store.Settlement;

/**
 * Learns which templates have the reply in elements 23 and 24. In version 9, nProbe and Meraki put
 * it there, FortiGate repeats 1 and 2 there, and a router that states the direction uses them for a
 * flow that it saw leave. IPFIX defines them as what is left of the same flow after the device,
 * which nProbe disregards.
 */
final class Replies {
  /** A FortiGate never shows a reply, so what is kept in wait for one must be bounded. */
  private static final int MOST_EQUAL_REPLIES = 200_000;

  /** A template takes one such share of the room that is left, so that later ones find some. */
  private static final int SHARES = 9;

  enum Presence {
    NONE,
    EQUAL_OR_REPEATED,
    POSSIBLE,
    CERTAIN
  }

  /**
   * Whether one record has a reply in those elements.
   *
   * @param template the fingerprint of its exporter and layout
   */
  record Reading(Presence presence, long template, long exportMillis) {
    private static final Reading NO_REPLY = new Reading(Presence.NONE, 0, 0);

    boolean isCertain() {
      return presence == Presence.CERTAIN;
    }
  }

  /** For each template that has proved to have replies, how many it has given in this process. */
  private final Cache<Long, Long> proved = Numbering.bounded();

  /** For each template that has not, how many equal replies the store has set aside. */
  private final Multiset<Long> kept = HashMultiset.create();

  /** The time of each such template's earliest flow with equal counts, to the minute. */
  private final Cache<Long, Long> equalSince = Numbering.bounded();

  /** Those of them whose equal replies have not all been kept. */
  private final Cache<Long, Boolean> incomplete = Numbering.bounded();

  private final boolean isLive;
  private long changes;

  /**
   * @param isLive equal replies may be added later. A file's must stay with their own records,
   *     which another import may have stored, so a file is read ahead instead
   */
  Replies(boolean isLive) {
    this.isLive = isLive;
  }

  Reading read(Header header, Template template, DataRecord record) {
    Exporter exporter = header.exporter();
    long sent = header.exportMillis();
    if (!Counters.haveOutCounts(record)) {
      return Reading.NO_REPLY;
    }
    boolean onlyOut = record.get(Element.BYTES) == 0;
    if (onlyOut && !exporter.isIpfix() && record.has(Element.FLOW_DIRECTION)) {
      return Reading.NO_REPLY;
    }
    long key = fingerprint(exporter, template);
    boolean differ = Counters.haveOwnOutCounts(record);
    boolean isProof = differ && (!exporter.isIpfix() || Counters.haveMoreOutThanIn(record));
    // What release 0.2.0 took for proof in IPFIX may have been a tunnel.
    long proof = exporter.isIpfix() ? ~key : key;
    if (isProof && proved.asMap().putIfAbsent(proof, 0L) == null) {
      changes++;
    }
    if (proved.getIfPresent(proof) != null) {
      return new Reading(Presence.CERTAIN, key, sent);
    }
    if (!differ) {
      return isLive ? new Reading(Presence.EQUAL_OR_REPEATED, key, sent) : Reading.NO_REPLY;
    }
    // Counts that stand alone make the record's own row, so they cannot be a further one.
    return onlyOut ? Reading.NO_REPLY : new Reading(Presence.POSSIBLE, key, sent);
  }

  /** Holds or keeps a reply that is in doubt, or releases those that the record proves. */
  void passOn(
      Reading reading, Flow request, DataRecord record, Supplier<String> raw, RecordSink sink) {
    long template = reading.template();
    switch (reading.presence()) {
      case NONE -> {}
      case EQUAL_OR_REPEATED -> keep(template, replyTo(request, record), sink);
      case POSSIBLE ->
          sink.remark(
              new HeldRecord(
                  HoldCause.POSSIBLE_REPLY,
                  Long.toHexString(template),
                  raw.get(),
                  List.of(replyTo(request, record))));
      case CERTAIN -> release(template, reading.exportMillis(), sink);
    }
  }

  private void keep(long template, Flow reply, RecordSink sink) {
    Long since = equalSince.getIfPresent(template);
    if (since == null || reply.timeMillis() < since) {
      equalSince.put(template, Math.floorDiv(reply.timeMillis(), 60_000) * 60_000);
      changes++;
    }
    if (SHARES * kept.count(template) < MOST_EQUAL_REPLIES - kept.size()) {
      kept.add(template);
      changes++;
      sink.remark(
          new HeldRecord(HoldCause.EQUAL_COUNTS, Long.toHexString(template), "", List.of(reply)));
    } else if (incomplete.asMap().put(template, true) == null) {
      changes++;
    }
  }

  private void release(long template, long exportMillis, RecordSink sink) {
    kept.setCount(template, 0);
    Long since = equalSince.asMap().remove(template);
    if (since != null && incomplete.asMap().remove(template) != null) {
      sink.missing(
          new Gap(Table.FLOWS, since, Math.max(since, exportMillis), GapCause.MALFORMED, null));
    }

    // It is said again now and then, since a full queue or a crash may have lost it.
    if (LongMath.isPowerOfTwo(proved.asMap().merge(template, 1L, Long::sum))) {
      sink.remark(Settlement.store(HoldCause.POSSIBLE_REPLY, Long.toHexString(template)));
      if (isLive) {
        sink.remark(Settlement.store(HoldCause.EQUAL_COUNTS, Long.toHexString(template)));
      }
    }
  }

  private static Flow replyTo(Flow request, DataRecord record) {
    return Counters.of(record, true).deltas().rowsOf(request, null).getLast();
  }

  void learnFrom(Replies other) {
    other.proved.asMap().keySet().forEach(template -> proved.asMap().putIfAbsent(template, 0L));
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    saved
        .addAllWithReplies(proved.asMap().keySet())
        .putAllEqualCountsSince(equalSince.asMap())
        .addAllEqualRepliesLost(incomplete.asMap().keySet());
    kept.forEachEntry(saved::putEqualRepliesKept);
  }

  void restore(SavedTemplates saved) {
    equalSince.putAll(saved.getEqualCountsSinceMap());
    saved.getEqualRepliesKeptMap().forEach(kept::setCount);
    saved.getEqualRepliesLostList().forEach(template -> incomplete.put(template, true));
    saved.getWithRepliesList().forEach(template -> proved.put(template, 0L));
  }

  /**
   * A template's number may be used again for another layout. This is stored, so must not change.
   */
  private static long fingerprint(Exporter exporter, Template template) {
    return exporter.fingerprint()
        ^ Hashing.farmHashFingerprint64().hashBytes(template.record().toByteArray()).asLong();
  }
}
