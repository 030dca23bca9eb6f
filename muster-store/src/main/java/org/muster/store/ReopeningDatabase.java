package org.muster.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileLock;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a store's database open through failures of its disk, and has writers take turns. */
final class ReopeningDatabase implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ReopeningDatabase.class);

  /** What lasts from one opening until the next failure. */
  record Open(Database database, Ledger ledger, LatestBatches latest) {}

  interface Work<T> {
    T run(Open open) throws SQLException, IOException;
  }

  private final StoreFolder folder;
  private final String site;
  private final StoreLimits limits;
  private final Consumer<Head> whenOpened;

  /** Null once closed, and while a failed disk keeps the database from opening again. */
  private volatile @Nullable Open open;

  private boolean closed;

  /** Each opening tells {@code whenOpened} of the newest head that is on disk. */
  ReopeningDatabase(
      StoreFolder folder, String site, StoreLimits limits, Consumer<Head> whenOpened) {
    this.folder = folder;
    this.site = site;
    this.limits = limits;
    this.whenOpened = whenOpened;
  }

  /** Waits for no writer, unless the database has to be opened. */
  Open current() throws StoreException {
    Open known = open;
    return known != null ? known : ensureOpen();
  }

  /** One piece of work at a time. After a failure the database is opened anew. */
  synchronized <T> T exclusively(Work<T> work) throws StoreException {
    Open current = ensureOpen();
    try (FileLock lock = folder.tryLockForCheckpoints()) {
      current.database().allowCheckpoints(lock != null);
      return work.run(current);
    } catch (StoreException e) {
      throw e;
    } catch (SQLException | IOException e) {
      // DuckDB may now refuse everything, and only the files know whether a failed commit counts.
      closeDatabase();
      StoreException failure = failure(e);
      try {
        ensureOpen();
      } catch (StoreException stillFailing) {
        failure.addSuppressed(stillFailing);
      }
      throw failure;
    }
  }

  private synchronized Open ensureOpen() throws StoreException {
    if (closed) {
      throw new StoreException("The site is shutting down: try again when it is back.", null);
    }
    if (open != null) {
      return open;
    }
    Database database = null;
    try {
      database = Database.open(folder, site, limits);
      Ledger ledger = new Ledger(database);
      Head head = ledger.lastHead().orElse(Head.empty(site));
      database.execute("BEGIN");
      new Segments(database.writer()).dropAfter(head.sequence());
      database.execute("COMMIT");
      whenOpened.accept(head);
      Open opened = new Open(database, ledger, new LatestBatches());
      open = opened;
      return opened;
    } catch (SQLException | IOException e) {
      if (database != null) {
        database.close();
      }
      throw e instanceof StoreException clear ? clear : failure(e);
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    closeDatabase();
    try {
      folder.close();
    } catch (IOException e) {
      LOG.warn("Could not unlock the logs of {}: {}", site, e.getMessage());
    }
  }

  private void closeDatabase() {
    Open current = open;
    open = null;
    if (current != null) {
      current.database.close();
    }
  }

  StoreException failure(Exception cause) {
    String reason = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    return new StoreException(
        "Cannot use " + folder.database() + " (" + reason + "): check its disk.", cause);
  }
}
