package org.muster.sql.bind;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Ties;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.typing.Comparisons;

/** Binds a FROM clause. */
final class FromBinder {
  /** Rows, the names of their columns, and the order that they have from subqueries. */
  record Source(Node node, List<NameScope.Column> columns, List<Order> order) {}

  private FromBinder() {}

  /**
   * @param lateral the scope with the tables that come earlier in the FROM clause. Their columns
   *     hide those of enclosing queries only from a function or a LATERAL subquery. Another
   *     subquery is offered them too, but only if it makes no sense without them.
   */
  static Source bind(Syntax from, NameScope scope, NameScope lateral) {
    try {
      if (from.has("sample") || from.has("at_clause")) {
        throw new Rejection("sampling is not supported: answers are exact");
      }
      return switch (from.text("type")) {
        case "EMPTY" -> new Source(Node.Values.ONE_ROW, List.of(), List.of());
        case "BASE_TABLE" -> name(table(from, scope), from, from.text("table_name"), scope);
        case "SUBQUERY" -> name(subquery(from, scope, lateral).asTable(), from, "", scope);
        case "EXPRESSION_LIST" ->
            name(BoundQuery.unordered(ConstantTables.values(from, scope)), from, "", scope);
        case "TABLE_FUNCTION" ->
            name(
                BoundQuery.unordered(ConstantTables.function(from, lateral)),
                from,
                from.child("function").text("function_name"),
                scope);
        case "JOIN" -> JoinBinder.bind(from, scope, lateral);
        default -> throw new Rejection("this kind of table is not supported");
      };
    } catch (Rejection rejection) {
      throw rejection.at(from);
    }
  }

  private static BoundQuery subquery(Syntax from, NameScope scope, NameScope lateral) {
    Syntax query = from.child("subquery").child("node");
    if (from.flag("lateral") || lateral.equals(scope)) {
      return QueryBinder.bindNested(query, lateral);
    }
    try {
      return QueryBinder.bindNested(query, scope);
    } catch (Rejection _) {
      return QueryBinder.bindNested(query, lateral);
    }
  }

  private static BoundQuery table(Syntax from, NameScope scope) {
    String name = from.text("table_name");
    NameScope.Definition definition = scope.definitions().get(name);
    if (definition != null && !from.has("schema_name")) {
      BoundQuery query =
          QueryBinder.bindNested(
                  definition.syntax().child("query").child("node"), definition.scope())
              .asTable();
      List<String> names = rename(query.names(), definition.syntax().texts("aliases"));
      definition.syntax().requireAllRead();
      return new BoundQuery(
          scope.statement().readsMoreThanOnce(name) ? Ties.breakAll(query.root()) : query.root(),
          query.values(),
          names,
          query.order());
    }
    if (from.has("schema_name") && !from.is("schema_name", "public")) {
      throw new Rejection("there is no schema \"" + from.text("schema_name") + "\"");
    }
    Optional<AttachedList> list = scope.statement().attachments().find(name);
    if (list.isPresent()) {
      if (list.get().objection().isPresent()) {
        throw new Rejection(list.get().objection().get());
      }
      return BoundQuery.unordered(ListTables.scan(list.get()));
    }
    List<String> known = new ArrayList<>(scope.definitions().keySet());
    known.addAll(scope.statement().attachments().names());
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
    List<Term> values = List.copyOf(columns.keySet());
    Node rows = new Node.Scan(table, columns);
    if (scope.statement().attachments().logsEndNow() && Schema.definition(table).isLog()) {
      Term time = values.get(Schema.definition(table).timePosition().orElseThrow());
      rows =
          new Node.Filter(
              rows, Comparisons.compare(Operator.LESS_OR_EQUAL, time, scope.statement().now()));
    }
    return new BoundQuery(rows, values, names, List.of());
  }

  /** The query's values must be columns. */
  private static Source name(BoundQuery query, Syntax from, String defaultName, NameScope scope) {
    String table = from.has("alias") ? from.text("alias") : defaultName;
    List<String> names = rename(query.names(), from.texts("column_name_alias"));
    List<NameScope.Column> columns = new ArrayList<>();
    Map<Variable, Term> presence = new LinkedHashMap<>();
    if (scope.statement().mayCountRowsOf(table)) {
      // The whole row of a function is its one value, which may be NULL.
      Term present = from.is("type", "TABLE_FUNCTION") ? query.values().getFirst() : Constant.TRUE;
      columns.add(NameScope.Column.presenceOf(table, Terms.assign(presence, present)));
    }
    for (int i = 0; i < names.size(); i++) {
      columns.add(
          new NameScope.Column(table, names.get(i), (Variable) query.values().get(i), false));
    }
    return new Source(query.root().extend(presence), columns, query.order());
  }

  private static List<String> rename(List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new Rejection(aliases.size() + " names are given for " + names.size() + " columns");
    }
    return ImmutableList.copyOf(
        Iterables.concat(aliases, names.subList(aliases.size(), names.size())));
  }
}
