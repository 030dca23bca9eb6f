package org.muster.store.database;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lends connections to one database. It grows to the number of threads that use one at once.
 *
 * <p>Closing a connection while another thread has a statement open on it can crash the process, or
 * make a result set give zeros. So a borrower gets a proxy, through which the pool knows of every
 * statement. It can then cancel them, and close the connection once their owner has closed them.
 */
public final class ConnectionPool {
  static final String CLOSED = "The database of the logs has been closed.";

  private static final Logger LOG = LoggerFactory.getLogger(ConnectionPool.class);

  /** Never runs a statement, so making a connection from it never waits for one. */
  private final DuckDBConnection origin;

  private final IdentityHashMap<Connection, Watched> all = new IdentityHashMap<>();
  private final Deque<Connection> idle = new ArrayDeque<>();
  private volatile boolean stopped;

  ConnectionPool(DuckDBConnection origin) {
    this.origin = origin;
  }

  public synchronized Connection borrow() throws SQLException {
    checkRunning();
    if (!idle.isEmpty()) {
      return idle.pop();
    }
    DuckDBConnection opened = origin.duplicate();
    try (Statement statement = opened.createStatement()) {
      statement.execute(DuckDbSettings.FOR_QUESTIONS);
    } catch (SQLException e) {
      opened.close();
      throw e;
    }
    Watched watched = new Watched(opened);
    Connection proxy = Reflection.newProxy(Connection.class, watched);
    all.put(proxy, watched);
    return proxy;
  }

  /** A connection that has been discarded is never lent again. */
  public synchronized void giveBack(Connection connection) {
    Watched watched = all.get(connection);
    if (watched == null || watched.discarded) {
      discard(connection);
    } else {
      idle.push(connection);
    }
  }

  /**
   * Closes a borrowed connection, which undoes its transaction. If it has a statement open, it is
   * closed when it is given back.
   */
  public synchronized void discard(Connection connection) {
    Watched watched = all.get(connection);
    if (watched != null) {
      watched.discarded = true;
      if (watched.tryToClose()) {
        all.remove(connection);
      }
    }
  }

  /** Runs the work only if no connection is lent out, and lends none meanwhile. */
  synchronized void ifIdle(SqlWork work) throws SQLException {
    if (idle.size() == all.size()) {
      work.run();
    }
  }

  /** No statement can be made from now on. */
  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Stops the pool, cancels its statements, and says whether every connection is now closed. */
  synchronized boolean tryToClose() {
    stop();
    idle.clear();
    all.values().removeIf(Watched::tryToClose);
    return all.isEmpty();
  }

  static void close(Connection connection) {
    try {
      connection.close();
    } catch (SQLException e) {
      LOG.warn("Could not close a connection to the logs: {}", e.getMessage());
    }
  }

  private void checkRunning() throws SQLException {
    if (stopped) {
      throw new SQLException(CLOSED);
    }
  }

  public interface SqlWork {
    void run() throws SQLException;
  }

  private final class Watched extends AbstractInvocationHandler {
    private final DuckDBConnection connection;
    private final Lock inCall = new ReentrantLock();
    private final List<Statement> statements = new ArrayList<>();
    private boolean discarded;

    Watched(DuckDBConnection connection) {
      this.connection = connection;
    }

    @Override
    protected @Nullable Object handleInvocation(
        Object proxy, Method method, @Nullable Object[] arguments) throws Throwable {
      inCall.lock();
      try {
        checkRunning();
        Object result = method.invoke(connection, arguments);
        if (result instanceof Statement statement) {
          statements.removeIf(Watched::isClosed);
          statements.add(statement);
        }
        return result;
      } catch (InvocationTargetException e) {
        throw e.getTargetException();
      } finally {
        inCall.unlock();
      }
    }

    boolean tryToClose() {
      if (!inCall.tryLock()) {
        return false;
      }
      try {
        statements.removeIf(Watched::isClosed);
        statements.forEach(Watched::cancel);
        if (statements.isEmpty()) {
          close(connection);
        }
        return statements.isEmpty();
      } finally {
        inCall.unlock();
      }
    }

    private static boolean isClosed(Statement statement) {
      try {
        return statement.isClosed();
      } catch (SQLException e) {
        return false;
      }
    }

    private static void cancel(Statement statement) {
      try {
        statement.cancel();
      } catch (SQLException endedMeanwhile) {
        LOG.debug("Could not cancel a statement: {}", endedMeanwhile.getMessage());
      }
    }
  }
}
