package org.muster.sql.bind;

import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.sql.lists.Attachments;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.typing.IntervalParts;

/** Binds a query node of any kind, with its WITH clause. */
public final class QueryBinder {
  private QueryBinder() {}

  public static QueryTree bind(Syntax statement, Instant asOf, Attachments attachments) {
    return ZoneErasure.erase(
        bind(statement, asOf, attachments, new ParameterTypes(Map.of()), false));
  }

  /** The names and types of the statement's columns. */
  public static List<Map.Entry<String, SqlType>> columns(
      Syntax statement, Instant asOf, Attachments attachments) {
    QueryTree query = bind(statement, asOf, attachments, new ParameterTypes(Map.of()), true);
    return Streams.zip(
            query.names().stream(),
            query.columns().stream(),
            (name, column) -> Map.entry(name, column.type()))
        .toList();
  }

  /** The types that the statement gives to those of these parameters that it reads. */
  public static Map<Integer, SqlType> parameterTypes(
      Syntax statement,
      Instant asOf,
      Attachments attachments,
      Map<Integer, Optional<String>> values) {
    ParameterTypes parameters = new ParameterTypes(values);
    var _ = bind(statement, asOf, attachments, parameters, true);
    return parameters.found();
  }

  private static QueryTree bind(
      Syntax statement,
      Instant asOf,
      Attachments attachments,
      ParameterTypes parameters,
      boolean typesOnly) {
    NameScope scope =
        NameScope.of(new StatementContext(statement, asOf, attachments, parameters, typesOnly));
    if (statement.child("from_table").is("type", "SHOW_REF")) {
      return Listings.show(statement.child("from_table"), scope);
    }
    BoundQuery bound = bind(statement, scope, false);
    // What DISTINCT or a set operation has compared is still held as an interval.
    List<Term> shown =
        bound.values().stream()
            .map(value -> IntervalParts.text(value, SqlType.INTERVAL_TEXT).orElse(value))
            .toList();
    QueryTree query = new BoundQuery(bound.root(), shown, bound.names(), List.of()).close();
    if (!Nodes.freeVariables(query.root()).isEmpty()) {
      throw statement.reject(
          "a window function or an aggregate is used where it cannot be computed; give it a name in a WITH query first");
    }
    statement.requireAllRead();
    return query;
  }

  static BoundQuery bindNested(Syntax query, NameScope outer) {
    return bind(query, outer, true);
  }

  private static BoundQuery bind(Syntax query, NameScope outer, boolean nested) {
    outer.statement().countQueryBlock();
    NameScope scope = outer;
    for (Syntax definition : query.child("cte_map").children("map")) {
      // A WITH query that is not used is not bound. Each use checks it.
      definition.markRead();
      ReadingOrder.readDefinition(definition, scope);
      scope = scope.define(definition.text("key"), definition.child("value"));
    }
    Modifiers modifiers = new Modifiers(query, scope, nested);
    return switch (query.text("type")) {
      case "SELECT_NODE" -> new SelectBinder(query, scope).bind(modifiers);
      case "SET_OPERATION_NODE" -> {
        BoundQuery combined = SetOperations.bind(query, scope);
        modifiers.bindKeys(
            combined.values(),
            combined.names(),
            key -> {
              throw key.reject(
                  "after a set operation, ORDER BY takes a result column's name or number");
            });
        yield modifiers.apply(combined, term -> term, Map.of());
      }
      default -> throw query.reject("this kind of query is not supported");
    };
  }
}
