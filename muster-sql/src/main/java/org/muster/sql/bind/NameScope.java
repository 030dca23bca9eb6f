package org.muster.sql.bind;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Variable;

/** The names that an expression can see: its own query's columns, then those of enclosing ones. */
record NameScope(
    @Nullable NameScope outer,
    List<Column> columns,
    Map<String, Definition> definitions,
    StatementContext statement) {
  /** A column that USING has merged is {@code hidden}: only its qualified name reaches it. */
  record Column(String table, String name, Variable variable, boolean hidden) {
    /** A column without a name, which is NULL just where an outer join pads the table's row. */
    static Column presenceOf(String table, Variable variable) {
      return new Column(table, "", variable, true);
    }
  }

  /** A WITH query. It is bound anew at each use, in the scope where it was written. */
  record Definition(Syntax syntax, NameScope scope) {}

  static NameScope of(StatementContext statement) {
    return new NameScope(null, List.of(), ImmutableMap.of(), statement);
  }

  NameScope nest(List<Column> inner) {
    return new NameScope(this, inner, definitions, statement);
  }

  NameScope define(String name, Syntax syntax) {
    Map<String, Definition> more = new LinkedHashMap<>(definitions);
    more.put(name, new Definition(syntax, this));
    return new NameScope(outer, columns, more, statement);
  }

  /** The columns that {@code table.*} stands for, or {@code *} if the table is empty. */
  List<Column> visible(String table) {
    return columns.stream()
        .filter(column -> table.isEmpty() ? !column.hidden : column.table.equals(table))
        .filter(column -> !column.name.isEmpty())
        .toList();
  }

  boolean owns(Variable variable) {
    return columns.stream().anyMatch(column -> column.variable.equals(variable));
  }

  boolean hasOwn(String name) {
    return visible("").stream().anyMatch(column -> column.name.equals(name));
  }

  /** Whether the name is that of a table and of no column, here or in an enclosing query. */
  boolean isTableOnly(String name) {
    List<NameScope> scopes = Stream.iterate(this, Objects::nonNull, NameScope::outer).toList();
    return scopes.stream().noneMatch(scope -> scope.hasOwn(name))
        && scopes.stream().anyMatch(scope -> !scope.visible(name).isEmpty());
  }

  /** The table's presence column, and then its named ones. */
  List<Variable> row(String table) {
    List<Variable> row =
        columns.stream()
            .filter(column -> column.table.equals(table))
            .map(Column::variable)
            .toList();
    if (!row.isEmpty()) {
      return row;
    }
    if (outer == null) {
      throw new Rejection("there is no table \"" + table + "\" here");
    }
    return outer.row(table);
  }

  Variable resolve(String table, String name) {
    List<Column> candidates = new ArrayList<>();
    List<String> tables = new ArrayList<>();
    for (NameScope scope = this; scope != null; scope = scope.outer) {
      List<Column> visible = scope.visible(table);
      List<Column> found = visible.stream().filter(column -> column.name.equals(name)).toList();
      if (found.size() == 1) {
        return found.getFirst().variable;
      }
      if (found.size() > 1) {
        throw new Rejection("column \"" + name + "\" is ambiguous; put its table's name before it");
      }
      candidates.addAll(visible);
      scope.columns.forEach(column -> tables.add(column.table));
      if (!table.isEmpty() && !visible.isEmpty()) {
        break;
      }
    }
    if (!table.isEmpty() && candidates.isEmpty()) {
      throw Spelling.unknown("table", table, tables);
    }
    throw Spelling.unknown("column", name, candidates.stream().map(Column::name).toList());
  }
}
