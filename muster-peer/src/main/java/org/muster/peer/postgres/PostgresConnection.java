package org.muster.peer.postgres;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.muster.peer.api.Caller;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.clients.ConnectionLimit;
import org.muster.peer.postgres.PostgresServer.Services;
import org.muster.peer.postgres.statement.Interpreter;
import org.muster.peer.postgres.statement.Settings;
import org.muster.peer.postgres.wire.Incoming;
import org.muster.peer.postgres.wire.Outgoing;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one client's connection: first TLS, then the token, and then the {@link QueryProtocol}.
 */
final class PostgresConnection {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresConnection.class);
  private static final int VERSION_3 = 3 << 16;
  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int TLS_REQUEST = 80_877_103;
  private static final int GSS_REQUEST = 80_877_104;
  private static final int SECONDS_TO_LOG_IN = 10;

  /** A short statement with a short result is never refused for lack of memory. */
  private static final long FREE_BYTES = 128 << 10;

  private final Socket socket;
  private final Services services;
  private final long cancelKey;
  private final LongConsumer cancelOther;
  private final ClientMemory.Account memory;
  private Socket channel;
  private volatile @Nullable Interpreter interpreter;

  PostgresConnection(Socket socket, Services services, long cancelKey, LongConsumer cancelOther) {
    this.socket = socket;
    this.channel = socket;
    this.services = services;
    this.cancelKey = cancelKey;
    this.cancelOther = cancelOther;
    this.memory = services.memory().open(FREE_BYTES, this::close);
  }

  /** Blocks until the client has gone. */
  void serve(ConnectionLimit.Place place) {
    // A read timeout would not be enough, because a stranger could send a byte now and then.
    CompletableFuture.delayedExecutor(SECONDS_TO_LOG_IN, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (interpreter == null) {
                close();
              }
            });
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      open(place);
    } catch (SqlError refusal) {
      part(refusal);
    } catch (ProtocolException violation) {
      part(new SqlError(State.PROTOCOL_VIOLATION, "Bad message: " + violation.getMessage() + "."));
    } catch (IOException gone) {
      LOG.debug("A PostgreSQL client has gone", gone);
    } catch (RuntimeException bug) {
      LOG.error("A PostgreSQL connection failed", bug);
      part(new SqlError(State.INTERNAL, "The peer failed: " + bug));
    } finally {
      close();
      memory.release();
    }
  }

  void turnAway() {
    part(new SqlError(State.TOO_MANY_CONNECTIONS, "This peer has too many connections."));
    close();
  }

  void cancelQuestion() {
    Optional.ofNullable(interpreter).ifPresent(Interpreter::cancel);
  }

  void close() {
    cancelQuestion();
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      LOG.debug("Cannot close a PostgreSQL connection", alreadyBroken);
    }
  }

  private void open(ConnectionLimit.Place place) throws IOException, SqlError {
    boolean encrypted = false;
    while (true) {
      // The read is unbuffered, so that bytes sent before the TLS handshake cannot pass for
      // encrypted ones.
      Incoming opening = Incoming.readOpening(new DataInputStream(channel.getInputStream()));
      int code = opening.int32();
      if (code == CANCEL_REQUEST) {
        cancelOther.accept(
            ((long) opening.int32() << 32) | Integer.toUnsignedLong(opening.int32()));
        // Under TLS, libpq takes an end without the closing alert for a failure.
        channel.shutdownOutput();
        return;
      } else if (code == TLS_REQUEST && !encrypted && services.tls().isPresent()) {
        encrypt(services.tls().get().get());
        encrypted = true;
      } else if (code == TLS_REQUEST || code == GSS_REQUEST) {
        channel.getOutputStream().write('N');
      } else if (code >>> 16 != VERSION_3 >>> 16) {
        throw new SqlError(State.UNSUPPORTED, "Only version 3 of the protocol is spoken here.");
      } else if (services.tls().isPresent() && !encrypted) {
        throw new SqlError(State.NOT_AUTHORIZED, "This peer needs TLS: set sslmode=require.");
      } else {
        logIn(code, parameters(opening), place);
        return;
      }
    }
  }

  private void encrypt(SSLContext tls) throws IOException {
    socket.getOutputStream().write('S');
    channel = tls.getSocketFactory().createSocket(socket, null, true);
  }

  private void logIn(int version, Map<String, String> parameters, ConnectionLimit.Place place)
      throws IOException, SqlError {
    DataInputStream input = new DataInputStream(channel.getInputStream());
    Outgoing output = new Outgoing(channel.getOutputStream());
    List<String> extensions = new ArrayList<>(parameters.keySet());
    extensions.removeIf(name -> !name.startsWith("_pq_."));
    if (version != VERSION_3 || !extensions.isEmpty()) {
      output.negotiate(VERSION_3, extensions);
    }
    output.askForPassword();
    String token = Incoming.readPassword(input).text();
    Caller caller = authorize(token);
    place.authenticate();
    memory.assignTo(caller.name());
    String database = parameters.getOrDefault("database", "muster");
    Interpreter session =
        new Interpreter(
            services.questions(),
            services.local(),
            services.budgets(),
            StartupSettings.of(parameters),
            caller,
            database);
    interpreter = session;
    output.authenticated(cancelKey);
    for (Map.Entry<String, String> setting : Settings.FIXED.entrySet()) {
      output.setting(setting.getKey(), setting.getValue());
    }
    output.ready(false);
    try (InputStream requests = ReadAhead.of(input, session::abandon)) {
      converse(new DataInputStream(requests), new QueryProtocol(session, output, memory), token);
    }
  }

  private void converse(DataInputStream input, QueryProtocol conversation, String token)
      throws IOException, SqlError {
    for (Incoming message = Incoming.read(input, conversation::makeRoom);
        message.type() != 'X';
        message = Incoming.read(input, conversation::makeRoom)) {
      // The token is checked again, because a pool keeps its connections for weeks, and a revoked
      // token must not last that long.
      authorize(token);
      conversation.handle(message);
    }
  }

  private Caller authorize(String token) throws SqlError {
    Caller caller =
        services
            .callers()
            .find(token)
            .orElseThrow(
                () ->
                    new SqlError(State.BAD_PASSWORD, "The password must be a token of this site."));
    if (!caller.rights().contains(Caller.Right.ASK)) {
      throw new SqlError(State.NOT_AUTHORIZED, "This token has no right to ask.");
    }
    return caller;
  }

  private static Map<String, String> parameters(Incoming opening) throws ProtocolException {
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String name = opening.text(); !name.isEmpty(); name = opening.text()) {
      parameters.put(name, opening.text());
    }
    return parameters;
  }

  private void part(SqlError reason) {
    try {
      new Outgoing(channel.getOutputStream()).fatal(reason);
    } catch (IOException gone) {
      LOG.debug("A PostgreSQL client has gone", gone);
    }
  }
}
