package org.muster.engine.duckdb.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;

/** Names the tables and columns of one statement. No name is used twice, so none needs a prefix. */
final class Names {
  private final List<String> commonTables = new ArrayList<>();
  private final StatementSize size = new StatementSize();
  private int next;

  StatementSize size() {
    return size;
  }

  /** Gives fresh names to the columns of a table, a table function or a bracketed query. */
  Select alias(String table, List<Type> types) {
    List<Value> columns = new ArrayList<>();
    for (Type type : types) {
      columns.add(new Value(type, Field.of(type).stream().map(_ -> "c" + next++).toList()));
    }
    String list = columns.isEmpty() ? "c" + next++ : String.join(", ", Value.partsOf(columns));
    return new Select(table + " t" + next++ + "(" + list + ")", columns);
  }

  Select close(Select select) {
    return close(select, "");
  }

  /** Makes the block, with clauses that follow its WHERE, the source of a new one. */
  Select close(Select select, String clauses) {
    return block(select, clauses, size.needsFence(select));
  }

  /** Its branches are fenced off, since a condition above would be copied into each. */
  Select union(List<Select> branches) {
    String others =
        branches.stream()
            .skip(1)
            .map(branch -> " UNION ALL " + branch.text())
            .collect(Collectors.joining());
    return block(branches.getFirst(), others, true);
  }

  private Select block(Select select, String clauses, boolean fenced) {
    String query = "(" + select.text() + clauses + ")";
    return size.noteBlock(
        select, fenced, alias(fenced ? fence(query) : query, typesOf(select.columns())));
  }

  /** DuckDB moves no condition through an OFFSET. */
  private static String fence(String query) {
    return "(FROM " + query + " OFFSET 0)";
  }

  /** The keys, and then the measures. */
  Select group(Select input, List<Value> keys, List<Value> measures) {
    String groups = keys.isEmpty() ? "()" : String.join(", ", Value.partsOf(keys));
    return close(input.with(Joins.concat(keys, measures)), " GROUP BY " + groups);
  }

  Select distinct(Select rows) {
    Select select = metered(rows);
    String list =
        select.columns().isEmpty() ? "1" : String.join(", ", Value.partsOf(select.columns()));
    return size.noteBlock(
        select,
        false,
        alias("(" + select.text("DISTINCT " + list) + ")", typesOf(select.columns())));
  }

  /** The same rows, with columns that are cheap to repeat. */
  Select plain(Select select) {
    return select.isPlain() ? select : close(select);
  }

  /** The same rows, for an operator that hashes, sorts or copies their texts. */
  Select metered(Select select) {
    return plain(LongTexts.held(plain(select)));
  }

  /** Computes the rows once. Each use of the result has its own names. */
  Supplier<Select> share(Select select) {
    String name = "s" + next++;
    commonTables.add(name + " AS MATERIALIZED " + fence("(" + select.text() + ")"));
    return () -> size.noteBlock(select, true, alias(name, typesOf(select.columns())));
  }

  String withClause() {
    return commonTables.isEmpty() ? "" : "WITH " + String.join(", ", commonTables) + " ";
  }

  static List<Type> typesOf(List<Value> values) {
    return values.stream().map(Value::type).toList();
  }
}
