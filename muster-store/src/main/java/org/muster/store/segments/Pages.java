package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import java.util.BitSet;
import java.util.HexFormat;

/** Turns a set of a segment's pages into a relation in which DuckDB skips the others. */
public final class Pages {
  /**
   * The size of DuckDB's vectors. The column {@code page} is then constant in each, so a condition
   * on it is evaluated once for the page, and not for each row.
   */
  public static final int ROWS = 2048;

  private static final int PAGES_PER_ROW_GROUP = 60;

  /** A list makes DuckDB probe each row of a row group, at four times the cost of a bitmap. */
  private static final int COST_OF_A_LIST = 4;

  /** A longer list takes about as long to plan as it saves. */
  private static final int MOST_IN_A_LIST = 32;

  /** An empty LIMIT clause, through which DuckDB moves no condition. */
  public static final String BARRIER = " OFFSET 0";

  private Pages() {}

  /**
   * A range or a list lets DuckDB skip whole row groups by their statistics. A bitmap does not, and
   * so is used only for pages that are spread over many. The relation may have other pages too. The
   * set must not be empty.
   */
  public static String of(Segment segment, BitSet pages) {
    String where = "(FROM " + segment.name() + " WHERE ";
    int first = pages.nextSetBit(0);
    int last = pages.length() - 1;
    if (pages.cardinality() * 2 > last - first + 1) {
      return where + "page BETWEEN " + first + " AND " + last + ")";
    }
    int allPages = (int) Math.ceilDiv(segment.rows(), ROWS);
    long rowGroups = pages.stream().map(page -> page / PAGES_PER_ROW_GROUP).distinct().count();
    if (pages.cardinality() <= MOST_IN_A_LIST
        && rowGroups * PAGES_PER_ROW_GROUP * COST_OF_A_LIST < allPages) {
      // DuckDB makes a hash join of an IN, and keeps each one's table until the statement ends.
      return pages.stream()
          .mapToObj(Integer::toString)
          .collect(joining(" OR page = ", where + "page = ", ")"));
    }
    byte[] bitmap = new byte[Math.ceilDiv(allPages, Byte.SIZE)];
    pages.stream().forEach(page -> bitmap[page / 8] |= (byte) (0x80 >> (page % 8)));
    // DuckDB tests a condition that can fail inside the scan only if it is the scan's sole one.
    String hex = HexFormat.of().formatHex(bitmap);
    return where + "get_bit(unhex('" + hex + "')::BIT, page) = 1" + BARRIER + ")";
  }
}
