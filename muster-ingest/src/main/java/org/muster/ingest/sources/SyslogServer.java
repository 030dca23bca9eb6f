package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.Entry.comparingByValue;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.Setting;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.lines.StatedTimes;
import org.muster.ingest.sources.Unstored.Sockets;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HoldCause;

/**
 * Takes syslog messages over UDP and over TCP, in either framing of RFC 6587, on one port. With
 * TLS, it takes nothing else.
 */
final class SyslogServer implements Closeable {
  private static final int MOST_CONNECTIONS = 512;

  /** Each connection may hold one message that is this long. */
  private static final int LONGEST_MESSAGE_BYTES = 128 << 10;

  /** For so long after a connection has had to make room, the source reports it. */
  private static final Duration CROWDING_IS_REPORTED_FOR = Duration.ofHours(1);

  /** So connections that never speak make room before those of real senders do. */
  private static final Duration SILENCE_OF_A_NEW_CONNECTION = Duration.ofHours(1);

  private static final String TLS_HELLO = "\26\3";

  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /**
   * The most bytes that are needed to recognise a counted frame: its digits, a space and the
   * priority's bracket.
   */
  private static final int COUNTED_FRAME_START = 9;

  private final Function<LineOptions, SyslogParsers> parsersFor;
  private final @Nullable DatagramReceiver datagrams;
  private volatile ListeningAddress listener;
  private volatile SyslogParsers parsers;
  private volatile LineOptions options;

  /** The next start takes its open connections for broken. */
  private volatile boolean isClosing;

  private final RowQueue queue;
  private final Rereading rereading;
  private final Closer closer = Closer.create();

  /** The open connections, with the {@link System#nanoTime} of each one's last message. */
  private final Map<Socket, Long> connections = new ConcurrentHashMap<>();

  /** When each connection that has unread bytes last had none. */
  private Map<Socket, Long> unreadSinceNanos = Map.of();

  private long lookedAtNanos = System.nanoTime();

  SyslogServer(
      ListeningAddress listener,
      String name,
      LogFormat format,
      LineOptions options,
      SenderMemory memory,
      RowQueue queue)
      throws IOException {
    this.listener = listener;
    this.options = options;
    parsersFor =
        chosen ->
            new SyslogParsers(
                () ->
                    format
                        .newParser(
                            name,
                            chosen
                                .asLive()
                                .datedBy(
                                    () -> OptionalLong.of(queue.arrivalMillis(chosen.clock()))))
                        .knowing(memory));
    parsers = parsersFor.apply(options);
    this.queue = queue;
    rereading =
        new Rereading(
            HoldCause.UNKNOWN_TIME,
            (line, into) -> parsers.forConnection().accept(line, () -> name, into));
    queue.followUpWith(rereading::due);
    releaseWhatIsStated();
    try {
      datagrams =
          listener.tls() != null
              ? null
              : closer.register(new DatagramReceiver(listener, name, queue, this::read));
      ServerSocket server = closer.register(new ServerSocket());
      server.bind(listener.address(), MOST_CONNECTIONS);
      Thread.ofVirtual().name(name).start(() -> acceptAll(server));
      closer.register(() -> queue.unstored().closed(Sockets.STREAMS));
      closer.register(new Poller(new SourceStatus(name), LOOK_EVERY, this::lookForUnread));
    } catch (IOException e) {
      closer.close();
      throw e;
    }
  }

  /**
   * Open connections go on, but one whose sender is no longer allowed or trusted ends at its next
   * message.
   */
  void reconfigure(ListeningAddress address, LineOptions chosen) {
    listener = address;
    if (datagrams != null) {
      datagrams.allow(address);
    }
    // New parsers would not know the headers that senders have sent, and such formats have no
    // options.
    if (!chosen.equals(options) && !parsers.forConnection().readsHeaders()) {
      options = chosen;
      parsers = parsersFor.apply(chosen);
      releaseWhatIsStated();
    }
  }

  private void releaseWhatIsStated() {
    if (options.senders().lateLines() != LateLines.HELD) {
      rereading.settled(Setting.TIME_ZONE.name());
    }
    if (options.senders().header() != null) {
      rereading.settled(Setting.HEADER.name());
    }
  }

  @Override
  public void close() throws IOException {
    isClosing = true;
    connections.keySet().forEach(closer::register);
    closer.close();
  }

  private void read(InetSocketAddress sender, ByteBuffer datagram) {
    for (String line : UTF_8.decode(datagram).toString().replace("\0", "").lines().toList()) {
      Delivery delivery = deliveryOf(line, sender.getAddress().getHostAddress());
      parsers.acceptDatagramLine(sender, line, delivery);
      queue.status().exporters().note(delivery, 0);
    }
  }

  /** If the message is malformed, the gap that counts it at its arrival reaches its own time. */
  private Delivery deliveryOf(String message, String sender) {
    return new Delivery(
        sender,
        new ForwardingSink(() -> queue) {
          @Override
          public void malformed(String place, MalformedException problem) {
            if (problem.missingRecords() > 0) {
              long now = System.currentTimeMillis();
              long stated = new StatedTimes(options).of(message).orElse(now);
              queue.remark(new Gap(null, Math.min(stated, now), now, GapCause.MALFORMED, 0L));
            }
            super.malformed(place, problem);
          }
        });
  }

  private void acceptAll(ServerSocket server) {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        if (listener.admits(socket.getInetAddress(), queue)) {
          makeRoom();
          connections.put(socket, System.nanoTime() - SILENCE_OF_A_NEW_CONNECTION.toNanos());
          Thread.ofVirtual().start(() -> serve(socket));
        } else {
          socket.close();
        }
      } catch (IOException closedOrOutOfDescriptors) {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  /**
   * Closes the connection that has been silent for longest, if there are too many. One with unread
   * messages is not silent, and if all have some, the newcomer waits.
   */
  private void makeRoom() throws IOException {
    while (connections.size() >= MOST_CONNECTIONS) {
      Optional<Socket> idle =
          connections.entrySet().stream()
              .sorted(comparingByValue())
              .map(Map.Entry::getKey)
              .filter(SyslogServer::hasBeenRead)
              .findFirst();
      if (idle.isEmpty()) {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
        continue;
      }
      String why = "more than " + MOST_CONNECTIONS + " senders were connected";
      queue.malformed(
          idle.get().getInetAddress().getHostAddress(),
          new MalformedException(DropReason.TOO_MANY_SENDERS, why));
      queue.status().missing(why, CROWDING_IS_REPORTED_FOR);
      connections.remove(idle.get());
      idle.get().close();
    }
  }

  /** Reports what the look before had found, since bytes leave a socket before they are parsed. */
  private boolean lookForUnread() {
    queue
        .unstored()
        .readUpTo(
            Sockets.STREAMS, unreadSinceNanos.values().stream().reduce(lookedAtNanos, Math::min));
    long now = System.nanoTime();
    Map<Socket, Long> unread = new HashMap<>();
    for (Socket socket : connections.keySet()) {
      if (!hasBeenRead(socket)) {
        unread.put(socket, unreadSinceNanos.getOrDefault(socket, lookedAtNanos));
      }
    }
    unreadSinceNanos = unread;
    lookedAtNanos = now;
    return false;
  }

  private static boolean hasBeenRead(Socket socket) {
    try {
      return socket.getInputStream().available() == 0;
    } catch (IOException aboutToEnd) {
      return false;
    }
  }

  private void serve(Socket socket) {
    String sender = socket.getInetAddress().getHostAddress();
    LineParser parser = parsers.forConnection();
    Exporters senders = queue.status().exporters();
    // It must differ from those that earlier runs have saved.
    long connection = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    boolean isFinished = false;
    LineReader lines = null;
    try (socket) {
      // A quiet sender is not hung up on, since its next message would be lost. A dead one is
      // found.
      socket.setKeepAlive(true);
      ListeningAddress.Tls judgedBy = listener.tls();
      Socket stream = secured(socket, judgedBy);
      BufferedInputStream in = new BufferedInputStream(stream.getInputStream());
      lines = startsWithCount(in) ? null : LineReader.ofSyslog(in, LONGEST_MESSAGE_BYTES);
      for (String message = next(in, lines); message != null; message = next(in, lines)) {
        connections.replace(socket, System.nanoTime());
        while (queue.isCrowded() && !socket.isClosed()) {
          Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        if (!listener.admits(socket.getInetAddress(), queue)) {
          isFinished = true;
          return;
        }
        ListeningAddress.Tls tls = listener.tls();
        if (tls != null
            && !tls.equals(judgedBy)
            && !tls.trusts(((SSLSocket) stream).getSession())) {
          queue.malformed(
              sender,
              new MalformedException(DropReason.TLS, "its certificate is no longer trusted"));
          isFinished = true;
          return;
        }
        judgedBy = tls;
        parser = parser.readsHeaders() ? parser : parsers.forConnection();
        if (fits(message, sender)) {
          Delivery delivery = deliveryOf(message, sender);
          parser.accept(message, () -> sender, delivery);
          senders.note(delivery, connection);
        }
      }
      isFinished = true;
    } catch (MalformedException e) {
      queue.malformed(sender, e);
    } catch (SSLException broken) {
      queue.malformed(
          sender,
          new MalformedException(
              DropReason.TRUNCATED, "the TLS stream broke off: " + broken.getMessage()));
    } catch (IOException hungUp) {
      // Syslog has no acknowledgements, so there is nothing to do but let the sender dial again.
    } finally {
      connections.remove(socket);
      if (isFinished) {
        senders.disconnect(connection);
      } else if (!isClosing) {
        senders.cutOff(connection);
      }
    }
    String rest = lines == null ? null : lines.rest();
    if (rest != null && fits(rest, sender)) {
      Delivery delivery = deliveryOf(rest, sender);
      parser.acceptUnterminated(rest, () -> sender, delivery);
      senders.note(delivery, isFinished ? 0 : connection);
    }
  }

  private static Socket secured(Socket socket, ListeningAddress.@Nullable Tls tls)
      throws IOException {
    if (tls == null) {
      return socket;
    }
    SSLSocket secure =
        (SSLSocket) tls.context().getSocketFactory().createSocket(socket, null, true);
    secure.setNeedClientAuth(tls.senders() != null);
    try {
      secure.startHandshake();
      // Sessions do not expire here, so none may be resumed.
      secure.getSession().invalidate();
    } catch (SSLException refused) {
      throw new MalformedException(
          DropReason.TLS, "the TLS handshake failed: " + refused.getMessage());
    }
    return secure;
  }

  private boolean fits(String message, String sender) {
    if (message.length() > LONGEST_MESSAGE_BYTES) {
      queue.malformed(
          sender, new MalformedException(DropReason.TOO_LONG, "the message is longer than 128 KB"));
    }
    return message.length() <= LONGEST_MESSAGE_BYTES;
  }

  private static @Nullable String next(InputStream in, @Nullable LineReader lines)
      throws IOException {
    return lines != null ? lines.next() : countedFrame(in);
  }

  private static boolean startsWithCount(BufferedInputStream in) throws IOException {
    in.mark(COUNTED_FRAME_START);
    String start = new String(in.readNBytes(COUNTED_FRAME_START), UTF_8);
    in.reset();
    if (start.startsWith(TLS_HELLO)) {
      throw new MalformedException(
          DropReason.TLS, "the sender speaks TLS; give this source tls_certificate and tls_key");
    }
    // rsyslog begins a compressed message with a z.
    return start.matches("(?s)[1-9][0-9]* [<z].*");
  }

  private static @Nullable String countedFrame(InputStream in) throws IOException {
    int first = in.read();
    // Some senders also end each frame as they would a line.
    while (first == '\r' || first == '\n' || first == 0) {
      first = in.read();
    }
    try {
      return switch (first) {
        case -1 -> null;
        case '<' -> "<" + restOfLine(in);
        default -> restOfFrame(first, in);
      };
    } catch (IOException hungUp) {
      throw new MalformedException(DropReason.TRUNCATED, "the connection broke inside a frame");
    }
  }

  /** RFC 6587 lets the framing change with each message. Of one too long, the start is kept. */
  private static String restOfLine(InputStream in) throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = in.read(); next != '\n' && next != 0; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      if (line.size() < LONGEST_MESSAGE_BYTES) {
        line.write(next);
      }
    }
    return line.size() < LONGEST_MESSAGE_BYTES
        ? line.toString(UTF_8).strip()
        : line.toString(ISO_8859_1);
  }

  private static String restOfFrame(int first, InputStream in) throws IOException {
    int length = 0;
    for (int next = first; next != ' '; next = in.read()) {
      length = 10 * length + next - '0';
      if (next < '0' || next > '9' || length > LineReader.MAX_LINE_BYTES) {
        throw new MalformedException(
            DropReason.BAD_SYNTAX, "a frame does not start with its length");
      }
    }
    byte[] frame = in.readNBytes(Math.min(length, LONGEST_MESSAGE_BYTES + 1));
    if (frame.length > LONGEST_MESSAGE_BYTES) {
      in.skipNBytes(length - frame.length);
      return new String(frame, ISO_8859_1);
    }
    if (frame.length < length) {
      throw new MalformedException(DropReason.TRUNCATED, "the connection ended inside a frame");
    }
    return new String(frame, UTF_8).strip();
  }
}
