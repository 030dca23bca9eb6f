package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Node;
import org.muster.data.sql.tree.QueryTree;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Variable;
import org.muster.data.sql.tree.Variety;

/** Binds a FROM clause. */
final class FromBinder {
  /** Rows, and the names of their columns. */
  record Source(Node node, List<NameScope.Column> columns) {}

  private FromBinder() {}

  static Source bind(Syntax from, NameScope scope) {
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
        case "JOIN" -> JoinBinder.bind(from, scope);
        default -> throw new Rejection("this kind of table is not supported");
      };
    } catch (Rejection rejection) {
      throw rejection.at(from);
    }
  }

  private static QueryTree table(Syntax from, NameScope scope) {
    String name = from.text("table_name");
    NameScope.Definition definition = scope.definitions().get(name);
    if (definition != null && !from.has("schema_name")) {
      QueryTree query =
          QueryBinder.bindNested(
                  definition.syntax().child("query").child("node"), definition.scope())
              .close();
      return new QueryTree(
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
    return new QueryTree(new Node.Scan(table, columns), List.copyOf(columns.keySet()), names);
  }

  private static Source name(QueryTree query, Syntax from, String defaultName) {
    String table = from.has("alias") ? from.text("alias") : defaultName;
    List<String> names = rename(query.names(), from.texts("column_name_alias"));
    return new Source(
        query.root(),
        IntStream.range(0, names.size())
            .mapToObj(i -> new NameScope.Column(table, names.get(i), query.columns().get(i), false))
            .toList());
  }

  private static List<String> rename(List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw new Rejection(aliases.size() + " names are given for " + names.size() + " columns");
    }
    return ImmutableList.copyOf(
        Iterables.concat(aliases, names.subList(aliases.size(), names.size())));
  }
}
