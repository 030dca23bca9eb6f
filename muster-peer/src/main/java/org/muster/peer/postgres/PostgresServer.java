package org.muster.peer.postgres;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Questions;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.clients.ConnectionLimit;
import org.muster.peer.http.ListeningPort;
import org.muster.peer.postgres.statement.LocalPlans;
import org.muster.peer.postgres.statement.SiteBudgets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens at a peer's {@code sql_address}. */
public final class PostgresServer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
  private static final int MOST_CONNECTIONS = 256;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** What every connection needs. With TLS, no token is taken without it. */
  public record Services(
      Questions questions,
      LocalPlans local,
      SiteBudgets budgets,
      Caller.Directory callers,
      Optional<Supplier<SSLContext>> tls,
      ClientMemory memory) {}

  private final ServerSocket listener;
  private final Services services;
  private final ConnectionLimit limit = new ConnectionLimit(MOST_CONNECTIONS);

  /**
   * The connections, by the secret with which a client cancels its question from another
   * connection.
   */
  private final Map<Long, PostgresConnection> connections = new ConcurrentHashMap<>();

  private PostgresServer(ServerSocket listener, Services services) {
    this.listener = listener;
    this.services = services;
  }

  public static PostgresServer listen(InetSocketAddress address, Services services)
      throws IOException {
    ServerSocket listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(address, MOST_CONNECTIONS);
    } catch (IOException unusable) {
      listener.close();
      throw portAt(address).unusable(unusable);
    }
    PostgresServer server = new PostgresServer(listener, services);
    Thread.ofVirtual().name("postgres-listener").start(server::acceptAll);
    return server;
  }

  public static ListeningPort portAt(InetSocketAddress address) {
    return new ListeningPort("listen to PostgreSQL clients", address);
  }

  int port() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    connections.values().forEach(PostgresConnection::close);
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        admit(listener.accept());
      } catch (IOException trouble) {
        if (!listener.isClosed()) {
          // The process has most likely run out of file descriptors, so trying again at once would
          // not help.
          LOG.warn("Cannot accept a PostgreSQL client: {}", trouble.getMessage());
          LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
      }
    }
  }

  private void admit(Socket socket) {
    long cancelKey = RANDOM.nextLong();
    PostgresConnection connection =
        new PostgresConnection(socket, services, cancelKey, this::cancel);
    Optional<ConnectionLimit.Place> place = limit.admit(socket.getInetAddress(), connection::close);
    if (place.isEmpty()) {
      connection.turnAway();
      return;
    }
    connections.put(cancelKey, connection);
    Thread.ofVirtual()
        .name("postgres-connection")
        .start(
            () -> {
              try {
                connection.serve(place.get());
              } finally {
                connections.remove(cancelKey);
                place.get().leave();
              }
            });
  }

  private void cancel(long cancelKey) {
    Optional.ofNullable(connections.get(cancelKey)).ifPresent(PostgresConnection::cancelQuestion);
  }
}
