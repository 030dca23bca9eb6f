package org.muster.site.policy;

import org.jspecify.annotations.Nullable;

/**
 * What one column of a plan can give away.
 *
 * @param plain the stored column that this one is, unchanged, if it is one
 * @param sources the {@link StoredColumn#bit}s of all that its value was made from
 * @param traits a set of the constants here
 */
record Lineage(@Nullable StoredColumn plain, long sources, int traits) {
  static final Lineage CONSTANT = new Lineage(null, 0, 0);

  static final int SOURCE = 1;
  static final int DESTINATION = 2;

  /** One record's time, to better than a minute. */
  static final int MOMENT = 4;

  /** A group's first, last or mean time, which is one record's when the group is small. */
  static final int SPAN = 8;

  /** A value that tells one record from its like, so that two answers could be joined on it. */
  static final int FINGERPRINT = 16;

  static Lineage of(StoredColumn column) {
    int traits =
        switch (column.name()) {
          case "flows.src_ip", "firewall.src_ip" -> SOURCE;
          case "flows.dst_ip", "firewall.dst_ip" -> DESTINATION;
          case "flows.ts", "firewall.ts" -> MOMENT;
          case "flows.src_port",
              "firewall.src_port",
              "flows.bytes",
              "flows.packets",
              "flows.duration_ms" ->
              FINGERPRINT;
          default -> 0;
        };
    return new Lineage(column, column.bit(), traits);
  }

  /** Of a value that is computed from this one and the other. */
  Lineage and(Lineage other) {
    return new Lineage(null, sources | other.sources, traits | other.traits);
  }

  /** Of this same value, once it is known to go with the other. */
  Lineage tiedTo(Lineage other) {
    return new Lineage(plain, sources | other.sources, traits | other.traits);
  }

  Lineage without(int lostTraits) {
    return new Lineage(null, sources, traits & ~lostTraits);
  }

  /** Of a sum, a least or a greatest value. */
  Lineage aggregated() {
    int span = has(MOMENT) ? SPAN : 0;
    return new Lineage(null, sources, (traits & ~(MOMENT | FINGERPRINT)) | span);
  }

  /** The class of a row with these traits. */
  Resource detail() {
    boolean oneEnd = has(SOURCE | DESTINATION);
    boolean bothEnds = has(SOURCE) && has(DESTINATION);
    if ((oneEnd && has(MOMENT)) || (bothEnds && has(SPAN | FINGERPRINT))) {
      return Resource.RECORD_ROWS;
    }
    boolean telling = bothEnds || (has(FINGERPRINT) && (oneEnd || has(MOMENT)));
    return telling ? Resource.PAIR_ROWS : Resource.SUMMARY_ROWS;
  }

  /** Whether it tells nothing of a log record's ends, time or size. */
  boolean isAnonymous() {
    return traits == 0;
  }

  boolean has(int anyOf) {
    return (traits & anyOf) != 0;
  }
}
