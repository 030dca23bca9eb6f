package org.muster.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.schema.Schema;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/** Results that the asking peer knows by itself, as queries. So they are answers like any other. */
public final class Listings {
  private Listings() {}

  /** Rows of text, in the order given. */
  public static QueryTree of(List<String> names, List<List<String>> rows) {
    Variable position = new Variable("position", SqlType.INTEGER, Variety.FEW);
    List<Variable> columns =
        names.stream().map(name -> new Variable(name, SqlType.TEXT, Variety.FEW)).toList();
    List<List<Constant>> numbered =
        IntStream.range(0, rows.size())
            .mapToObj(
                row ->
                    Stream.concat(
                            Stream.of(Constant.integer(row)),
                            rows.get(row).stream().map(Constant::text))
                        .toList())
            .toList();
    Node values =
        new Node.Values(Stream.concat(Stream.of(position), columns.stream()).toList(), numbered);
    return new QueryTree(
        new Node.Sort(values, List.of(Order.ascending(position)), 0, null), columns, names);
  }

  /** SHOW TABLES, or DESCRIBE of a table or a query. */
  static QueryTree show(Syntax show, NameScope scope) {
    if (show.is("table_name", "\"tables\"")) {
      return of(
          List.of("table", "description"),
          Schema.TABLES.stream()
              .map(table -> List.of(Schema.name(table), Schema.definition(table).description()))
              .toList());
    }
    if (!show.is("show_type", "DESCRIBE") || !show.has("query")) {
      throw new Rejection("write SHOW TABLES, or DESCRIBE and the name of a table");
    }
    QueryTree described = QueryBinder.bindNested(show.child("query"), scope).close();
    Set<Variable> notNull = Nulls.absentFrom(described.root());
    List<List<String>> rows = new ArrayList<>();
    for (Variable column : described.columns()) {
      rows.add(
          List.of(
              described.names().get(rows.size()),
              column.type().toString(),
              notNull.contains(column) ? "no" : "yes"));
    }
    return of(List.of("column", "type", "nullable"), rows);
  }
}
