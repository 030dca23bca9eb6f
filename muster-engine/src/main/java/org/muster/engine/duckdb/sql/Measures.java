package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.checkPlan;
import static org.muster.engine.rows.QueryException.invalidPlan;

import com.google.common.base.Utf8;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.WindowCall;

/**
 * Aggregate functions, over groups and over windows.
 *
 * <p>Some of DuckDB's aggregates allocate memory for each group by themselves: the plain extreme of
 * a text or a struct, and any with ORDER BY. That memory is outside DuckDB's limit, and is lost for
 * good if the statement is stopped or fails. So a grouping is given none of them.
 */
final class Measures {
  /** The kinds of value whose extremes DuckDB keeps as strings of bytes. */
  private static final Set<Type.Kind> VARYING = Set.of(Type.Kind.TEXT, Type.Kind.CIDR);

  private Measures() {}

  /** Over a group. */
  static Value render(Measure measure, Select input) {
    return measure.getSeparator().length() > LongTexts.SHORT_BYTES
        ? render(measure, withArgument(measure, input, text -> keptToJoin(measure, text, text)), "")
        : render(measure, input, "");
  }

  static boolean joinsTexts(WindowCall call) {
    return call.getMeasure().getFunction() == Measure.Function.STRING_AGG;
  }

  /** For a call that joins texts, the most bytes that it can give. */
  static Value length(WindowCall call, Select input) {
    Measure measure = call.getMeasure();
    String added = joinedBytes(measure, input.column(measure.getArguments(0)));
    return Value.cast("sum(" + added + ")" + over(call, input), Value.typeOf(Type.Kind.BIGINT));
  }

  /** Renders a call that joins texts, given its {@link #length}. */
  static Value joinedTexts(WindowCall call, Select input, Value length) {
    Measure measure = call.getMeasure();
    UnaryOperator<Value> meter =
        text -> keptToJoin(measure, text, LongTexts.spread(text, length.sql()));
    return render(measure, withArgument(measure, input, meter), over(call, input));
  }

  private static Value keptToJoin(Measure measure, Value measured, Value text) {
    return LongTexts.kept(text, joinedBytes(measure, measured), 0);
  }

  private static String joinedBytes(Measure measure, Value text) {
    return "(%s + %d)"
        .formatted(LongTexts.bytesOf(text), Utf8.encodedLength(measure.getSeparator()));
  }

  /** DuckDB wants a DISTINCT argument to be written just as the sort key that is its column. */
  private static Select withArgument(Measure measure, Select input, UnaryOperator<Value> change) {
    List<Value> columns = new ArrayList<>(input.columns());
    measure.getArgumentsList().forEach(at -> columns.set(at, change.apply(input.column(at))));
    return input.with(columns);
  }

  /** A window's least or greatest text is copied into many rows, and into a tree of extremes. */
  private static Value extremeOverWindow(WindowCall call, Select input) {
    UnaryOperator<Value> meter =
        text -> LongTexts.kept(spread(text), LongTexts.bytesOf(text), LongTexts.SHORT_BYTES);
    return render(
        call.getMeasure(), withArgument(call.getMeasure(), input, meter), over(call, input));
  }

  private static Value spread(Value value) {
    return value.kind() == Type.Kind.TEXT
        ? LongTexts.spread(value, LongTexts.bytesOf(value))
        : value;
  }

  private static Value render(Measure measure, Select input, String over) {
    String function =
        switch (measure.getFunction()) {
          case COUNT -> "count";
          case SUM -> addsDoubles(measure) ? "repeatable_sum" : "sum";
          case MIN -> "min";
          case MAX -> "max";
          case BOOL_AND -> "bool_and";
          case BOOL_OR -> "bool_or";
          case BIT_AND -> "bit_and";
          case BIT_OR -> "bit_or";
          case STRING_AGG -> "string_agg";
          case COVARIANCE -> "repeatable_covariance";
          case UNRECOGNIZED -> throw invalidPlan("an aggregate that this peer does not know");
        };
    Type type = measure.getType();
    if (over.isEmpty() && isExtreme(measure) && type.getKind() == Type.Kind.INET) {
      checkPlan(measure.getArgumentsCount() == 1, "an aggregate takes one argument");
      return AddressSql.extreme(
          input.column(measure.getArguments(0)),
          part -> function + "(" + filtered(measure, input, part) + ")",
          type);
    }
    if (over.isEmpty() && isExtreme(measure) && VARYING.contains(type.getKind())) {
      // DuckDB keeps a list of extremes within its limit.
      return Value.unpack("(%s(%s, 1))[1]".formatted(function, operand(measure, input)), type);
    }
    if (measure.getFunction() == Measure.Function.STRING_AGG
        && measure.getOrderByCount() > 0
        && (over.isEmpty() || measure.getDistinct())) {
      return Value.unpack(sortedTexts(measure, input, over), type);
    }
    String distinct = measure.getDistinct() ? "DISTINCT " : "";
    String joining =
        measure.getFunction() == Measure.Function.STRING_AGG
            ? ", "
                + Literals.quote(measure.getSeparator())
                + orderBy(measure.getOrderByList(), input::column)
            : "";
    String call = function + "(" + distinct + operand(measure, input) + joining + ")" + over;
    // DuckDB gives a frame that ends before it begins a negative count.
    boolean countsFrame = !over.isEmpty() && measure.getArgumentsCount() == 0;
    return Value.unpack(countsFrame ? "greatest(" + call + ", 0)" : call, type);
  }

  /** Such a measure is a {@code TotalFunction}. */
  static boolean addsDoubles(Measure measure) {
    return measure.getFunction() == Measure.Function.COVARIANCE
        || (measure.getFunction() == Measure.Function.SUM
            && measure.getType().getKind() == Type.Kind.DOUBLE);
  }

  private static boolean isExtreme(Measure measure) {
    return measure.getFunction() == Measure.Function.MIN
        || measure.getFunction() == Measure.Function.MAX;
  }

  /** Collects the texts with their keys, sorts that list, and joins it. */
  private static String sortedTexts(Measure measure, Select input, String over) {
    List<String> keys = new ArrayList<>();
    for (SortKey key : measure.getOrderByList()) {
      String direction = ", '" + direction(key) + "'";
      input.column(key.getColumn()).parts().forEach(part -> keys.add(part + direction));
    }
    String entry =
        "struct_pack(key := create_sort_key(%s), text := %s)"
            .formatted(String.join(", ", keys), operand(measure, input));
    String entries =
        "list_sort(list(%s%s)%s)"
            .formatted(
                measure.getDistinct() ? "DISTINCT " : "", filtered(measure, input, entry), over);
    return "list_aggr(list_transform(%s, lambda entry: entry.text), 'string_agg', %s)"
        .formatted(entries, Literals.quote(measure.getSeparator()));
  }

  static Value render(WindowCall call, Select input, Leaves leaves) {
    String over = over(call, input);
    return switch (call.getFunction()) {
      case MEASURE ->
          isExtreme(call.getMeasure()) && call.getMeasure().getType().getKind() == Type.Kind.TEXT
              ? extremeOverWindow(call, input)
              : render(call.getMeasure(), input, over);
      case ROW_NUMBER,
          RANK,
          DENSE_RANK,
          PERCENT_RANK,
          CUME_DIST,
          NTILE,
          LAG,
          LEAD,
          FIRST_VALUE,
          LAST_VALUE,
          NTH_VALUE -> {
        String arguments =
            Operators.render(call.getArgumentsList(), input.columns(), leaves).stream()
                .map(Measures::spread)
                .map(Value::packed)
                .collect(Collectors.joining(", "));
        String order = orderBy(call.getMeasure().getOrderByList(), input::column);
        yield Value.unpack(
            call.getFunction().name() + "(" + arguments + order + ")" + over, call.getType());
      }
      case UNRECOGNIZED -> throw invalidPlan("a window function that this peer does not know");
    };
  }

  static String orderBy(List<SortKey> keys, IntFunction<Value> columns) {
    List<String> terms = new ArrayList<>();
    for (SortKey key : keys) {
      String direction = " " + direction(key);
      columns.apply(key.getColumn()).parts().forEach(part -> terms.add(part + direction));
    }
    return terms.isEmpty() ? "" : " ORDER BY " + String.join(", ", terms);
  }

  private static String direction(SortKey key) {
    return (key.getDescending() ? "DESC" : "ASC")
        + (key.getNullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private static String operand(Measure measure, Select input) {
    List<Value> arguments = input.columns(measure.getArgumentsList());
    if (measure.getFunction() == Measure.Function.COVARIANCE) {
      checkPlan(arguments.size() == 2, "a covariance takes two arguments");
      return filtered(measure, input, arguments.getFirst().sql())
          + ", "
          + arguments.getLast().sql();
    }
    boolean counts = measure.getFunction() == Measure.Function.COUNT;
    checkPlan(counts || arguments.size() == 1, "an aggregate takes one argument");
    if (arguments.isEmpty()) {
      return measure.hasFilter() ? filtered(measure, input, "true") : "*";
    }
    if (arguments.size() == 1) {
      Value only = arguments.getFirst();
      return filtered(
          measure, input, counts && !measure.getDistinct() ? only.part(0) : only.packed());
    }
    // As in PostgreSQL, a row counts even if it holds NULLs.
    return filtered(measure, input, "row(" + String.join(", ", Value.partsOf(arguments)) + ")");
  }

  /**
   * NULL for a row that the measure leaves out, which every aggregate ignores. DuckDB's own FILTER
   * keeps a vector of every aggregate's input for each filter, outside its limit on memory.
   */
  private static String filtered(Measure measure, Select input, String operand) {
    return measure.hasFilter()
        ? "CASE WHEN %s THEN %s END".formatted(input.column(measure.getFilter()).sql(), operand)
        : operand;
  }

  private static String over(WindowCall call, Select input) {
    List<String> partition = Value.partsOf(input.columns(call.getPartitionByList()));
    return " OVER ("
        + (partition.isEmpty() ? "" : "PARTITION BY " + String.join(", ", partition))
        + orderBy(call.getOrderByList(), input::column)
        + (call.getRows() ? " ROWS" : " RANGE")
        + " BETWEEN "
        + bound(call.getLower(), "PRECEDING", call, input)
        + " AND "
        + bound(call.getUpper(), "FOLLOWING", call, input)
        + ")";
  }

  private static String bound(WindowCall.Bound bound, String side, WindowCall call, Select input) {
    return switch (bound.getKind()) {
      case UNBOUNDED -> "UNBOUNDED " + side;
      case CURRENT_ROW -> "CURRENT ROW";
      case PRECEDING -> distance(bound.getDistance(), call, input) + " PRECEDING";
      case FOLLOWING -> distance(bound.getDistance(), call, input) + " FOLLOWING";
      case UNRECOGNIZED -> throw invalidPlan("an unknown bound of a window");
    };
  }

  private static String distance(Literal distance, WindowCall call, Select input) {
    Type count = Value.typeOf(Type.Kind.BIGINT);
    if (call.getRows()) {
      return Literals.render(distance, count).sql();
    }
    checkPlan(call.getOrderByCount() == 1, "a range needs one sort key");
    Value key = input.column(call.getOrderBy(0).getColumn());
    return key.kind() == Type.Kind.TIMESTAMP || key.kind() == Type.Kind.DATE
        ? "to_microseconds(" + Literals.render(distance, count).sql() + ")"
        : Literals.render(distance, key.type()).sql();
  }
}
