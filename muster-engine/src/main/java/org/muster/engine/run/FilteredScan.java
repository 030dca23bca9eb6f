package org.muster.engine.run;

import static org.muster.engine.rows.QueryException.checkPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Filter;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Schema;
import org.muster.core.schema.Timestamps;
import org.muster.engine.memory.Range;
import org.muster.engine.memory.Selection;

/**
 * A scan of a stored table with the filter above it. Comparisons of a column with a constant become
 * a {@link Selection}. That takes them out of the statement, whose text is then the same for
 * queries that differ only in their window, port or address.
 */
final class FilteredScan {
  private final Scan scan;
  private final List<Range> ranges = new ArrayList<>();
  private final List<Expression> otherConditions = new ArrayList<>();
  private long fromMicros = Selection.ALWAYS;

  private FilteredScan(Scan scan) {
    this.scan = scan;
    int width = Schema.columns(scan.getTable()).size();
    checkPlan(
        scan.getColumnsList().stream().allMatch(column -> column >= 0 && column < width),
        "no such column");
  }

  static Optional<FilteredScan> match(Relation relation) {
    if (relation.hasFilter()) {
      Optional<FilteredScan> below = match(relation.getFilter().getInput());
      below.ifPresent(filtered -> filtered.add(relation.getFilter().getCondition()));
      return below;
    }
    Table table = relation.getScan().getTable();
    return relation.hasScan() && table != Table.SITES && table != Table.UNRECOGNIZED
        ? Optional.of(new FilteredScan(relation.getScan()))
        : Optional.empty();
  }

  Selection selection() {
    return new Selection(scan.getTable(), storedColumns(), List.copyOf(ranges), fromMicros);
  }

  /** Whether the selection is all that the filter asks. */
  boolean isOnlySelection() {
    return otherConditions.isEmpty();
  }

  /** Where in the common schema the scan's column at this position is. */
  int column(int position) {
    checkPlan(position >= 0 && position < scan.getColumnsCount(), "no such column");
    return scan.getColumns(position);
  }

  int width() {
    return scan.getColumnsCount();
  }

  /** The same relation as was matched, given one with the selection's rows. */
  Relation over(Relation selected) {
    List<Integer> stored = storedColumns();
    List<Expression> columns = new ArrayList<>();
    for (int column : scan.getColumnsList()) {
      columns.add(column == 0 ? siteName() : Trees.column(stored.indexOf(column)));
    }
    Relation rows = Trees.project(selected, columns);
    for (Expression condition : otherConditions) {
      Filter.Builder filter = Filter.newBuilder().setInput(rows).setCondition(condition);
      rows = Relation.newBuilder().setFilter(filter).build();
    }
    return rows;
  }

  /** There must be one, or there would be nothing to count the rows by. */
  private List<Integer> storedColumns() {
    Set<Integer> stored = new TreeSet<>(scan.getColumnsList());
    stored.remove(0);
    return stored.isEmpty() ? List.of(1) : List.copyOf(stored);
  }

  private void add(Expression condition) {
    Call call = condition.getCall();
    if (condition.hasCall() && call.getOperator() == Call.Operator.AND) {
      call.getArgumentsList().forEach(this::add);
    } else if (call.getArgumentsCount() != 2
        || !(select(call.getArguments(0), call.getOperator(), call.getArguments(1), false)
            || select(call.getArguments(1), call.getOperator(), call.getArguments(0), true))) {
      otherConditions.add(condition);
    }
  }

  private boolean select(
      Expression subject, Call.Operator operator, Expression constant, boolean mirrored) {
    if (!subject.hasColumn()
        || subject.getColumn() < 0
        || subject.getColumn() >= scan.getColumnsCount()) {
      return false;
    }
    int column = scan.getColumns(subject.getColumn());
    Type.Kind kind = Schema.columns(scan.getTable()).get(column).getType().getKind();
    Literal literal = constant.getLiteral();
    if (kind != constant.getType().getKind()) {
      return false;
    }
    if (kind == Type.Kind.INET) {
      return operator == Call.Operator.EQUAL && selectAddress(column, literal);
    }
    return kind != Type.Kind.TEXT
        && kind != Type.Kind.CIDR
        && literal.hasInteger()
        && selectNumbers(column, operator, literal.getInteger(), mirrored);
  }

  private boolean selectAddress(int column, Literal literal) {
    byte[] bytes = literal.getNetwork().getAddress().toByteArray();
    if (bytes.length != 4 && bytes.length != 16) {
      return false;
    }
    IpAddress address = IpAddress.of(bytes);
    // The low half comes first because it rejects the most.
    ranges.add(new Range(column, 2, address.low(), address.low()));
    ranges.add(new Range(column, 1, address.high(), address.high()));
    ranges.add(new Range(column, 0, address.family(), address.family()));
    return true;
  }

  private boolean selectNumbers(int column, Call.Operator operator, long value, boolean mirrored) {
    boolean greater =
        operator == Call.Operator.GREATER || operator == Call.Operator.GREATER_OR_EQUAL;
    boolean less = operator == Call.Operator.LESS || operator == Call.Operator.LESS_OR_EQUAL;
    int step = operator == Call.Operator.GREATER || operator == Call.Operator.LESS ? 1 : 0;
    // Nothing below can overflow on a value that could be a time.
    if (value < Timestamps.MIN_MILLIS * 1000 || value > Timestamps.MAX_MILLIS * 1000) {
      return false;
    }
    if (operator == Call.Operator.EQUAL) {
      ranges.add(new Range(column, 0, value, value));
    } else if (!greater && !less) {
      return false;
    } else if (greater == mirrored) {
      ranges.add(new Range(column, 0, Long.MIN_VALUE, value - step));
    } else if (column == Selection.TIME) {
      fromMicros = Math.max(fromMicros, value + step);
    } else {
      ranges.add(new Range(column, 0, value + step, Long.MAX_VALUE));
    }
    return true;
  }

  private static Expression siteName() {
    return Expression.newBuilder()
        .setType(Type.newBuilder().setKind(Type.Kind.TEXT))
        .setCall(Call.newBuilder().setOperator(Call.Operator.SITE_NAME))
        .build();
  }
}
