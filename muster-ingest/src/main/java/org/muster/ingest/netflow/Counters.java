package org.muster.ingest.netflow;

import com.google.common.collect.ImmutableList;
import org.muster.ingest.totals.Volume;

/**
 * A record's packets and bytes. Totals repeat a flow's earlier records, so a counter is taken from
 * them only if it has no delta.
 */
record Counters(Volume deltas, Volume totals) {
  private static final int IPV6_HEADER_BYTES = 40;

  /** Geneve adds the most to a packet: 260 bytes, with Ethernet, UDP and IPv6 around them. */
  private static final int LONGEST_ENCAPSULATION_BYTES = 322;

  /** What a link of 576 bytes carries beside the longest IPv4 header. */
  private static final double SHORTEST_FULL_FRAGMENT_BYTES = 512;

  /** The elements that can give one counter, with the nearest to the schema's meaning first. */
  private record Counter(ImmutableList<Element> deltas, ImmutableList<Element> totals) {
    long delta(DataRecord record) {
      return first(record, deltas);
    }

    long total(DataRecord record) {
      return hasAny(record, deltas) ? 0 : first(record, totals);
    }

    boolean isIn(DataRecord record) {
      return hasAny(record, deltas) || hasAny(record, totals);
    }
  }

  private static final Counter PACKETS =
      new Counter(
          ImmutableList.of(
              Element.PACKETS,
              Element.INITIATOR_PACKETS,
              Element.OUT_PACKETS,
              Element.OTHER_PACKETS),
          ImmutableList.of(Element.TOTAL_PACKETS, Element.OTHER_TOTAL_PACKETS));
  private static final Counter BYTES =
      new Counter(
          ImmutableList.of(
              Element.BYTES,
              Element.INITIATOR_BYTES,
              Element.OUT_BYTES,
              Element.LAYER_2_BYTES,
              Element.OTHER_BYTES),
          ImmutableList.of(Element.TOTAL_BYTES, Element.OTHER_TOTAL_BYTES));
  private static final Counter PACKETS_BACK =
      new Counter(
          ImmutableList.of(Element.REVERSE_PACKETS, Element.OTHER_REVERSE_PACKETS),
          ImmutableList.of(Element.REVERSE_TOTAL_PACKETS, Element.OTHER_REVERSE_TOTAL_PACKETS));
  private static final Counter BYTES_BACK =
      new Counter(
          ImmutableList.of(Element.REVERSE_BYTES, Element.OTHER_REVERSE_BYTES),
          ImmutableList.of(Element.REVERSE_TOTAL_BYTES, Element.OTHER_REVERSE_TOTAL_BYTES));

  private static final ImmutableList<Element> PACKET_LENGTHS =
      ImmutableList.of(Element.IP_LENGTH, Element.FRAME_LENGTH);
  private static final ImmutableList<Element> PLAIN_DELTAS =
      ImmutableList.of(
          Element.BYTES,
          Element.PACKETS,
          Element.OUT_BYTES,
          Element.OUT_PACKETS,
          Element.LAYER_2_BYTES,
          Element.OTHER_BYTES,
          Element.OTHER_PACKETS);

  /**
   * @param outIsReply the exporter puts the opposite direction in elements 23 and 24
   */
  static Counters of(DataRecord record, boolean outIsReply) {
    Volume totals =
        new Volume(
            PACKETS.total(record),
            BYTES.total(record),
            PACKETS_BACK.total(record),
            BYTES_BACK.total(record));
    if (outIsReply) {
      return new Counters(
          new Volume(
              record.get(Element.PACKETS),
              record.get(Element.BYTES),
              record.get(Element.OUT_PACKETS),
              record.get(Element.OUT_BYTES)),
          totals);
    }
    if (!BYTES.isIn(record) && !PACKETS.isIn(record) && packetLength(record) != 0) {
      // RFC 5476 reports single packets, which have a length in place of counters.
      return new Counters(new Volume(1, packetLength(record), 0, 0), totals);
    }
    return new Counters(
        new Volume(
            PACKETS.delta(record),
            BYTES.delta(record),
            PACKETS_BACK.delta(record),
            BYTES_BACK.delta(record)),
        totals);
  }

  /** Returns whether elements 23 and 24 come beside 1 and 2, and could be the reply. */
  static boolean haveOutCounts(DataRecord record) {
    return (isBeside(record, Element.BYTES, Element.OUT_BYTES)
            || isBeside(record, Element.PACKETS, Element.OUT_PACKETS))
        && !areTwoWay(record);
  }

  /** Returns whether elements 23 and 24 are neither empty nor a repeat of 1 and 2. */
  static boolean haveOwnOutCounts(DataRecord record) {
    return differ(record, Element.BYTES, Element.OUT_BYTES)
        || differ(record, Element.PACKETS, Element.OUT_PACKETS);
  }

  /** Returns whether more went out than a tunnel could have made of what came in. */
  static boolean haveMoreOutThanIn(DataRecord record) {
    double fragments =
        2.0 * record.get(Element.PACKETS)
            + record.get(Element.BYTES) / SHORTEST_FULL_FRAGMENT_BYTES;
    double packets = Math.min((double) record.get(Element.OUT_PACKETS), fragments);
    double headers =
        LONGEST_ENCAPSULATION_BYTES
            * Math.max(packets, (double) Math.max(1, record.get(Element.PACKETS)));
    return record.get(Element.BYTES) != 0
        && (record.get(Element.OUT_BYTES) > record.get(Element.BYTES) + headers
            || record.get(Element.OUT_PACKETS) > fragments);
  }

  /** Returns whether the same packets may have gone out, with a tunnel's headers or without. */
  static boolean mayDifferByATunnel(DataRecord record) {
    long packets = record.get(Element.PACKETS);
    long shed = record.get(Element.BYTES) - record.get(Element.OUT_BYTES);
    return record.get(Element.BYTES) != 0
        && (shed < 0
            ? record.get(Element.OUT_PACKETS) >= packets
            : record.get(Element.OUT_PACKETS) == packets)
        && shed <= LONGEST_ENCAPSULATION_BYTES * (double) Math.max(1, packets);
  }

  /** Returns whether the record describes both directions, as RFC 5103 and Cisco's firewalls do. */
  static boolean areTwoWay(DataRecord record) {
    return record.has(Element.INITIATOR_BYTES)
        || record.has(Element.INITIATOR_PACKETS)
        || (BYTES_BACK.isIn(record) && !hasOnlyAnEmptyCountBack(record));
  }

  /** Huawei's one-way records count packets one way only, and have a zero in element 232. */
  private static boolean hasOnlyAnEmptyCountBack(DataRecord record) {
    return PACKETS.isIn(record)
        && !PACKETS_BACK.isIn(record)
        && BYTES_BACK.delta(record) + BYTES_BACK.total(record) == 0;
  }

  /** Returns whether the record has counters of which each byte is reported just once. */
  static boolean havePlainDeltas(DataRecord record) {
    return hasAny(record, PLAIN_DELTAS);
  }

  private static boolean differ(DataRecord record, Element in, Element out) {
    return isBeside(record, in, out) && record.get(in) != record.get(out);
  }

  private static boolean isBeside(DataRecord record, Element in, Element out) {
    return record.get(out) != 0 && record.has(in);
  }

  private static long packetLength(DataRecord record) {
    return record.get(Element.IPV6_PAYLOAD_LENGTH) != 0
        ? record.get(Element.IPV6_PAYLOAD_LENGTH) + IPV6_HEADER_BYTES
        : first(record, PACKET_LENGTHS);
  }

  private static long first(DataRecord record, ImmutableList<Element> elements) {
    for (int i = 0; i < elements.size(); i++) {
      if (record.get(elements.get(i)) != 0) {
        return record.get(elements.get(i));
      }
    }
    return 0;
  }

  private static boolean hasAny(DataRecord record, ImmutableList<Element> elements) {
    for (int i = 0; i < elements.size(); i++) {
      if (record.has(elements.get(i))) {
        return true;
      }
    }
    return false;
  }
}
