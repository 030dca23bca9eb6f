package org.muster.store;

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
import java.util.Properties;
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
   * A system property that lists further optimizers to turn off, to see whether one is at fault. It
   * is empty by default, since they make questions faster, by an amount that was not measured. Set
   * it when rows differ from PostgreSQL's. See journal/agreeing-with-postgres.md.
   */
  public static final String ALSO_DISABLED = "muster.duckdb.disabled_optimizers";

  /**
   * In DuckDB 1.5.6 the first fails internally on some nested filters of row_number(). The second
   * gives wrong rows for a correlated EXISTS whose conditions include {@code <>}. The third
   * computes a window's input twice, and loses rows where the two differ in the last bit of a sum.
   *
   * <p>Each would only save time. One run showed no gain from the second, and the others were not
   * measured. Turn one on again when a DuckDB has mended it, and the SQL tests pass with it. See
   * journal/bugs/exists-with-not-equal-as-a-value.md and
   * journal/bugs/duckdb-computed-a-windows-input-twice.md.
   */
  private static final String FAULTY_OPTIMIZERS =
      "top_n_window_elimination,deliminator,window_self_join";

  static {
    announceMemory();
  }

  private DuckDbSettings() {}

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
    settings.setProperty(
        "disabled_optimizers", FAULTY_OPTIMIZERS + "," + System.getProperty(ALSO_DISABLED, ""));
    // Extensions stay off. They would add functions that Muster does not use, so there is no gain
    // to measure, and they load code from outside. Do not turn them on. No journal entry covers it.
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
