package org.muster.lab.simulation.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.simulation.model.Catalogue;
import org.muster.testkit.questions.QuestionClass;

class CostMeterTest {
  @Test
  void aTableOfTheRealEngineCanBeReadBackAndSimulated(@TempDir Path folder)
      throws IOException, SQLException {
    CostTable table = CostMeter.measure(CostMeter.Load.HUNT, folder, 6, 0.01, 40);
    table.write(folder.resolve("costs.jsonl"));

    assertThat(CostTable.read(folder.resolve("costs.jsonl"))).isEqualTo(table);
    assertThat(new Catalogue(table).measured()).hasSize(40);
    assertThat(table.questions())
        .filteredOn(question -> question.kind() == QuestionClass.FLAGSHIP)
        .isNotEmpty()
        .allMatch(question -> question.passes().getLast().scanMillis().at(1) > 0)
        .anyMatch(question -> sendsMoreFromLargerSites(question.passes().getLast()));
    assertThat(table.questions()).anyMatch(question -> question.passes().getFirst().lookUp());
  }

  private static boolean sendsMoreFromLargerSites(CostTable.Pass pass) {
    BySize rows = pass.exchanges().getFirst().siteRows();
    return rows != null && rows.at(4) > 2 * rows.at(0.25) && rows.addedByAFlood() > 0;
  }
}
