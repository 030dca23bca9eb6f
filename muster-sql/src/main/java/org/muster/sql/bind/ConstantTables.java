package org.muster.sql.bind;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.TreeMemory;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.typing.Conversions;

/** Tables that the query itself spells out: VALUES, generate_series and unnest. */
final class ConstantTables {
  static final int MAX_ROWS = 20_000;
  static final String SERIES_TOO_LONG = "generate_series gives at most " + MAX_ROWS + " rows";
  private static final int MAX_COMPUTED_ROWS = 100;

  private ConstantTables() {}

  static QueryTree values(Syntax list, NameScope scope) {
    List<List<Term>> columns = new ArrayList<>();
    List<Syntax> rows = list.children("values");
    rows.getFirst().elements().forEach(_ -> columns.add(new ArrayList<>()));
    for (Syntax row : rows) {
      List<Syntax> cells = row.elements();
      if (cells.size() != columns.size()) {
        throw cells.getFirst().reject("all rows of VALUES must have the same length");
      }
      for (int i = 0; i < cells.size(); i++) {
        columns.get(i).add(TermBinder.simple(scope).bind(cells.get(i)));
      }
    }
    return table(
        columns, IntStream.rangeClosed(1, columns.size()).mapToObj(i -> "column" + i).toList());
  }

  static QueryTree function(Syntax from, NameScope scope) {
    Syntax call = from.child("function");
    String function = call.text("function_name");
    List<Syntax> arguments = call.children("children");
    if (from.is("with_ordinality", "WITH_ORDINALITY")) {
      throw new Rejection("WITH ORDINALITY is not supported; use VALUES");
    }
    String name = from.has("alias") ? from.text("alias") : function;
    if (function.equals("unnest") && arguments.size() == 1) {
      Syntax array = arguments.getFirst();
      return column(TermBinder.simple(scope).array(array, List.of()), elementType(array), name);
    }
    if (function.equals("generate_series") && (arguments.size() == 2 || arguments.size() == 3)) {
      return series(arguments, scope, name);
    }
    if (function.equals(AnswerReferences.FUNCTION)) {
      return ListTables.storedAnswer(arguments, scope);
    }
    return ListTables.networks(function, arguments, scope)
        .orElseThrow(
            () ->
                new Rejection(
                    "the only table functions are generate_series(from, to, step), unnest(ARRAY[...]), muster_answer('ID'), as_networks(...) and country_networks(...)"));
  }

  /** The type that an array's elements would have, if it had any. */
  private static SqlType elementType(Syntax array) {
    return array.is("class", "CAST") && CastBinder.isToArray(array)
        ? CastBinder.cast(Constant.nullOf(SqlType.UNKNOWN), CastBinder.TypeName.of(array)).type()
        : SqlType.TEXT;
  }

  private static QueryTree column(List<Term> values, SqlType typeIfEmpty, String name) {
    QueryTree query =
        table(
            List.of(values.isEmpty() ? List.of(Constant.nullOf(typeIfEmpty)) : values),
            List.of(name));
    return values.isEmpty() ? query.withRoot(new Node.Values(query.columns(), List.of())) : query;
  }

  private static QueryTree series(List<Syntax> written, NameScope scope, String name) {
    Subqueries subqueries = new Subqueries();
    List<Term> arguments = TermBinder.ofRows(scope.nest(List.of()), subqueries).bindAll(written);
    List<Term> ends = Conversions.unify(arguments.subList(0, 2));
    Term stepTerm = arguments.size() > 2 ? arguments.getLast() : Constant.integer(1);
    SqlType whole =
        stepTerm.type().equals(SqlType.BIGINT) ? SqlType.BIGINT : ends.getFirst().type();
    if (ends.getFirst().type().isNumber() && !ends.getFirst().type().isInteger()) {
      throw new Rejection("generate_series takes integers or timestamps");
    }
    SqlType type =
        ends.getFirst().type().isInteger()
            ? whole
            : Conversions.timestampOf(SqlType.TIMESTAMPTZ, ends.getFirst());
    Term first = Folding.fold(Conversions.coerce(ends.getFirst(), type));
    Term last = Folding.fold(Conversions.coerce(ends.getLast(), type));
    Term typedStep =
        Folding.fold(Conversions.read(stepTerm, type.isInteger() ? type : SqlType.INTERVAL));
    if (scope.statement().typesOnly() && typedStep instanceof Constant given && given.isNull()) {
      return column(List.of(), type, name);
    }
    long step = step(typedStep, type.isInteger() ? SqlType.BIGINT : SqlType.INTERVAL);
    if (!(first instanceof Constant start && last instanceof Constant end)) {
      return ComputedSeries.of(subqueries.attach(Node.Values.ONE_ROW), first, last, step, name);
    }
    return column(
        start.isNull() || end.isNull() ? List.of() : steps(start, end.asLong(), step), type, name);
  }

  private static List<Term> steps(Constant start, long last, long step) {
    long first = start.asLong();
    long count =
        (step > 0 ? last < first : last > first)
            ? 0
            : BigInteger.valueOf(last)
                    .subtract(BigInteger.valueOf(first))
                    .divide(BigInteger.valueOf(step))
                    .min(BigInteger.valueOf(MAX_ROWS))
                    .longValue()
                + 1;
    if (count > MAX_ROWS) {
      throw new Rejection(SERIES_TOO_LONG);
    }
    // The product may wrap around, and the sum then wraps back.
    return LongStream.range(0, count)
        .<Term>mapToObj(i -> new Constant(start.type(), first + i * step))
        .toList();
  }

  private static long step(Term term, SqlType type) {
    if (Folding.fold(Conversions.coerce(term, type)) instanceof Constant constant
        && !constant.isNull()
        && constant.asLong() != 0) {
      return constant.asLong();
    }
    throw new Rejection("the step of generate_series must be a constant, and not zero");
  }

  /** A quotient that is folded in part no longer shows the exact numbers that give its digits. */
  private static Term foldedIfConstant(Term cell) {
    return Folding.fold(cell) instanceof Constant constant ? constant : cell;
  }

  static QueryTree table(List<List<Term>> untyped, List<String> names) {
    int count = untyped.getFirst().size();
    TreeMemory.addTerms((long) count * untyped.size());
    if (count > MAX_ROWS) {
      throw new Rejection("a list has at most " + MAX_ROWS + " rows");
    }
    List<List<Term>> columns =
        untyped.stream()
            .map(
                column ->
                    Conversions.unify(column).stream()
                        .map(ConstantTables::foldedIfConstant)
                        .toList())
            .toList();
    List<Variable> outputs =
        columns.stream()
            .map(
                column ->
                    new Variable(
                        "value",
                        column.getFirst().type(),
                        count < 100 ? Variety.FEW : Variety.SOME))
            .toList();
    List<List<Term>> rows =
        IntStream.range(0, count)
            .mapToObj(row -> columns.stream().map(column -> column.get(row)).toList())
            .toList();
    if (rows.stream().flatMap(List::stream).allMatch(Constant.class::isInstance)) {
      List<List<Constant>> constants =
          rows.stream().map(row -> row.stream().map(Constant.class::cast).toList()).toList();
      return new QueryTree(new Node.Values(outputs, constants), outputs, names);
    }
    if (count > MAX_COMPUTED_ROWS) {
      throw new Rejection(
          "a list of more than " + MAX_COMPUTED_ROWS + " rows must hold plain constants");
    }
    List<Node.Union.Branch> branches =
        rows.stream().map(row -> new Node.Union.Branch(Node.Values.ONE_ROW, row)).toList();
    return new QueryTree(new Node.Union(outputs, branches), outputs, names);
  }
}
