package org.muster.store.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.store.database.Database;
import org.muster.store.database.DuckDbSettings;
import org.muster.store.database.Sql;

class BlockMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1 << 16, 1 << 18})
  void itListsJustTheBlocksThatDuckDbSaysItsTablesHave(int blockBytes, @TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("logs.duckdb");
    var settings = DuckDbSettings.withThreads(1);
    settings.setProperty("default_block_size", Integer.toString(blockBytes));
    List<Integer> listed;
    try (Connection database = DuckDbSettings.open(file.toString(), settings)) {
      Database.execute(
          database,
          """
          CREATE TABLE freed AS SELECT hash(range) FROM range(2000000);
          CREATE TABLE kept AS SELECT hash(range), range % 7, range % 3, 'x' || range FROM range(300000);
          CHECKPOINT; DROP TABLE freed; CHECKPOINT""");
      listed =
          Sql.list(
              database,
              "SELECT DISTINCT block_id FROM pragma_storage_info('kept') WHERE block_id >= 0",
              row -> row.getInt(1));
    }

    try (RandomAccessFile closed = new RandomAccessFile(file.toFile(), "r")) {
      assertThat(BlockMap.of(closed).data().stream()).containsExactlyInAnyOrderElementsOf(listed);
    }
  }
}
