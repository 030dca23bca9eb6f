package org.muster.store;

import java.util.Properties;

/** What every DuckDB in a peer is opened with, whether it holds logs or only computes. */
public final class DuckDbSettings {
  /**
   * For each connection that computes a question. Otherwise every filter and join gathers its few
   * results into a full vector, and copies their texts outside the limit on memory.
   */
  public static final String FOR_QUESTIONS = "SET enable_caching_operators = false";

  /**
   * A system property that lists further optimizers to turn off, to see whether one is at fault.
   */
  public static final String ALSO_DISABLED = "muster.duckdb.disabled_optimizers";

  /**
   * In DuckDB 1.5.6 the first fails internally on some nested filters of row_number(). The second
   * gives wrong rows for a correlated EXISTS whose conditions include {@code <>}. The third
   * computes a window's input twice, and loses rows where the two differ in the last bit of a sum.
   */
  private static final String FAULTY_OPTIMIZERS =
      "top_n_window_elimination,deliminator,window_self_join";

  private DuckDbSettings() {}

  public static Properties of(int threads, String memoryLimit) {
    Properties settings = new Properties();
    settings.setProperty("threads", Integer.toString(threads));
    settings.setProperty("memory_limit", memoryLimit);
    settings.setProperty(
        "disabled_optimizers", FAULTY_OPTIMIZERS + "," + System.getProperty(ALSO_DISABLED, ""));
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    return settings;
  }
}
