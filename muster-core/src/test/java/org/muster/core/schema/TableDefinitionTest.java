package org.muster.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.core.schema.ColumnDefinition.nullable;
import static org.muster.core.schema.ColumnDefinition.required;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Table;

class TableDefinitionTest {
  private static final ColumnDefinition TIME = required(Role.TIME);
  private static final ColumnDefinition SOURCE = required(Role.SOURCE);
  private static final ColumnDefinition DESTINATION = required(Role.DESTINATION);

  @Test
  void theTimeNeedNotBeTheFirstStoredColumn() {
    assertThat(log(SOURCE, TIME, DESTINATION).storedTime()).hasValue(1);
    assertThat(Schema.definition(Table.BLOCKLIST).storedTime()).isEmpty();
  }

  @Test
  void aLogNeedsATimeAndTwoAddressesThatAreNeverNull() {
    assertThatThrownBy(() -> log(nullable(Role.TIME), SOURCE, DESTINATION))
        .hasMessageContaining("TIME that is never NULL");
    assertThatThrownBy(() -> log(TIME, SOURCE)).hasMessageContaining("DESTINATION");
  }

  @Test
  void aLogHasNoAddressThatErasureWouldMiss() {
    assertThatThrownBy(() -> log(TIME, SOURCE, DESTINATION, required(Role.NETWORK)))
        .hasMessageContaining("NETWORK");
    assertThatThrownBy(() -> nullable("answer", Role.DESTINATION)).hasMessageContaining("answer");
  }

  @Test
  void aNameHasOneMeaningInAllTables() {
    assertThatThrownBy(() -> nullable("bytes", Role.FREE_TEXT)).hasMessageContaining("bytes");
    TableDefinition other = log(TIME, SOURCE, DESTINATION, nullable("action", Role.FREE_TEXT));
    assertThatThrownBy(
            () -> Schema.columnsByName(List.of(Schema.definition(Table.FIREWALL), other)))
        .hasMessageContaining("action means something else");
  }

  private static TableDefinition log(ColumnDefinition... columns) {
    return TableDefinition.log(Table.TRIAL, "", columns);
  }
}
