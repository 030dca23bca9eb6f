package org.muster.data.sql.bind;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Nodes;
import org.muster.data.sql.tree.QueryTree;
import org.muster.data.sql.tree.Term;

/** Binds a query node of any kind, with its WITH clause. */
public final class QueryBinder {
  private QueryBinder() {}

  public static QueryTree bind(Syntax statement, Instant asOf) {
    NameScope scope = NameScope.of(new StatementContext(asOf));
    if (statement.child("from_table").is("type", "SHOW_REF")) {
      return Listings.show(statement.child("from_table"), scope);
    }
    QueryTree query = bind(statement, scope, false).close();
    if (!Nodes.freeVariables(query.root()).isEmpty()) {
      throw statement.reject(
          "a window function or an aggregate is used where it cannot be computed; give it a name in a WITH query first");
    }
    return query;
  }

  static BoundQuery bindNested(Syntax query, NameScope outer) {
    return bind(query, outer, true);
  }

  private static BoundQuery bind(Syntax query, NameScope outer, boolean nested) {
    outer.statement().countQueryBlock();
    NameScope scope = outer;
    for (Syntax definition : query.child("cte_map").children("map")) {
      scope = scope.define(definition.text("key"), definition.child("value"));
    }
    Modifiers modifiers = new Modifiers(query, scope, nested);
    return switch (query.text("type")) {
      case "SELECT_NODE" -> new SelectBinder(query, scope).bind(modifiers);
      case "SET_OPERATION_NODE" -> {
        QueryTree combined = SetOperations.bind(query, scope);
        List<Term> values = List.copyOf(combined.columns());
        modifiers.bindKeys(
            values,
            combined.names(),
            key -> {
              throw key.reject(
                  "after a set operation, ORDER BY takes a result column's name or number");
            });
        yield new BoundQuery(
            modifiers.apply(combined.root(), values, term -> term, Map.of()),
            values,
            combined.names());
      }
      case "RECURSIVE_CTE_NODE" ->
          throw query.reject("WITH RECURSIVE is not supported; write out each step as a join");
      default -> throw query.reject("this kind of query is not supported");
    };
  }
}
