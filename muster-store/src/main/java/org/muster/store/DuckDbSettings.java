package org.muster.store;

import java.util.Properties;

/** What every DuckDB in a peer is opened with, whether it holds logs or only computes. */
public final class DuckDbSettings {
  /**
   * For each connection that computes a question. Otherwise every filter and join gathers its few
   * results into a full vector, and copies their texts outside the limit on memory.
   */
  public static final String FOR_QUESTIONS = "SET enable_caching_operators = false";

  private DuckDbSettings() {}

  public static Properties of(int threads, String memoryLimit) {
    Properties settings = new Properties();
    settings.setProperty("threads", Integer.toString(threads));
    settings.setProperty("memory_limit", memoryLimit);
    // In DuckDB 1.5.6 this optimizer fails internally on some nested filters of row_number().
    settings.setProperty("disabled_optimizers", "top_n_window_elimination");
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    return settings;
  }
}
