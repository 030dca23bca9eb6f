package org.muster.sql.fuzz;

import java.util.List;

/** A column that generated SQL can refer to. */
record Column(String sql, Kind kind) {
  /** Values that can be compared with one another. */
  enum Kind {
    INTEGER,
    BIGINT,
    NUMERIC,
    SITE,
    TEXT,
    TIME,
    ADDRESS,
    NETWORK,
    BOOLEAN,
    /** Shown and compared with constants, but never grouped or sorted by: it may differ by 1e-9. */
    INEXACT
  }

  /** The alias that qualifies this column. */
  String table() {
    return sql.substring(0, sql.indexOf('.'));
  }

  static List<Column> only(Kind kind, List<Column> columns) {
    return columns.stream().filter(column -> column.kind == kind).toList();
  }
}
