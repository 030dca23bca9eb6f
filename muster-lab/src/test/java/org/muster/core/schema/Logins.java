package org.muster.core.schema;

import static org.muster.core.schema.ColumnDefinition.choice;
import static org.muster.core.schema.ColumnDefinition.nullable;
import static org.muster.core.schema.ColumnDefinition.required;

import com.google.common.collect.ImmutableSet;
import org.muster.core.plan.Table;

/** A further table. Unlike the others, it has no ports, protocol or direction, and a late time. */
public final class Logins implements TrialTable {
  @Override
  public TableDefinition definition() {
    return TableDefinition.log(
        Table.TRIAL,
        "One row for each login",
        choice("outcome", ImmutableSet.of("accepted", "refused")),
        required(Role.SOURCE),
        required(Role.DESTINATION),
        required(Role.TIME),
        nullable("account", Role.FREE_TEXT));
  }
}
