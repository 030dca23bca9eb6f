package org.muster.engine.duckdb;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's own database, in memory and without tables, for work on rows from elsewhere. It can
 * touch no file but those it spills to.
 */
public final class Workspace implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);
  private static final String MEMORY_LIMIT = "512MiB";
  private static final String SPILL_LIMIT = "8GiB";

  private final Path spillDirectory;
  private @Nullable Connection connection;

  public Workspace(Path spillDirectory) {
    this.spillDirectory = spillDirectory;
  }

  /** Opens the database if it is not open. */
  public Connection connection() throws SQLException {
    if (connection == null) {
      Properties settings = new Properties();
      settings.setProperty("threads", "1");
      settings.setProperty("memory_limit", MEMORY_LIMIT);
      settings.setProperty("temp_directory", spillDirectory.toString());
      settings.setProperty("max_temp_directory_size", SPILL_LIMIT);
      settings.setProperty("autoinstall_known_extensions", "false");
      settings.setProperty("autoload_known_extensions", "false");
      Connection opened = new DuckDBDriver().connect("jdbc:duckdb:", settings);
      try (Statement statement = opened.createStatement()) {
        Functions.register(opened);
        statement.execute("SET enable_external_access = false; SET lock_configuration = true");
      } catch (SQLException e) {
        opened.close();
        throw e;
      }
      connection = opened;
    }
    return connection;
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      LOG.warn("Could not close a worker's database: {}", e.getMessage());
    }
    connection = null;
  }
}
