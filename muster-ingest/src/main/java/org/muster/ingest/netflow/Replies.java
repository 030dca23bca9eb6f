package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.ingest.ExporterSettings.OutCounters;
import org.muster.ingest.RecordSink;
import org.muster.ingest.Setting;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Settlement;

/**
 * Learns which templates have the reply in elements 23 and 24. In version 9, nProbe and Meraki put
 * it there, FortiGate repeats 1 and 2 there, and a router that states the direction uses them for a
 * flow that it saw leave. IPFIX defines them as what is left of the same flow after the device,
 * which nProbe disregards. The setting {@code out_counters} outweighs what is learned.
 */
final class Replies {
  /** A FortiGate never shows a reply, so what is held in wait for one must be bounded. */
  private static final int MOST_EQUAL_REPLIES = 200_000;

  /** A template takes one such share of the room that is left, so that later ones find some. */
  private static final int SHARES = 9;

  enum Presence {
    NONE,

    /** The operator says that equal counts are a repeat. */
    REPEATED,

    /** The operator says that the counts are never a reply. */
    SAME_FLOW,
    EQUAL_OR_REPEATED,
    POSSIBLE,
    /** They stand alone, and so make the record's own row, though they may be its reply. */
    ALONE,
    CERTAIN
  }

  /**
   * Whether one record has a reply in those elements.
   *
   * @param template the fingerprint of its exporter and layout
   */
  record Reading(Presence presence, long template, String sender, long exportMillis) {
    private static final Reading NO_REPLY = new Reading(Presence.NONE, 0, "", 0);

    boolean isCertain() {
      return presence == Presence.CERTAIN;
    }
  }

  /** The templates that have proved to have replies. */
  private final Cache<Long, Boolean> proved = Numbering.bounded();

  /** For each template that has not, how many equal replies are held. */
  private final Multiset<Long> kept = HashMultiset.create();

  /** For each template whose meaning is known, how many of its records have come since then. */
  private final Cache<Long, Long> settled = Numbering.bounded();

  /** Release 0.3.0 has dropped equal replies of these templates since these times, with no gap. */
  private final Map<Long, Long> droppedSince = new HashMap<>();

  private long changes;

  Reading read(Header header, Template template, DataRecord record, @Nullable OutCounters stated) {
    Exporter exporter = header.exporter();

    if (!Counters.haveOutCounts(record)) {
      return Reading.NO_REPLY;
    }
    boolean onlyOut = record.get(Element.BYTES) == 0;
    if (stated != OutCounters.REPLY
        && onlyOut
        && !exporter.isIpfix()
        && record.has(Element.FLOW_DIRECTION)) {
      return Reading.NO_REPLY;
    }
    long key = fingerprint(exporter, template);
    boolean differ = Counters.haveOwnOutCounts(record);
    Presence presence;
    if (stated == OutCounters.SAME_FLOW) {
      presence = Presence.SAME_FLOW;
    } else if (stated == OutCounters.REPEAT && !differ) {
      presence = Presence.REPEATED;
    } else if (stated == OutCounters.REPLY || (stated == null && isProved(key, exporter, record))) {
      presence = Presence.CERTAIN;
    } else if (differ) {
      boolean hasLeft = stated != null || record.has(Element.FLOW_DIRECTION);
      presence = !onlyOut ? Presence.POSSIBLE : hasLeft ? Presence.NONE : Presence.ALONE;
    } else {
      presence = Presence.EQUAL_OR_REPEATED;
    }
    return new Reading(presence, key, exporter.sender(), header.exportMillis());
  }

  private boolean isProved(long template, Exporter exporter, DataRecord record) {
    boolean isProof =
        Counters.haveOwnOutCounts(record)
            && (Counters.haveMoreOutThanIn(record)
                || (!exporter.isIpfix() && !Counters.mayDifferByATunnel(record)));
    // What release 0.2.0 took for proof in IPFIX may have been a tunnel.
    long proof = exporter.isIpfix() ? ~template : template;
    if (isProof && proved.asMap().putIfAbsent(proof, true) == null) {
      changes++;
    }
    return proved.getIfPresent(proof) != null;
  }

  /** Holds a reply that is in doubt, or settles those that the record decides. */
  void passOn(
      Reading reading, Flow request, DataRecord record, Supplier<String> raw, RecordSink sink) {
    Long since = droppedSince.remove(reading.template());
    if (since != null) {
      changes++;
      if (reading.presence() != Presence.REPEATED && reading.presence() != Presence.SAME_FLOW) {
        sink.missing(
            new Gap(Table.FLOWS, since, reading.exportMillis(), GapCause.HELD_AREA_FULL, null));
      }
    }
    switch (reading.presence()) {
      case NONE -> {}
      case ALONE -> {
        sink.lacks(reading.sender(), Setting.OUT_COUNTERS);
        long start = request.timeMillis();
        sink.remark(new Gap(Table.FLOWS, start, start, GapCause.ASSUMED_DIRECTION, null));
      }
      case EQUAL_OR_REPEATED -> keep(reading, replyTo(request, record), sink);
      case POSSIBLE ->
          sink.remark(
              new HeldRecord(
                  HoldCause.POSSIBLE_REPLY,
                  Long.toHexString(reading.template()),
                  raw.get(),
                  List.of(replyTo(request, record))));
      case CERTAIN, REPEATED, SAME_FLOW -> settle(reading, sink);
    }
  }

  private void keep(Reading reading, Flow reply, RecordSink sink) {
    sink.lacks(reading.sender(), Setting.OUT_COUNTERS);
    long template = reading.template();
    HeldRecord held =
        new HeldRecord(HoldCause.EQUAL_COUNTS, Long.toHexString(template), "", List.of(reply));
    if (SHARES * kept.count(template) < MOST_EQUAL_REPLIES - kept.size()) {
      kept.add(template);
      changes++;
      sink.remark(held);
    } else {
      sink.missing(held.asGap(GapCause.HELD_AREA_FULL, reading.exportMillis()));
    }
  }

  private void settle(Reading reading, RecordSink sink) {
    long template = reading.template();
    changes += kept.setCount(template, 0);
    // It is said again now and then, since a full queue or a crash may have lost it.
    if (LongMath.isPowerOfTwo(settled.asMap().merge(template, 1L, Long::sum))) {
      String subject = Long.toHexString(template);
      sink.remark(new Settlement(HoldCause.EQUAL_COUNTS, subject, reading.isCertain()));
      if (reading.presence() != Presence.REPEATED) {
        sink.remark(new Settlement(HoldCause.POSSIBLE_REPLY, subject, reading.isCertain()));
      }
    }
  }

  /** Has each template's next record settle what is held, under settings that may have changed. */
  void settleAgain() {
    settled.invalidateAll();
  }

  private static Flow replyTo(Flow request, DataRecord record) {
    return Counters.of(record, true).deltas().rowsOf(request, null).getLast();
  }

  void learnFrom(Replies other) {
    proved.putAll(other.proved.asMap());
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    saved
        .addAllWithReplies(proved.asMap().keySet())
        .putAllEqualCountsSince(droppedSince)
        .addAllEqualRepliesLost(droppedSince.keySet());
    kept.forEachEntry(saved::putEqualRepliesKept);
  }

  void restore(SavedTemplates saved) {

    saved.getEqualRepliesKeptMap().forEach(kept::setCount);
    saved
        .getEqualRepliesLostList()
        .forEach(
            template ->
                droppedSince.put(template, saved.getEqualCountsSinceOrDefault(template, 0)));
    saved.getWithRepliesList().forEach(template -> proved.put(template, true));
  }

  /**
   * A template's number may be used again for another layout. This is stored, so must not change.
   */
  private static long fingerprint(Exporter exporter, Template template) {
    return exporter.fingerprint()
        ^ Hashing.farmHashFingerprint64().hashBytes(template.record().toByteArray()).asLong();
  }
}
