package org.muster.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.typing.Conversions;

/** Tables that the query itself spells out: VALUES, generate_series and unnest. */
final class ConstantTables {
  private static final int MAX_ROWS = 20_000;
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
    String name = call.text("function_name");
    List<Syntax> arguments = call.children("children");
    TermBinder binder = TermBinder.simple(scope);
    List<Term> values;
    if (name.equals("unnest") && arguments.size() == 1) {
      values = binder.array(arguments.getFirst());
    } else if (name.equals("generate_series") && (arguments.size() == 2 || arguments.size() == 3)) {
      values = series(binder.bindAll(arguments));
    } else {
      throw new Rejection(
          "the only table functions are generate_series(from, to, step) and unnest(ARRAY[...])");
    }
    if (from.is("with_ordinality", "WITH_ORDINALITY")) {
      throw new Rejection("WITH ORDINALITY is not supported; use VALUES");
    }
    QueryTree query =
        table(
            List.of(values.isEmpty() ? List.of(Constant.integer(0)) : values),
            List.of(from.has("alias") ? from.text("alias") : name));
    return values.isEmpty() ? query.withRoot(new Node.Values(query.columns(), List.of())) : query;
  }

  private static List<Term> series(List<Term> arguments) {
    List<Term> ends = Conversions.unify(arguments.subList(0, 2));
    Term stepTerm = arguments.size() > 2 ? arguments.getLast() : Constant.integer(1);
    SqlType whole =
        stepTerm.type().equals(SqlType.BIGINT) ? SqlType.BIGINT : ends.getFirst().type();
    if (ends.getFirst().type().isNumber() && !ends.getFirst().type().isInteger()) {
      throw new Rejection("generate_series takes integers or timestamps");
    }
    SqlType type = ends.getFirst().type().isInteger() ? whole : SqlType.TIMESTAMP;
    long first = whole(ends.getFirst(), type);
    long last = whole(ends.getLast(), type);
    long step = whole(stepTerm, type.isInteger() ? SqlType.BIGINT : SqlType.INTERVAL);
    if (step == 0 || ((double) last - first) / step >= MAX_ROWS) {
      throw new Rejection("generate_series gives at most " + MAX_ROWS + " rows");
    }
    long count = Math.floorDiv(last - first, step) + 1;
    return LongStream.range(0, count)
        .<Term>mapToObj(i -> new Constant(type, first + i * step))
        .toList();
  }

  private static long whole(Term term, SqlType type) {
    if (Folding.fold(Conversions.coerce(term, type)) instanceof Constant constant
        && !constant.isNull()) {
      return constant.asLong();
    }
    throw new Rejection("generate_series takes constants");
  }

  static QueryTree table(List<List<Term>> untyped, List<String> names) {
    int count = untyped.getFirst().size();
    if (count > MAX_ROWS) {
      throw new Rejection("a list has at most " + MAX_ROWS + " rows");
    }
    List<List<Term>> columns =
        untyped.stream()
            .map(column -> Conversions.unify(column).stream().map(Folding::fold).toList())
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
