package org.muster.site.policy;

import com.google.common.base.Ascii;
import java.util.Arrays;

/**
 * What a question takes from a site. Rows fall in three classes, by how near a raw log they are.
 */
public enum Resource {
  /** Rows about one end of the traffic, or about none. */
  SUMMARY_ROWS(2_000_000, 200_000_000),

  /** Rows that say who talked to whom, or that tie an address to one flow's size or source port. */
  PAIR_ROWS(500_000, 2_000_000),

  /** Rows that are, or nearly are, lines of a log. */
  RECORD_ROWS(2_000, 10_000),

  BYTES(48L << 20, 4L << 30),

  /** Milliseconds of one thread. */
  WORK_MILLIS(10_000, 900_000);

  private final Policy.Allowance standard;

  Resource(long perQuery, long perHour) {
    standard = new Policy.Allowance(perQuery, perHour);
  }

  /** Throws {@link IllegalArgumentException}. */
  public static Resource parse(String key) {
    for (Resource resource : values()) {
      if (resource.key().equals(key)) {
        return resource;
      }
    }
    throw new IllegalArgumentException(
        "there is no limit '%s'; these exist: %s"
            .formatted(key, Arrays.stream(values()).map(Resource::key).toList()));
  }

  Policy.Allowance standard() {
    return standard;
  }

  /** As in the configuration file. */
  String key() {
    return Ascii.toLowerCase(name());
  }
}
