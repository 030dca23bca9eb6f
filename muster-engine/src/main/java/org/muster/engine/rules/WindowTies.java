package org.muster.engine.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;

/**
 * Has windows take tied rows in the order of all their columns. A site's replay, and a checker that
 * has more or less memory than the reducer, must give the same rows in whatever order an engine
 * happens to meet them.
 */
final class WindowTies {
  private WindowTies() {}

  /** Whether the order of peers can show in the call's values. */
  static boolean matter(WindowCall call) {
    return goesByPosition(call) || picksOrJoins(call);
  }

  /**
   * Calls that sort apart must agree on which of two equal rows is the first. If there are such
   * calls, this one gives a column that tells the rows apart.
   */
  static Optional<WindowCall> numbering(Window window) {
    List<WindowCall> sorts =
        window.getCallsList().stream()
            .filter(WindowTies::goesByPosition)
            .map(
                call ->
                    WindowCall.newBuilder()
                        .setFunction(WindowCall.Function.ROW_NUMBER)
                        .setType(Type.newBuilder().setKind(Type.Kind.BIGINT))
                        .addAllPartitionBy(call.getPartitionByList())
                        .addAllOrderBy(call.getOrderByList())
                        .build())
            .distinct()
            .toList();
    return sorts.size() > 1 ? Optional.of(sorts.getFirst()) : Optional.empty();
  }

  /** The window with these keys written into its calls, as DuckDB needs them. */
  static Relation brokenBy(List<SortKey> ties, Window window) {
    Window.Builder total = window.toBuilder().clearCalls();
    window.getCallsList().forEach(call -> total.addCalls(brokenBy(ties, call)));
    return Relation.newBuilder().setWindow(total).build();
  }

  /** More keys would change a RANGE frame, so there they order only the function's own input. */
  private static WindowCall brokenBy(List<SortKey> ties, WindowCall call) {
    List<SortKey> keys = new ArrayList<>(call.getOrderByList());
    Set<Integer> settled = new HashSet<>(call.getPartitionByList());
    keys.forEach(key -> settled.add(key.getColumn()));
    ties.stream().filter(key -> !settled.contains(key.getColumn())).forEach(keys::add);
    WindowCall.Builder total = call.toBuilder();
    if (ignoresFrame(call)) {
      total.clearLower().clearUpper();
    }
    if (goesByPosition(call)) {
      total.clearOrderBy().addAllOrderBy(keys);
    } else if (picksOrJoins(call) && keys.size() > call.getOrderByCount()) {
      total.getMeasureBuilder().addAllOrderBy(keys);
    }
    return total.build();
  }

  /** Whether two peers may get different values. */
  private static boolean goesByPosition(WindowCall call) {
    return switch (call.getFunction()) {
      case ROW_NUMBER, NTILE, LAG, LEAD -> true;
      case MEASURE, FIRST_VALUE, LAST_VALUE, NTH_VALUE -> call.getRows();
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, UNRECOGNIZED -> false;
    };
  }

  private static boolean ignoresFrame(WindowCall call) {
    return !call.getRows() && goesByPosition(call);
  }

  private static boolean picksOrJoins(WindowCall call) {
    return switch (call.getFunction()) {
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
      default ->
          call.getMeasure().getFunction() == Measure.Function.STRING_AGG
              && call.getMeasure().getOrderByCount() == 0;
    };
  }
}
