package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.store.database.Database;
import org.muster.store.database.DuckDbSettings;
import org.muster.store.reading.TableReader;
import org.muster.store.segments.Pages;
import org.muster.store.segments.Segment;

class PagesTest {
  private static final int PAGES = 4_000;
  private static final int SCANS_FOR_BOTH_SIDES_OF_A_WEEK = 2 * 7 * 24;

  @ParameterizedTest
  @ValueSource(ints = {1, 6, 32, 33, 1_000})
  void aWeekOfScatteredPagesIsReadInTheLeastMemory(int count) throws SQLException {
    Segment segment = new Segment(1, Table.FLOWS, 0, 0, (long) PAGES * Pages.ROWS, 1);
    BitSet wanted = new BitSet();
    IntStream.range(0, count).forEach(page -> wanted.set(3 * page));
    String week =
        TableReader.balancedUnion(
            Collections.nCopies(SCANS_FOR_BOTH_SIDES_OF_A_WEEK, Pages.of(segment, wanted)));

    try (Connection connection = DuckDbSettings.open("", DuckDbSettings.of(1, "64MiB"))) {
      Database.execute(connection, "SET temp_directory = ''");
      Database.execute(
          connection,
          "CREATE TABLE flows_1 AS SELECT range::INTEGER AS page FROM range(" + PAGES + ")");
      assertThat(Database.number(connection, "SELECT sum(page + 1)::BIGINT FROM (" + week + ")"))
          .hasValue(
              SCANS_FOR_BOTH_SIDES_OF_A_WEEK * (wanted.stream().asLongStream().sum() + count));
    }
  }
}
