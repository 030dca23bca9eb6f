package org.muster.engine.duckdb.sql;

import static org.muster.engine.rows.QueryException.invalidPlan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Column;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Type;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.Field;

/** Where a statement's rows come from: its inputs, and in stage 0 the site's tables. */
final class Leaves {
  private final Names names;
  private final List<Input> inputs;
  private final @Nullable HomeSite home;

  Leaves(Names names, List<Input> inputs, @Nullable HomeSite home) {
    this.names = names;
    this.inputs = inputs;
    this.home = home;
  }

  /** Mostly a function, so that the sites of a process have the same kept statement. */
  Value siteName() {
    return home()
        .logs()
        .siteName()
        .map(Leaves::text)
        .orElse(new Value(Value.typeOf(Type.Kind.TEXT), "site_name()"));
  }

  boolean isAtSite() {
    return home != null;
  }

  Names names() {
    return names;
  }

  /** The one row of the table {@code sites}. Every other table is read by a {@link StoredScan}. */
  Select ownSite(Scan scan) {
    List<Value> row = List.of(siteName(), text(home().kind()), text(home().region()));
    Select all = new Select("(SELECT 1)", row);
    return all.with(all.columns(scan.getColumnsList()));
  }

  /** A stored value of this column, as the site lets a plan see it. */
  Value shown(Column column, Value stored) {
    return home().pseudonyms().masks() ? MaskedColumns.shown(column, stored) : stored;
  }

  /** The networks of a set, if a scan of the store could look for them. */
  Optional<List<IpNetwork>> networksIn(int networkSet) {
    return home == null ? Optional.empty() : home.logs().networkSet(networkSet);
  }

  OptionalInt networkSet(Relation relation) {
    return relation.hasReceive()
            && inputs.get(relation.getReceive()) instanceof Input.OfNetworks(int number)
        ? OptionalInt.of(number)
        : OptionalInt.empty();
  }

  Select receive(int position) {
    Input.OfRows input = (Input.OfRows) inputs.get(position);
    List<Type> types = input.types();
    String fields = Field.of(types).stream().map(Field::name).collect(Collectors.joining(" "));
    Select rows = names.alias("input(%d, '%s')".formatted(input.number(), fields), types);
    List<Value> columns = new ArrayList<>();
    for (Value column : rows.columns()) {
      columns.add(
          column.kind() == Type.Kind.DECIMAL ? Value.cast(column.sql(), column.type()) : column);
    }
    return rows.with(columns);
  }

  HomeSite home() {
    if (home == null) {
      throw invalidPlan("only the first stage runs at a site");
    }
    return home;
  }

  private static Value text(String text) {
    return new Value(Value.typeOf(Type.Kind.TEXT), Literals.quote(text) + "::VARCHAR");
  }
}
