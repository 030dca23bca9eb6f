package org.muster.peer.policy;

import java.util.Arrays;
import org.muster.core.query.Decline.Rule;
import org.muster.core.query.MissingSites;

/** What a question takes from a site, with the default limits for one question and for an hour. */
public enum Resource {
  /**
   * Addresses and exact times that can reach the asker, two to a row. The hourly limit is 1% of the
   * 1.2 million records that a median site logs in an hour.
   */
  DISCLOSED_ROWS(Rule.DISCLOSED_ROWS, 3_000, 12_000),

  /**
   * A reserve for results that are only a column of addresses, such as a flood's sources, and for
   * which too few disclosed rows are allowed. Their bytes still count as disclosed.
   */
  LISTED_ADDRESSES(Rule.LISTED_ADDRESSES, 21_000, 21_000),

  /** All that can reach the asker from questions that depend on addresses or exact times. */
  DISCLOSED_BYTES(Rule.DISCLOSED_BYTES, 48_000, 192_000, 84_000),

  /**
   * What can reach the asker from questions that do not, such as traffic by port or by minute, and
   * from those that show only totals for widespread addresses.
   */
  STATISTICS_BYTES(Rule.STATISTICS_BYTES, 2_000_000, 16_000_000),

  /**
   * The part of those bytes that is totals for widespread addresses. Two answers of which one lacks
   * this site give its own totals. The hourly limit is 200 flagships: see
   * journal/widespread-totals.md.
   */
  WIDESPREAD_BYTES(Rule.WIDESPREAD_BYTES, 48_000, 300_000, 84_000),

  /**
   * What leaves for aggregators, as it is encoded. Each copy counts twice, since a checker reads it
   * too. It bounds what an asker and an accomplice can collect of this site: see
   * journal/two-colluding-members.md.
   */
  TRANSIT_BYTES(Rule.TRANSIT_BYTES, 96L << 20, 1L << 30),

  /** Milliseconds of one thread. */
  WORK_MILLIS(Rule.WORK_MILLIS, 60_000, 900_000),

  /** Entries in the audit log, before compression. */
  AUDIT_BYTES(Rule.AUDIT_BYTES, Long.MAX_VALUE, 4L << 20);

  private final Rule rule;
  private final String key;
  private final Policy.Allowance standard;

  Resource(Rule rule, long perQuery, long perHour) {
    this(rule, perQuery, perHour, perQuery);
  }

  Resource(Rule rule, long perQuery, long perHour, long perBlocklist) {
    this.rule = rule;
    this.key = MissingSites.nameOf(rule);
    this.standard = new Policy.Allowance(perQuery, perHour, perBlocklist);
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

  Rule rule() {
    return rule;
  }

  Policy.Allowance standard() {
    return standard;
  }

  /** As in the configuration file. */
  public String key() {
    return key;
  }
}
