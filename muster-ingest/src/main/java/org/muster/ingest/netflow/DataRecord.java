package org.muster.ingest.netflow;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One record's values. Reused from record to record. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box every value of every record.
final class DataRecord {
  private static final int ELEMENTS = Element.values().length;

  private final long[] values = new long[ELEMENTS];
  private final long[] highHalves = new long[ELEMENTS];
  private final boolean[] present = new boolean[ELEMENTS];
  private int templateId;
  private @Nullable ByteBuffer section;

  /** Begins a record of this template. */
  void clear(int template) {
    templateId = template;
    section = null;
    Arrays.fill(present, false);
  }

  int templateId() {
    return templateId;
  }

  /**
   * Sets an element's value. A template may name an element twice, as for a tunnel, and then the
   * first value that is set counts.
   */
  void set(Element element, long value) {
    if (get(element) == 0) {
      values[element.ordinal()] = value;
      present[element.ordinal()] = true;
    }
  }

  void setWide(Element element, long high, long low) {
    if (!has(element)) {
      highHalves[element.ordinal()] = high;
      set(element, low);
    }
  }

  /** Sets the first bytes of a sampled frame or packet. Of several, the first counts. */
  void setSection(Element element, ByteBuffer bytes) {
    if (section == null) {
      section = bytes;
      set(element, bytes.remaining());
    }
  }

  @Nullable ByteBuffer section() {
    return section;
  }

  boolean has(Element element) {
    return present[element.ordinal()];
  }

  /** Returns an element's value, or zero if it is absent. */
  long get(Element element) {
    return has(element) ? values[element.ordinal()] : 0;
  }

  long highHalf(Element element) {
    return highHalves[element.ordinal()];
  }

  /**
   * Returns the sampling rate that the record states. NetFlow gives the rate itself, and RFC 5477 a
   * ratio or a probability, which is rounded.
   */
  @Nullable Integer statedRate() {
    double rate = (double) get(Element.SAMPLING_INTERVAL);
    if (get(Element.SAMPLED) > 0 && has(Element.PASSED_OVER)) {
      rate = 1 + (double) get(Element.PASSED_OVER) / get(Element.SAMPLED);
    } else if (get(Element.SAMPLING_SIZE) > 0) {
      rate = (double) get(Element.SAMPLING_POPULATION) / get(Element.SAMPLING_SIZE);
    } else if (get(Element.SAMPLING_PROBABILITY) != 0) {
      // No probability in eight bytes has four leading zeros.
      long bits = get(Element.SAMPLING_PROBABILITY);
      rate =
          1 / (bits >>> 32 == 0 ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits));
    }
    return rate >= 1 && rate <= Integer.MAX_VALUE ? (int) Math.round(rate) : null;
  }
}
