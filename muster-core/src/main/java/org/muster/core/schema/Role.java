package org.muster.core.schema;

import com.google.common.collect.Range;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type.Kind;

/**
 * What a column means. Parsing, masking, erasure, the sharing policy and the planner all go by
 * roles, so they work for any table. Most roles fix the column's name, since questions and the
 * store's SQL use one name for one thing.
 */
public enum Role {
  SITE("site", Kind.TEXT),
  SITE_KIND("kind", Kind.TEXT),
  SITE_REGION("region", Kind.TEXT),

  /** The time by which a log is windowed and retained. */
  TIME("ts", Kind.TIMESTAMP),
  DURATION("duration_ms", Kind.INTEGER, 0, Integer.MAX_VALUE),

  /** This and the destination are the addresses by which a log is indexed and erased. */
  SOURCE("src_ip", Kind.INET),
  DESTINATION("dst_ip", Kind.INET),
  SOURCE_PORT("src_port", Kind.INTEGER, 0, 65_535),
  DESTINATION_PORT("dst_port", Kind.INTEGER, 0, 65_535),
  PROTOCOL("proto", Kind.INTEGER, 0, 255),
  PACKETS("packets", Kind.BIGINT, 0, Long.MAX_VALUE),
  BYTES("bytes", Kind.BIGINT, 0, Long.MAX_VALUE),
  TCP_FLAGS("tcp_flags", Kind.INTEGER, 0, 65_535),

  /** The store works it out from the site's networks, if a row leaves it NULL. */
  DIRECTION("direction", Kind.TEXT),
  REPLY("reply", Kind.BOOLEAN),
  SAMPLING("sampling", Kind.INTEGER, 1, Integer.MAX_VALUE),

  /** What a list's entry is about. */
  NETWORK("network", Kind.CIDR),

  /** When a list's entry was made. It does not expire by that. */
  ENTRY_TIME(null, Kind.TIMESTAMP),

  /** One of a few fixed words, in lower case. */
  CHOICE(null, Kind.TEXT),

  /** Any text. It may name hosts, so it is masked, and a policy counts all its bytes. */
  FREE_TEXT(null, Kind.TEXT),

  /** Free text of which most rows share a few values. */
  COMMENT(null, Kind.TEXT);

  private final @Nullable String columnName;
  private final Kind kind;
  private final long least;
  private final long most;

  Role(@Nullable String columnName, Kind kind) {
    this(columnName, kind, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  Role(@Nullable String columnName, Kind kind, long least, long most) {
    this.columnName = columnName;
    this.kind = kind;
    this.least = least;
    this.most = most;
  }

  /** Whether a value can name one of a site's hosts, and so is shown masked. */
  public boolean mayNameAHost() {
    return kind == Kind.INET || kind == Kind.CIDR || isFreeText();
  }

  /** The values that a whole number can have. */
  public Range<Long> range() {
    return Range.closed(least, most);
  }

  /** Empty if each table names such a column itself. */
  Optional<String> columnName() {
    return Optional.ofNullable(columnName);
  }

  Kind kind() {
    return kind;
  }

  boolean isFreeText() {
    return this == FREE_TEXT || this == COMMENT;
  }

  /** Throws, in words for whoever sent the number, if it is out of range. */
  void check(long value) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(columnName + ": " + value + " is " + whyNot());
    }
  }

  void checkUnlessNull(@Nullable Integer value) {
    if (value != null) {
      check(value);
    }
  }

  private String whyNot() {
    if (least > 0) {
      return "less than " + least;
    }
    return most == Long.MAX_VALUE ? "negative" : "not from 0 to " + most;
  }
}
