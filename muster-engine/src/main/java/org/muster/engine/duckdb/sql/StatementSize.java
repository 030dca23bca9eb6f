package org.muster.engine.duckdb.sql;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;
import org.muster.engine.rows.QueryException;

/**
 * Keeps one statement within what DuckDB can plan in a short time, and can run with modest buffers.
 * Planning cannot be interrupted, and every operation has vectors outside the limit on memory. The
 * unit is one operation on numbers, whose vector takes 16 kB.
 */
final class StatementSize {
  private static final int MOST_OPERATIONS = 30_000;

  /** What guards add to the text of a call, or repeat of its operands, is further operations. */
  private static final int CHARACTERS_OF_AN_OPERATION = 50;

  /** Measured: what an operation takes in the plan and in vectors. A condition has no vector. */
  private static final int OPERATION_BYTES = 24 << 10;

  private static final int VECTOR_BYTES = 16 << 10;
  private static final int VECTORS_OF_A_SORTED_FIELD = 4;
  private static final int CONDITION_BYTES = 8 << 10;
  private static final int DISTINCT_AGGREGATE_BYTES = 2_200 << 10;
  private static final int ORDERED_AGGREGATE_BYTES = 3_800 << 10;
  private static final int CONSTANT_BYTES = 3 << 10;

  /** Its three parts are packed into a struct. */
  private static final int CONSTANTS_OF_AN_ADDRESS = 4;

  /** Much of a guard is constant, and DuckDB computes that while it plans. */
  private static final int GUARDS_OF_AN_OPERATION = 3;

  private static final int OPERATIONS_OF_A_TEXT = 4;
  private static final int OPERATIONS_OF_A_TABLE = 50;
  private static final int OPERATIONS_OF_AN_EXTREME_ADDRESS = 10;
  private static final int FIELDS_OF_AN_OPERATION = 4;
  private static final int LONGEST_UNFENCED_COLUMN = 2_000;
  private static final int LONGEST_OPTIMIZED_CONDITIONS = 8_000;
  private static final int MOST_HASHED_LISTS = 8;
  private static final Pattern COLUMN = Pattern.compile("\\bc\\d+\\b");

  /** For each column, how long it is when written out in terms of the nearest fence or table. */
  private final Object2LongMap<String> writtenOut = new Object2LongOpenHashMap<>();

  private long operations;
  private long bytes;
  private int hashedLists;

  /**
   * Joins the conditions of a filter or a join. DuckDB compares conditions in pairs, so those
   * beyond a modest length are hidden from its optimizer.
   */
  static String allOf(List<String> conditions, List<String> alwaysHidden) {
    List<String> shown = new ArrayList<>();
    List<String> hidden = new ArrayList<>(alwaysHidden);
    long room = LONGEST_OPTIMIZED_CONDITIONS;
    for (String condition : conditions) {
      boolean fits = condition.length() <= room;
      (fits ? shown : hidden).add(condition);
      room -= fits ? condition.length() : 0;
    }
    if (!hidden.isEmpty()) {
      shown.add(PushedConditions.opaque(hidden));
    }
    return shown.isEmpty() ? "true" : String.join(" AND ", shown);
  }

  /** The constants of an IN become a table, and cost little. */
  void addCall(Call call, List<Value> arguments, Value result) {
    long added = lengthOf(result) - arguments.stream().mapToLong(StatementSize::lengthOf).sum();
    boolean buildsTexts =
        result.kind() == Type.Kind.TEXT
            && !call.getArgumentsList().stream().allMatch(Expression::hasLiteral);
    boolean isIn = call.getOperator() == Call.Operator.IN;
    long own = buildsTexts ? OPERATIONS_OF_A_TEXT : 1;
    long guards = isIn ? 0 : Math.max(0, added) / CHARACTERS_OF_AN_OPERATION;
    long each = result.kind() == Type.Kind.BOOLEAN ? CONDITION_BYTES : OPERATION_BYTES;
    add(own, each);
    add(guards, each / GUARDS_OF_AN_OPERATION);
    if (isIn) {
      long constants = call.getArgumentsList().stream().filter(Expression::hasLiteral).count();
      int parts = arguments.getFirst().isAddress() ? CONSTANTS_OF_AN_ADDRESS : 1;
      bytes += constants * parts * CONSTANT_BYTES;
    }
  }

  /** Each field of each candidate has a vector. */
  void addSearchedList(int fields) {
    bytes += (long) fields * VECTOR_BYTES;
  }

  /** Returns false if the statement has as many as it may. */
  boolean tryToAddHashedList() {
    if (hashedLists == MOST_HASHED_LISTS) {
      return false;
    }
    hashedLists++;
    addJoin();
    return true;
  }

  /** About what the statement's plan and vectors take. */
  long bytes() {
    return bytes;
  }

  void addJoin() {
    add(OPERATIONS_OF_A_TABLE);
  }

  /** Each order of the rows has an operator, with vectors for the input and the results so far. */
  void addWindows(List<WindowCall> calls, int inputFields) {
    long orders =
        calls.stream()
            .map(call -> List.of(call.getPartitionByList(), call.getOrderByList()))
            .distinct()
            .count();
    add((long) OPERATIONS_OF_A_TABLE * calls.size());
    bytes += orders * (inputFields + calls.size() / 2) * VECTORS_OF_A_SORTED_FIELD * VECTOR_BYTES;
  }

  void addMeasures(List<Measure> measures) {
    for (Measure measure : measures) {
      if (measure.getOrderByCount() > 0) {
        add(OPERATIONS_OF_A_TABLE, ORDERED_AGGREGATE_BYTES / OPERATIONS_OF_A_TABLE);
      } else if (measure.getDistinct()) {
        add(OPERATIONS_OF_A_TABLE, DISTINCT_AGGREGATE_BYTES / OPERATIONS_OF_A_TABLE);
      } else {
        add(measure.getType().getKind() == Type.Kind.INET ? OPERATIONS_OF_AN_EXTREME_ADDRESS : 1);
      }
      add(measure.hasFilter() ? 1 : 0);
    }
  }

  /**
   * Whether conditions must be kept from moving into this block. DuckDB would write its columns out
   * in them, which multiplies their size at each block that reads a column twice.
   */
  boolean needsFence(Select block) {
    return Value.partsOf(block.columns()).stream()
        .anyMatch(part -> lengthWrittenOut(part) > LONGEST_UNFENCED_COLUMN);
  }

  /** Counts a block, and returns the same rows under their new names. */
  Select noteBlock(Select block, boolean fenced, Select named) {
    List<String> parts = Value.partsOf(block.columns());
    List<String> names = Value.partsOf(named.columns());
    add(1 + parts.size() / FIELDS_OF_AN_OPERATION);
    for (int field = 0; !fenced && field < parts.size(); field++) {
      writtenOut.put(names.get(field), lengthWrittenOut(parts.get(field)));
    }
    return named;
  }

  private long lengthWrittenOut(String sql) {
    long length = sql.length();
    for (Matcher column = COLUMN.matcher(sql); column.find(); ) {
      length += Math.max(0, writtenOut.getLong(column.group()) - column.group().length());
    }
    return length;
  }

  private static long lengthOf(Value value) {
    return value.parts().stream().mapToLong(String::length).sum();
  }

  private void add(long more) {
    add(more, OPERATION_BYTES);
  }

  private void add(long more, long bytesOfEach) {
    bytes += more * bytesOfEach;
    operations += more;
    if (operations > MOST_OPERATIONS) {
      throw QueryException.tooComplex();
    }
  }
}
