package org.muster.store.database;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.slf4j.LoggerFactory;

/** What every DuckDB in a peer is opened with, whether it holds logs or only computes. */
public final class DuckDbSettings {
  /**
   * For each connection that computes a question. Otherwise every filter and join gathers its few
   * results into a full vector, and copies their texts outside the limit on memory. That caching
   * would save time, by an amount that was not measured on its own. Turn it on when DuckDB counts
   * those copies. See journal/bugs/long-texts-took-gigabytes.md.
   */
  public static final String FOR_QUESTIONS = "SET enable_caching_operators = false";

  /**
   * A system property that replaces {@link #OPTIMIZERS}, for tests and benchmarks. It is unset by
   * default, since only that list is tested. Set it to nothing, at the cost of much slower scans,
   * to see whether a pass is to blame for wrong rows. See journal/listed-optimizers.md.
   */
  public static final String OTHER_OPTIMIZERS = "muster.duckdb.optimizers";

  /**
   * The passes of DuckDB's optimizer that run. All others are off, including any that a later
   * DuckDB adds, because several have given wrong rows. Add one only if {@code OptimizerBenchmark}
   * shows a gain and a long run of {@code LongRunsAgreeTest} passes. The figures for every pass are
   * in journal/listed-optimizers.md.
   */
  private static final String OPTIMIZERS =
      "filter_pushdown,unused_columns,in_clause,top_n,build_side_probe_side";

  static {
    announceMemory();
  }

  private DuckDbSettings() {}

  /**
   * Opens a database in which only the listed optimizers run, on this connection and its copies.
   *
   * @param file empty for a database in memory
   */
  public static DuckDBConnection open(String file, Properties settings) throws SQLException {
    DuckDBConnection opened =
        (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:" + file, settings);
    try (Statement statement = opened.createStatement()) {
      // DuckDB only has a setting for the passes that are off, and SET takes no subquery.
      statement.execute(
          """
          SET VARIABLE unlisted = (SELECT string_agg(name, ',') FROM duckdb_optimizers()
            WHERE NOT list_contains(string_split('%s', ','), name));
          SET disabled_optimizers = getvariable('unlisted')"""
              .formatted(System.getProperty(OTHER_OPTIMIZERS, OPTIMIZERS)));
    } catch (SQLException | RuntimeException | Error e) {
      opened.close();
      throw e;
    }
    return opened;
  }

  /**
   * The least that a database must be opened with, so that it need not read the system's limits.
   */
  public static Properties withThreads(int threads) {
    Properties settings = new Properties();
    settings.setProperty("threads", Integer.toString(threads));
    return settings;
  }

  public static Properties of(int threads, String memoryLimit) {
    Properties settings = withThreads(threads);
    settings.setProperty("memory_limit", memoryLimit);
    // Extensions stay off. They would add functions that Muster does not use, so there is no gain
    // to measure, and they load code from outside. Do not turn them on. See
    // journal/off-by-default.md.
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    return settings;
  }

  /**
   * Without this statement, the limit stays at the room that the disk had at the first spill.
   * DuckDB 1.5.6 reports a limit that it was opened with, but does not apply it.
   */
  public static String limitingSpillsTo(String size) {
    return "SET max_temp_directory_size = '" + size + "'";
  }

  /**
   * Removes what an earlier database has left of the folder that a new one will spill to. If DuckDB
   * has not made that folder itself, it aborts the process when it closes and cannot delete a file
   * there.
   */
  public static void removeSpillFolder(Path folder) throws IOException {
    if (Files.exists(folder, NOFOLLOW_LINKS)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /**
   * Each time that a database is opened, DuckDB reads the process's limit on memory from files,
   * even if it is given one. If it cannot open them, as when no descriptor is left, it aborts the
   * process. It skips them only if it finds the amount in this variable, which is meant for Slurm.
   */
  private static void announceMemory() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      long bytes =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
      Linker linker = Linker.nativeLinker();
      int overwrite = 1;
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setenv"),
              FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT))
          .invokeExact(
              arena.allocateFrom("SLURM_MEM_PER_NODE"),
              arena.allocateFrom(bytes / 1_000 + "K"),
              overwrite);
    } catch (Throwable e) {
      LoggerFactory.getLogger(DuckDbSettings.class).warn("Could not tell DuckDB the memory", e);
    }
  }
}
