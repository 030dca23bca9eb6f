package org.muster.lab.reference.mapreduce;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A recipe's ORDER BY and LIMIT. SQL leaves open which of several tied rows come first, and so
 * which of them a LIMIT keeps. The reference therefore keeps every row that ties with the last.
 *
 * @param keys empty if the rows may come in any order
 */
record Ordering(String keys, int limit) {
  /** Sorting all of a step's rows is slow, so only this many more than the limit are looked at. */
  private static final int MOST_TIES = 20_000;

  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final Pattern LIMITED = Pattern.compile("(.+) LIMIT ([0-9]+)");

  static Ordering parse(String order) {
    Matcher limited = LIMITED.matcher(order);
    return limited.matches()
        ? new Ordering(limited.group(1), Integer.parseInt(limited.group(2)))
        : new Ordering(order, NO_LIMIT);
  }

  /** Those rows of one worker's query that could be in the answer. */
  String candidates(String sql) {
    return limit == NO_LIMIT
        ? sql
        : "FROM (FROM (%1$s) ORDER BY %2$s LIMIT %3$d) QUALIFY rank() OVER (ORDER BY %2$s) <= %4$d"
            .formatted(sql, keys, limit + MOST_TIES, limit);
  }

  /**
   * The rows that could be in the answer, in order. Each starts with its rank, which ties share.
   */
  String ranked(String table) {
    return "SELECT rank() OVER (%s) AS rank_in_answer, * FROM %s QUALIFY rank_in_answer <= %d ORDER BY 1"
        .formatted(keys.isEmpty() ? "" : "ORDER BY " + keys, table, limit);
  }

  /** Whether, with this many ranked rows, some worker may have left out one that ties. */
  boolean mayHaveCutTies(int rows) {
    return rows - limit >= MOST_TIES;
  }
}
