package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Node;
import org.muster.data.sql.tree.Query;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.Terms;
import org.muster.data.sql.tree.Variable;
import org.muster.data.sql.tree.Variety;

/** Binds a FROM clause. */
final class FromBinder {
  /** Rows, and the names of their columns. */
  record Source(Node node, List<Scope.Column> columns) {}

  private FromBinder() {}

  static Source bind(Syntax from, Scope scope) {
    try {
      if (from.has("sample") || from.has("at_clause")) {
        throw new Rejection("sampling is not supported: answers are exact");
      }
      return switch (from.text("type")) {
        case "EMPTY" -> new Source(Node.Values.ONE_ROW, List.of());
        case "BASE_TABLE" -> name(table(from, scope), from, from.text("table_name"));
        case "SUBQUERY" ->
            name(
                QueryBinder.bindNested(from.child("subquery").child("node"), scope).close(),
                from,
                "");
        case "EXPRESSION_LIST" -> name(ConstantTables.values(from, scope), from, "");
        case "TABLE_FUNCTION" ->
            name(
                ConstantTables.function(from, scope),
                from,
                from.child("function").text("function_name"));
        case "JOIN" -> join(from, bind(from.child("left"), scope), scope);
        default -> throw new Rejection("this kind of table is not supported");
      };
    } catch (Rejection rejection) {
      throw rejection.at(from);
    }
  }

  private static Query table(Syntax from, Scope scope) {
    String name = from.text("table_name");
    Scope.Definition definition = scope.definitions().get(name);
    if (definition != null && !from.has("schema_name")) {
      Query query =
          QueryBinder.bindNested(
                  definition.syntax().child("query").child("node"), definition.scope())
              .close();
      return new Query(
          query.root(),
          query.columns(),
          rename(query.names(), definition.syntax().texts("aliases")));
    }
    if (from.has("schema_name") && !from.is("schema_name", "public")) {
      throw new Rejection("there is no schema \"" + from.text("schema_name") + "\"");
    }
    List<String> known = new ArrayList<>(scope.definitions().keySet());
    Schema.TABLES.forEach(table -> known.add(Schema.name(table)));
    Table table = Schema.find(name).orElseThrow(() -> Spelling.unknown("table", name, known));
    Map<Variable, Integer> columns = new LinkedHashMap<>();
    List<String> names = new ArrayList<>();
    for (Column column : Schema.columns(table)) {
      columns.put(
          new Variable(
              column.getName(),
              SqlType.ofColumn(column.getType()),
              Variety.ofColumn(column.getName())),
          names.size());
      names.add(column.getName());
    }
    return new Query(new Node.Scan(table, columns), List.copyOf(columns.keySet()), names);
  }

  private static Source name(Query query, Syntax from, String defaultName) {
    String table = from.has("alias") ? from.text("alias") : defaultName;
    List<String> names = rename(query.names(), from.texts("column_name_alias"));
    return new Source(
        query.root(),
        IntStream.range(0, names.size())
            .mapToObj(i -> new Scope.Column(table, names.get(i), query.columns().get(i), false))
            .toList());
  }

  private static List<String> rename(List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new Rejection(aliases.size() + " names are given for " + names.size() + " columns");
    }
    return ImmutableList.copyOf(
        Iterables.concat(aliases, names.subList(aliases.size(), names.size())));
  }

  private static Source join(Syntax join, Source left, Scope scope) {
    if (!Set.of("REGULAR", "NATURAL", "CROSS").contains(join.text("ref_type"))) {
      throw new Rejection("this kind of join is not PostgreSQL, and is not supported");
    }
    Source right = bindRight(join.child("right"), left, scope);
    List<Scope.Column> columns = new ArrayList<>(left.columns);
    columns.addAll(right.columns);
    List<String> using = join.texts("using_columns");
    if (join.is("ref_type", "NATURAL")) {
      using =
          scope.nest(left.columns).visible("").stream()
              .map(Scope.Column::name)
              .filter(scope.nest(right.columns)::hasOwn)
              .toList();
    }
    Subqueries subqueries = new Subqueries();
    List<Term> conditions = new ArrayList<>();
    if (join.has("condition")) {
      conditions.add(
          new TermBinder(scope.nest(columns), subqueries, null, null)
              .condition(join.child("condition")));
    }
    Map<Variable, Term> merged = new LinkedHashMap<>();
    List<Scope.Column> mergedColumns = new ArrayList<>();
    for (String name : using) {
      List<Term> pair =
          List.of(
              scope.nest(left.columns).resolve("", name),
              scope.nest(right.columns).resolve("", name));
      List<Term> typed = Conversions.unify(pair);
      conditions.add(Terms.test(Operator.EQUAL, typed.getFirst(), typed.getLast()));
      Term value =
          switch (join.text("join_type")) {
            case "FULL", "OUTER" -> Terms.coalesce(typed.getFirst(), typed.getLast());
            case "RIGHT" -> typed.getLast();
            default -> typed.getFirst();
          };
      mergedColumns.add(new Scope.Column("", name, Terms.assign(merged, value), false));
      columns.replaceAll(
          column ->
              pair.contains(column.variable())
                  ? new Scope.Column(column.table(), column.name(), column.variable(), true)
                  : column);
    }
    columns.addAll(0, mergedColumns);
    Term condition = Terms.and(conditions);
    Node node =
        switch (join.text("join_type")) {
          case "INNER" ->
              subqueries.filter(
                  Decorrelation.join(
                      new Node.Join(Node.Join.Kind.INNER, left.node, right.node, List.of())),
                  condition);
          case "LEFT" ->
              subqueries.outerJoin(Node.Join.Kind.LEFT, left.node, right.node, condition);
          case "RIGHT" ->
              subqueries.outerJoin(Node.Join.Kind.LEFT, right.node, left.node, condition);
          case "FULL", "OUTER" ->
              subqueries.outerJoin(Node.Join.Kind.FULL, left.node, right.node, condition);
          default ->
              throw new Rejection("this kind of join is not supported; use EXISTS or NOT EXISTS");
        };
    return new Source(node.extend(merged), columns);
  }

  /**
   * The tree does not say whether LATERAL was written. So the left side's columns are offered only
   * to a subquery that makes no sense without them.
   */
  private static Source bindRight(Syntax right, Source left, Scope scope) {
    try {
      return bind(right, scope);
    } catch (Rejection rejection) {
      if (right.is("type", "BASE_TABLE")) {
        throw rejection;
      }
      return bind(right, scope.nest(left.columns));
    }
  }
}
