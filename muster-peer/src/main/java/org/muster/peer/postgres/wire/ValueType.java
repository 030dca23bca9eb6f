package org.muster.peer.postgres.wire;

import java.util.Arrays;
import java.util.Optional;

/** The types of results and parameters, under PostgreSQL's numbers and names. */
public enum ValueType {
  BOOLEAN(16, 1, "bool", "boolean"),
  SMALLINT(21, 2, "int2", "smallint"),
  INTEGER(23, 4, "int4", "integer"),
  BIGINT(20, 8, "int8", "bigint"),
  REAL(700, 4, "float4", "real"),
  DOUBLE(701, 8, "float8", "double precision"),
  NUMERIC(1700, -1, "numeric", "numeric"),
  TEXT(25, -1, "text", "text"),
  VARCHAR(1043, -1, "varchar", "character varying"),
  DATE(1082, 4, "date", "date"),
  TIMESTAMP(1114, 8, "timestamp", "timestamp without time zone"),
  INSTANT(1184, 8, "timestamptz", "timestamp with time zone"),
  INTERVAL(1186, 16, "interval", "interval"),
  INET(869, -1, "inet", "inet"),
  CIDR(650, -1, "cidr", "cidr");

  private final int oid;
  private final int length;
  private final String shortName;
  private final String sqlName;

  ValueType(int oid, int length, String shortName, String sqlName) {
    this.oid = oid;
    this.length = length;
    this.shortName = shortName;
    this.sqlName = sqlName;
  }

  public static Optional<ValueType> withOid(int oid) {
    return Arrays.stream(values()).filter(type -> type.oid == oid).findFirst();
  }

  /**
   * The type in which a column of an answer is sent. Timestamps go with their zone, UTC, since
   * drivers take one without a zone for the client's local time.
   */
  public static ValueType ofColumn(String typeName) {
    return typeName.startsWith("timestamp")
        ? INSTANT
        : Arrays.stream(values())
            .filter(type -> type.sqlName.equals(typeName))
            .findFirst()
            .orElse(TEXT);
  }

  public int oid() {
    return oid;
  }

  /** Returns the size of a value in bytes, or -1 if it varies. */
  public int length() {
    return length;
  }

  public String shortName() {
    return shortName;
  }

  public String sqlName() {
    return sqlName;
  }
}
