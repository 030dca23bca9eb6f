package org.muster.core.plan.checks;

import com.google.common.collect.ImmutableSet;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of a relation must satisfy at any one site, whatever its logs hold.
 *
 * @param key if not null, columns in which no two rows agree. It leaves out those that have only
 *     one value at a site, so an empty key means one row at most.
 */
public record RelationBounds(
    List<ColumnBounds> columns, BigInteger mostRows, @Nullable ImmutableSet<Integer> key) {
  /**
   * No site can go through more rows than this by a deadline. The limit keeps the counts of
   * thousands of sites within 64 bits, so that one site cannot make their sum overflow.
   */
  static final BigInteger MOST_ROWS = BigInteger.ONE.shiftLeft(48);

  public RelationBounds {
    mostRows = mostRows.min(MOST_ROWS);
    if (key != null) {
      ImmutableSet.Builder<Integer> varying = ImmutableSet.builder();
      BigInteger keys = BigInteger.ONE;
      for (int column : key) {
        BigInteger values = columns.get(column).distinctKeys();
        keys = keys.multiply(values).min(MOST_ROWS);
        if (values.compareTo(BigInteger.ONE) > 0) {
          varying.add(column);
        }
      }
      key = varying.build();
      mostRows = mostRows.min(keys);
    }
    if (mostRows.compareTo(BigInteger.ONE) <= 0) {
      key = ImmutableSet.of();
    }
  }

  RelationBounds with(List<ColumnBounds> otherColumns) {
    return new RelationBounds(otherColumns, mostRows, key);
  }
}
