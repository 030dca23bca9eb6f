package org.muster.engine.rows.ordering;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.runtime.Interruption;
import org.muster.engine.kernels.LaneSort;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * Orders rows by some of their fields. Neighbours are then alike, which makes a batch small, and
 * equal keys are together. It is not SQL's order: in each field NULLs come last, and the others go
 * by their signed number or their text, and then by their carry. Its room is used again.
 */
public final class RowOrder {
  private final LaneSort sort = new LaneSort(Interruption::check);
  private int[] groupOfRow = {};
  private int[] firstRows = {};
  private int[] laterRows = {};

  /**
   * The columns by which a batch is sorted: the exchange's keys, and then all others. The outcome
   * does not depend on how the rows came, so a site that replays a contribution gets the same
   * bytes.
   */
  public static List<Integer> columnsOf(Exchange exchange) {
    int keys = exchange.getKeysCount();
    boolean[] taken = new boolean[exchange.getTypesCount()];
    List<Integer> columns = new ArrayList<>(taken.length);
    for (int place = 0; place < keys + taken.length; place++) {
      int column = place < keys ? exchange.getKeys(place) : place - keys;
      QueryException.checkPlan(column >= 0 && column < taken.length, "no such key");
      if (!taken[column]) {
        taken[column] = true;
        columns.add(column);
      }
    }
    return columns;
  }

  /** The fields of those columns. */
  public static int[] fieldsOf(Exchange exchange) {
    return Field.positions(exchange.getTypesList(), columnsOf(exchange));
  }

  /**
   * Whether the rows are in this order already.
   *
   * @param strictly whether two rows that agree in these fields are out of order
   */
  public static boolean ascend(Rows rows, int[] fields, boolean strictly) {
    return rows.size() < 2
        || ascendByOneField(rows, fields)
        || LaneSort.ascend(lanesOf(rows, fields), rows.size(), strictly);
  }

  /**
   * Most rows differ in the first field that is not one number, and the others need not be read.
   */
  private static boolean ascendByOneField(Rows rows, int[] fields) {
    for (int field : fields) {
      Vector vector = rows.vector(field);
      if (!vector.repeats()) {
        return vector.isPlain() && LaneSort.ascendStrictly(vector.values(), vector.size());
      }
    }
    return false;
  }

  /** As {@link #sort}, but empty if the rows are in order already. */
  public Optional<int[]> sortIfNeeded(Rows rows, int[] fields) {
    if (rows.size() < 2 || ascendByOneField(rows, fields)) {
      return Optional.empty();
    }
    long[][] lanes = lanesOf(rows, fields);
    if (LaneSort.ascend(lanes, rows.size(), false)) {
      return Optional.empty();
    }
    sort.sort(lanes, rows.size());
    return Optional.of(sort.order());
  }

  /** Compares two values, which may be in different vectors. */
  static int compare(Vector one, int row, Vector other, int otherRow) {
    boolean isNull = one.isNull(row);
    if (isNull || other.isNull(otherRow)) {
      return Boolean.compare(isNull, other.isNull(otherRow));
    }
    if (one.field() == Field.VARCHAR) {
      return one.text(row).compareTo(other.text(otherRow));
    }
    int order = Long.compare(one.value(row), other.value(otherRow));
    return order != 0 ? order : Long.compare(one.carry(row), other.carry(otherRow));
  }

  /**
   * The number of the row at each place. The next sort overwrites it, and after the first it may be
   * longer than the rows.
   */
  public int[] sort(Rows rows, int[] fields) {
    sort.sort(lanesOf(rows, fields), rows.size());
    return sort.order();
  }

  /** Numbers the rows by these fields. The next call overwrites the result. */
  public Groups group(Rows rows, int[] fields) {
    makeRoom(sort(rows, fields).length);
    return new Groups(sort.group(rows.size(), groupOfRow, firstRows), groupOfRow, firstRows);
  }

  /** Finds the rows that repeat an earlier one in these fields. The next call overwrites them. */
  public Duplicates duplicates(Rows rows, int[] fields) {
    makeRoom(sort(rows, fields).length);
    if (laterRows.length < firstRows.length) {
      laterRows = new int[firstRows.length];
    }
    int groups = sort.separate(firstRows, laterRows, groupOfRow);
    return new Duplicates(groups, firstRows, rows.size() - groups, laterRows, groupOfRow);
  }

  private void makeRoom(int rows) {
    if (groupOfRow.length < rows) {
      groupOfRow = new int[rows];
      firstRows = new int[rows];
    }
  }

  /** Gives one to the first of all the rows that agree in these fields, and zero to the others. */
  public void markFirsts(Rows rows, int[] fields, long[] marks) {
    var _ = sort(rows, fields);
    sort.markFirsts(rows.size(), marks);
  }

  private static long[][] lanesOf(Rows rows, int[] fields) {
    List<long[]> lanes = new ArrayList<>();
    for (int field : fields) {
      addLanes(rows.vector(field), lanes);
    }
    return lanes.toArray(new long[lanes.size()][]);
  }

  private static void addLanes(Vector vector, List<long[]> lanes) {
    if (vector.nulls() != null) {
      long[] nulls = new long[vector.size()];
      ValueCopies.toNumbers(vector.nulls(), nulls.length, nulls);
      lanes.add(nulls);
    }
    if (!vector.isConstant()) {
      boolean placesAreRanks =
          vector.field() != Field.VARCHAR
              || Comparators.isInOrder(vector.dictionary(), String::compareTo);
      lanes.add(placesAreRanks ? vector.values() : ranksOfTexts(vector));
    }
    if (vector.carries() != null) {
      lanes.add(vector.carries());
    }
  }

  private static long[] ranksOfTexts(Vector vector) {
    String[] sorted = vector.dictionary().toArray(new String[0]);
    Arrays.sort(sorted);
    int[] ranks = new int[sorted.length];
    for (int rank = 0; rank < sorted.length; rank++) {
      ranks[vector.placeOf(sorted[rank])] = rank;
    }
    long[] lane = new long[vector.size()];
    ValueCopies.lookUp(vector.values(), lane.length, ranks, lane);
    return lane;
  }
}
