package org.muster.peer.postgres.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.ValueType;

class CopyOutTest {
  private final List<ResultColumn> fields =
      List.of(new ResultColumn("@rule", ValueType.TEXT), new ResultColumn("n", ValueType.BIGINT));

  @Test
  void csvHoldsNoFormulaAndKeepsItsNumbers() throws SqlError {
    CopyOut csv = new CopyOut(new SqlText("COPY firewall TO STDOUT CSV HEADER"));

    assertThat(csv.header(fields)).contains("'@rule,n\n");
    assertThat(csv.line(fields, List.of("=1+1", "-5"))).isEqualTo("'=1+1,-5\n");
    assertThat(csv.line(fields, List.of("a,=1;+2\n-3", "5"))).isEqualTo("\"a,=1;'+2\n'-3\",5\n");
  }

  @Test
  void textIsLeftExact() throws SqlError {
    CopyOut text = new CopyOut(new SqlText("COPY firewall TO STDOUT"));

    assertThat(text.line(fields, List.of("=1+1", "-5"))).isEqualTo("=1+1\t-5\n");
  }
}
