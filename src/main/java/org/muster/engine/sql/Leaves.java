package org.muster.engine.sql;

import static org.muster.engine.rows.QueryException.checkPlan;
import static org.muster.engine.rows.QueryException.invalidPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.Field;
import org.muster.plan.Column;
import org.muster.plan.Plan;
import org.muster.plan.Scan;
import org.muster.plan.Table;
import org.muster.plan.Type;
import org.muster.schema.Schema;

/** Where a statement's rows come from: the site's tables in stage 0, and exchanges after it. */
final class Leaves {
  private final Names names;
  private final Plan plan;
  private final List<Integer> readable;
  private final @Nullable Home home;

  Leaves(Names names, Plan plan, List<Integer> readable, @Nullable Home home) {
    this.names = names;
    this.plan = plan;
    this.readable = readable;
    this.home = home;
  }

  Value siteName() {
    return text(home().site());
  }

  Select scan(Scan scan) {
    checkPlan(scan.getTable() != Table.UNRECOGNIZED, "no such table");
    if (scan.getTable() == Table.SITES) {
      List<Value> row = List.of(siteName(), text(home().kind()), text(home().region()));
      Select all = new Select("(SELECT 1)", row);
      return all.with(all.columns(scan.getColumnsList()));
    }
    List<Type> types =
        Schema.ingestedColumns(scan.getTable()).stream().map(Column::getType).toList();
    Select stored = names.alias(home().relation().apply(scan.getTable()), types);
    Select all = stored.with(Joins.concat(List.of(siteName()), stored.columns()));
    return all.with(all.columns(scan.getColumnsList()));
  }

  Select receive(int exchange) {
    checkPlan(readable.contains(exchange), "a stage reads an exchange that it does not receive");
    List<Type> types = plan.getExchanges(exchange).getTypesList();
    String fields = Field.of(types).stream().map(Field::name).collect(Collectors.joining(" "));
    Select rows =
        names.alias("input(%d, '%s')".formatted(readable.indexOf(exchange), fields), types);
    List<Value> columns = new ArrayList<>();
    for (Value column : rows.columns()) {
      columns.add(
          column.kind() == Type.Kind.DECIMAL ? Value.cast(column.sql(), column.type()) : column);
    }
    return rows.with(columns);
  }

  private Home home() {
    if (home == null) {
      throw invalidPlan("only the first stage runs at a site");
    }
    return home;
  }

  private static Value text(String text) {
    return new Value(Value.typeOf(Type.Kind.TEXT), Literals.quote(text) + "::VARCHAR");
  }
}
