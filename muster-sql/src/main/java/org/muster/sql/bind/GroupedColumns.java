package org.muster.sql.bind;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.sql.syntax.Parser;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;

/**
 * Finds the result columns by which a question tells its rows apart: those of its GROUP BY or
 * DISTINCT, or of one in a subquery whose columns it passes on. It goes by the text alone.
 */
public final class GroupedColumns {
  private GroupedColumns() {}

  /** Returns the columns' names in lower case. A text that is not a SELECT has none. */
  public static Set<String> of(String sql) {
    try {
      // The statement has been planned here, so its tree is known to fit.
      Syntax query = Parser.parse(sql, _ -> {});
      Set<String> nested = new HashSet<>();
      query.findAll("select_list").forEach(select -> nested.addAll(groupedBy(select)));
      while (query.has("left")) {
        query = query.child("left");
      }
      return query.has("group_expressions") ? groupedBy(query) : passedOn(query, nested);
    } catch (Rejection notASelect) {
      return Set.of();
    }
  }

  private static Set<String> groupedBy(Syntax select) {
    List<Syntax> items = select.children("select_list");
    List<Syntax> keys = new ArrayList<>(select.children("group_expressions"));
    for (Syntax modifier : select.children("modifiers")) {
      if (modifier.is("type", "DISTINCT_MODIFIER") && !select.has("group_expressions")) {
        keys.addAll(
            modifier.has("distinct_on_targets") ? modifier.children("distinct_on_targets") : items);
      }
    }
    Set<String> names = new HashSet<>();
    for (Syntax key : keys) {
      String column = columnOf(key);
      int position = items.contains(key) ? -1 : Modifiers.ordinal(key, Integer.MAX_VALUE);
      for (int at = 0; at < items.size(); at++) {
        Syntax item = items.get(at);
        if (at == position
            || item.sameAs(key)
            || (!column.isEmpty()
                && (column.equals(columnOf(item)) || column.equals(nameOf(item))))) {
          names.add(nameOf(item));
        }
      }
    }
    return names;
  }

  /** For a SELECT without GROUP BY: its own distinct columns, and the given ones that it shows. */
  private static Set<String> passedOn(Syntax select, Set<String> grouped) {
    Set<String> names = groupedBy(select);
    for (Syntax item : select.children("select_list")) {
      if (item.is("class", "STAR")) {
        names.addAll(grouped);
      } else if (grouped.contains(columnOf(item))) {
        names.add(nameOf(item));
      }
    }
    return names;
  }

  /** The column that an expression names, without its table; empty for any other expression. */
  private static String columnOf(Syntax expression) {
    return expression.is("class", "COLUMN_REF")
        ? Ascii.toLowerCase(expression.texts("column_names").getLast())
        : "";
  }

  private static String nameOf(Syntax item) {
    return Ascii.toLowerCase(ColumnNames.of(item));
  }
}
