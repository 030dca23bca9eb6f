package org.muster.peer.policy;

import java.util.List;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;

/**
 * How much one value of a column can tell whoever reads it. All figures are in bits, and may be
 * infinite.
 *
 * @param bits all that the value can carry
 * @param identifying how much of that can say who or when. An address or an exact time counts as
 *     {@link #IDENTIFIER}
 * @param additive the width of a sum of these values, or 0 if a sum could be made to hold anything
 * @param growth how much wider than {@code additive} the plan can have made such a sum, by scaling
 *     or repeating its terms. A plan can use that room to pack other values
 * @param isTotal whether the value is already a sum or a count
 * @param detail the finest thing that the value says about one record
 */
record Weight(
    double bits,
    double identifying,
    double additive,
    double growth,
    boolean isTotal,
    Detail detail) {

  /** From coarse to fine. */
  enum Detail {
    /** A service, a verdict, a period or a total. */
    SUMMARY,
    /** One flow's size or duration. */
    SIZE,
    /** A record's time, exactly as it is stored. */
    TIME,
    /** A record's free text, exactly as it is stored. */
    TEXT,
    /**
     * An address or a source port, or anything made from one, from an exact time or from free text.
     */
    IDENTITY;

    boolean identifies() {
      return this == TIME || this == TEXT || this == IDENTITY;
    }

    /** Of a value that can be either. */
    Detail or(Detail other) {
      return this == other ? this : and(other);
    }

    /** Of a value that is computed from both. */
    Detail and(Detail other) {
      if (identifies() || other.identifies()) {
        return IDENTITY;
      }
      return this == SIZE ? this : other;
    }
  }

  static final double IDENTIFIER = 32;

  /** A count is as wide as the rows that a plan has time to produce for it. */
  static final double COUNT_BITS = 24;

  /**
   * Real totals are narrower, but the asker can put any sizes in its own logs, and have another
   * site's addresses pick which of them are added up.
   */
  private static final double SUM_BITS = 64;

  /** The same for durations, which are stored in 32 bits. */
  private static final double SHORT_SUM_BITS = 48;

  /**
   * A value that a plan has built can hold addresses and times without their redundant bits, so
   * each of its bits counts as this many.
   */
  private static final double PACKING = 2;

  private static final double WIDE_BITS = 16;

  static final Weight CONSTANT = new Weight(0, 0, 0, 0, false, Detail.SUMMARY);
  static final Weight COUNT = new Weight(COUNT_BITS, 0, COUNT_BITS, 0, true, Detail.SUMMARY);
  static final Weight ADDRESS = new Weight(IDENTIFIER, IDENTIFIER, 0, 0, false, Detail.IDENTITY);
  static final Weight SITE = new Weight(12, 0, 0, 0, false, Detail.SUMMARY);

  /** One text can name thousands of addresses, so only a length in bytes bounds it. */
  static final Weight FREE_TEXT = packed(Double.POSITIVE_INFINITY, Detail.TEXT);

  static Weight of(StoredColumn column) {
    return switch (Schema.role(column.name().substring(column.name().indexOf('.') + 1))) {
      case SITE -> SITE;
      case REPLY -> new Weight(2, 0, 0, 0, false, Detail.SUMMARY);
      case DESTINATION_PORT,
          PROTOCOL,
          TCP_FLAGS,
          SAMPLING,
          DIRECTION,
          CHOICE,
          SITE_KIND,
          SITE_REGION ->
          new Weight(16, 0, 0, 0, false, Detail.SUMMARY);
      case BYTES, PACKETS -> new Weight(32, 0, SUM_BITS, 0, false, Detail.SIZE);
      case DURATION -> new Weight(32, 0, SHORT_SUM_BITS, 0, false, Detail.SIZE);
      case TIME, ENTRY_TIME -> new Weight(IDENTIFIER, IDENTIFIER, 0, 0, false, Detail.TIME);
      case SOURCE_PORT -> new Weight(16, 0, 0, 0, false, Detail.IDENTITY);
      case SOURCE, DESTINATION, NETWORK -> ADDRESS;
      case FREE_TEXT, COMMENT -> FREE_TEXT;
    };
  }

  /** A constant tells nothing, but a sum of it is a count that has been scaled. */
  static Weight ofWholeNumber(double magnitude) {
    return new Weight(0, 0, COUNT_BITS, log2(Math.abs(magnitude)), false, Detail.SUMMARY);
  }

  /** A value of this many bits, all of which the plan can fill as it likes. */
  static Weight packed(double bits, Detail detail) {
    return new Weight(bits, PACKING * bits, 0, 0, false, detail);
  }

  /** A function tells no more than its arguments do, and no more than its type holds. */
  static Weight computed(List<Weight> arguments, Type type) {
    double bits = 0;
    double identifying = 0;
    Detail detail = Detail.SUMMARY;
    for (Weight argument : arguments) {
      bits += argument.bits;
      identifying += argument.identifying;
      detail = detail.and(argument.detail);
    }
    double capacity = capacity(type);
    return new Weight(
        Math.min(bits, capacity), Math.min(identifying, PACKING * capacity), 0, 0, false, detail);
  }

  static double capacity(Type type) {
    return switch (type.getKind()) {
      case BOOLEAN -> 2;
      case INTEGER, DATE -> 32;
      case BIGINT, DOUBLE, TIMESTAMP, INTERVAL -> 64;
      case HUGEINT, DECIMAL -> 128;
      case INET, CIDR -> 137;
      case TEXT, UNRECOGNIZED -> Double.POSITIVE_INFINITY;
    };
  }

  /** The base 2 logarithm, or 0 for anything below 1. */
  static double log2(double number) {
    return Math.log(Math.max(1, number)) / Math.log(2);
  }

  boolean hasAnyLength() {
    return Double.isInfinite(bits);
  }

  /** A value that is either this one or the other. */
  Weight or(Weight other) {
    return new Weight(
        Math.max(bits, other.bits),
        Math.max(identifying, other.identifying),
        additive == 0 || other.additive == 0 ? 0 : Math.max(additive, other.additive),
        Math.max(growth, other.growth),
        isTotal || other.isTotal,
        detail.or(other.detail));
  }

  /** This value, which is known to carry no more than the other. */
  Weight atMost(Weight other) {
    return new Weight(
        Math.min(bits, other.bits),
        Math.min(identifying, other.identifying),
        additive,
        growth,
        isTotal,
        detail);
  }

  /**
   * This value or NULL. That is one more value each time, because the plan can have replaced an
   * earlier NULL by a constant. For a wide value, one more is negligible.
   */
  Weight orNull() {
    return bits < WIDE_BITS ? fromOneOf(1 + Math.pow(2, -bits)) : this;
  }

  /** A value that comes from one of several places, each with a value like this one. */
  Weight fromOneOf(double places) {
    double choice = log2(places);
    return new Weight(
        bits + choice, identifying + PACKING * choice, additive, growth, isTotal, detail);
  }

  /** This value, whose sums are as wide as those of the other. */
  Weight summingLike(Weight other) {
    return new Weight(bits, identifying, other.additive, other.growth, other.isTotal, detail);
  }

  /** This product of two terms, whose sums are as wide as both of theirs together. */
  Weight summingLikeProductOf(Weight one, Weight other) {
    if (one.additive == 0 || other.additive == 0) {
      return this;
    }
    Weight narrow = one.additive < other.additive || one.bits == 0 ? one : other;
    double wider = one.growth + other.growth + (narrow.bits == 0 ? 0 : narrow.additive);
    return new Weight(
        bits, identifying, Math.max(one.additive, other.additive), wider, true, detail);
  }

  /** This value, in a relation that can hold each row this many times. */
  Weight repeated(double times) {
    double wider = isTotal ? Math.min(log2(times), COUNT_BITS) : 0;
    return new Weight(bits, identifying, additive, growth + wider, isTotal, detail);
  }

  Weight summed(Type type) {
    double capacity = capacity(type);
    if (additive == 0 && identifying == 0 && !detail.identifies()) {
      // A sum of ratios, say. It is charged for all its bits, but no address or time went into it.
      return new Weight(capacity, 0, capacity, 0, true, Detail.SUMMARY);
    }
    if (additive == 0 || additive + growth > capacity) {
      return packed(capacity, aggregated().detail);
    }
    return new Weight(additive + growth, PACKING * growth, additive, growth, true, Detail.SUMMARY);
  }

  /** The least or the greatest of these values. */
  Weight aggregated() {
    Detail coarser = detail == Detail.SIZE ? Detail.SUMMARY : detail;
    return new Weight(bits, identifying, additive, growth, isTotal, coarser);
  }

  /** The identifying bits, if the plan can have written addresses into any value. */
  double identifyingIfRecoded() {
    return identifying == bits ? identifying : Math.max(identifying, PACKING * bits);
  }
}
