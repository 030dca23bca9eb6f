package org.muster.sql.bind;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.muster.sql.lists.AnswerReferences;
import org.muster.sql.lists.Attachments;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.SqlType;

/** What the whole of one statement shares. */
final class StatementContext {
  /** WITH queries that each use the last one twice would otherwise grow without bound. */
  private static final int MAX_QUERY_BLOCKS = 300;

  private final ParameterTypes parameters;
  private final boolean typesOnly;
  private final Constant now;

  private final boolean lacksColumns;
  private final Attachments attachments;
  private final Set<String> countedNames = new HashSet<>();
  private final Multiset<String> tableUses = HashMultiset.create();
  private int queryBlocks;

  StatementContext(
      Syntax statement,
      Instant asOf,
      Attachments attachments,
      ParameterTypes parameters,
      boolean typesOnly) {
    this.typesOnly = typesOnly;
    this.parameters = parameters;
    this.attachments = attachments;
    statement.findAll("table_name").forEach(table -> tableUses.add(table.text("table_name")));
    statement.findAll("function_name").stream()
        .filter(call -> call.is("function_name", "count"))
        .flatMap(call -> call.children("children").stream())
        .forEach(argument -> countedNames.addAll(argument.texts("column_names")));
    now = new Constant(SqlType.FROM_NOW, Math.multiplyExact(asOf.toEpochMilli(), 1000));

    lacksColumns =
        typesOnly
            && (attachments.areUnknown()
                || statement.findAll("function_name").stream()
                    .filter(call -> call.is("function_name", AnswerReferences.FUNCTION))
                    .flatMap(call -> call.children("children").stream())
                    .anyMatch(StatementContext::isYetToCome));
  }

  private static boolean isYetToCome(Syntax value) {
    return value.is("class", "PARAMETER")
        || (value.is("class", "CONSTANT") && LiteralBinder.read(value).isNull());
  }

  Attachments attachments() {
    return attachments;
  }

  ParameterTypes parameters() {
    return parameters;
  }

  /** Whether the statement will not be run, so that NULL may stand for a value yet to come. */
  boolean typesOnly() {
    return typesOnly;
  }

  /** Whether types are sought without some list's columns. What rests on those is NULL. */
  boolean lacksColumns() {
    return lacksColumns;
  }

  Constant now() {
    return now;
  }

  /** Whether the statement may count the whole rows of a table with this name or alias. */
  boolean mayCountRowsOf(String table) {
    return countedNames.contains(table);
  }

  boolean readsMoreThanOnce(String table) {
    return tableUses.count(table) > 1;
  }

  void countQueryBlock() {
    if (++queryBlocks > MAX_QUERY_BLOCKS) {
      throw new Rejection(
          "the statement has more than "
              + MAX_QUERY_BLOCKS
              + " SELECTs, counting a WITH query at each use");
    }
  }

  /** Binds something that will be bound again, and be counted then. */
  void uncounted(Runnable binding) {
    int before = queryBlocks;
    binding.run();
    queryBlocks = before;
  }
}
