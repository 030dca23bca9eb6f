package org.muster.peer.postgres.wire;

import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The types of results and parameters, under PostgreSQL's numbers and names. */
public enum ValueType {
  BOOLEAN(16, 1, "bool", "boolean"),
  SMALLINT(21, 2, "int2", "smallint"),
  INTEGER(23, 4, "int4", "integer"),
  BIGINT(20, 8, "int8", "bigint"),
  OID(26, 4, "oid", "oid"),
  REAL(700, 4, "float4", "real"),
  DOUBLE(701, 8, "float8", "double precision"),
  NUMERIC(1700, -1, "numeric", "numeric"),
  TEXT(25, -1, "text", "text"),
  VARCHAR(1043, -1, "varchar", "character varying"),
  NAME(19, 64, "name", "name"),
  DATE(1082, 4, "date", "date"),
  TIMESTAMP(1114, 8, "timestamp", "timestamp without time zone"),
  INSTANT(1184, 8, "timestamptz", "timestamp with time zone"),
  INTERVAL(1186, 16, "interval", "interval"),
  INET(869, -1, "inet", "inet"),
  CIDR(650, -1, "cidr", "cidr"),
  BOOLEAN_ARRAY(1000, BOOLEAN),
  SMALLINT_ARRAY(1005, SMALLINT),
  INTEGER_ARRAY(1007, INTEGER),
  BIGINT_ARRAY(1016, BIGINT),
  OID_ARRAY(1028, OID),
  DOUBLE_ARRAY(1022, DOUBLE),
  NUMERIC_ARRAY(1231, NUMERIC),
  TEXT_ARRAY(1009, TEXT),
  VARCHAR_ARRAY(1015, VARCHAR),
  DATE_ARRAY(1182, DATE),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  INSTANT_ARRAY(1185, INSTANT),
  INTERVAL_ARRAY(1187, INTERVAL),
  INET_ARRAY(1041, INET),
  CIDR_ARRAY(651, CIDR);

  private final int oid;
  private final int length;
  private final String shortName;
  private final String sqlName;
  private final @Nullable ValueType element;

  ValueType(int oid, int length, String shortName, String sqlName) {
    this.oid = oid;
    this.length = length;
    this.shortName = shortName;
    this.sqlName = sqlName;
    this.element = null;
  }

  ValueType(int oid, ValueType element) {
    this.oid = oid;
    this.length = -1;
    this.shortName = "_" + element.shortName;
    this.sqlName = element.sqlName + "[]";
    this.element = element;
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
        ? (typeName.endsWith("[]") ? INSTANT_ARRAY : INSTANT)
        : named(typeName);
  }

  /** The type that has this name in SQL or in the catalogue, or else text. */
  public static ValueType named(String name) {
    return Arrays.stream(values())
        .filter(
            type ->
                type.sqlName.equals(name)
                    || type.shortName.equals(name)
                    || (type.element != null && name.equals(type.element.shortName + "[]")))
        .findFirst()
        .orElse(TEXT);
  }

  /** The type of the elements, if this is an array. */
  public Optional<ValueType> element() {
    return Optional.ofNullable(element);
  }

  /** The type of an array of these, if there is one. */
  public Optional<ValueType> array() {
    return Arrays.stream(values()).filter(type -> type.element == this).findFirst();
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
