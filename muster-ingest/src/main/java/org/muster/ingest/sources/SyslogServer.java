package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;

/** Takes syslog messages over UDP and over TCP, in either framing of RFC 6587, on one port. */
final class SyslogServer implements Closeable {
  private static final int MOST_CONNECTIONS = 64;
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /**
   * The most bytes that are needed to recognise a counted frame: its digits, a space and the
   * priority's bracket.
   */
  private static final int COUNTED_FRAME_START = 9;

  private final ListeningAddress listener;
  private final Supplier<LineParser> parsers;
  private final RowQueue queue;
  private final Closer closer = Closer.create();
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();

  SyslogServer(ListeningAddress listener, String name, Supplier<LineParser> parsers, RowQueue queue)
      throws IOException {
    this.listener = listener;
    this.parsers = parsers;
    this.queue = queue;
    LineParser datagramParser = parsers.get();
    try {
      closer.register(
          new DatagramReceiver(
              listener, name, queue, (sender, bytes) -> read(sender, bytes, datagramParser)));
      ServerSocket server = closer.register(new ServerSocket());
      server.bind(listener.address());
      Thread.ofVirtual().name(name).start(() -> acceptAll(server));
    } catch (IOException e) {
      closer.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    connections.forEach(closer::register);
    closer.close();
  }

  private void read(InetSocketAddress sender, ByteBuffer datagram, LineParser parser) {
    UTF_8
        .decode(datagram)
        .toString()
        .replace("\0", "")
        .lines()
        .forEach(line -> parser.accept(line, () -> sender.getAddress().getHostAddress(), queue));
  }

  private void acceptAll(ServerSocket server) {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        if (listener.admits(socket.getInetAddress(), queue)
            && connections.size() < MOST_CONNECTIONS) {
          connections.add(socket);
          Thread.ofVirtual().start(() -> serve(socket));
        } else {
          socket.close();
        }
      } catch (IOException closedOrOutOfDescriptors) {
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  private void serve(Socket socket) {
    String sender = socket.getInetAddress().getHostAddress();
    LineParser parser = parsers.get();
    try (socket) {
      socket.setSoTimeout((int) IDLE_TIMEOUT.toMillis());
      BufferedInputStream in = new BufferedInputStream(socket.getInputStream());
      LineReader lines = startsWithCount(in) ? null : new LineReader(in);
      for (String message = next(in, lines); message != null; message = next(in, lines)) {
        while (queue.isCrowded() && !socket.isClosed()) {
          Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        parser.accept(message, () -> sender, queue);
      }
    } catch (MalformedException e) {
      queue.malformed(sender, e);
    } catch (IOException hungUp) {
      // Syslog has no acknowledgements, so there is nothing to do but let the sender dial again.
    } finally {
      connections.remove(socket);
    }
  }

  private static @Nullable String next(InputStream in, @Nullable LineReader lines)
      throws IOException {
    return lines != null ? lines.nextOrRest() : countedFrame(in);
  }

  private static boolean startsWithCount(BufferedInputStream in) throws IOException {
    in.mark(COUNTED_FRAME_START);
    String start = new String(in.readNBytes(COUNTED_FRAME_START), UTF_8);
    in.reset();
    return start.matches("(?s)[1-9][0-9]* <.*");
  }

  private static @Nullable String countedFrame(InputStream in) throws IOException {
    int length = 0;
    for (int next = in.read(); next != ' '; next = in.read()) {
      if (next < 0 && length == 0) {
        return null;
      }
      length = 10 * length + next - '0';
      if (next < '0' || next > '9' || length > LineReader.MAX_LINE_BYTES) {
        throw new MalformedException(
            DropReason.BAD_SYNTAX, "a frame does not start with its length");
      }
    }
    byte[] frame = in.readNBytes(length);
    if (frame.length < length) {
      throw new MalformedException(DropReason.TRUNCATED, "the connection ended inside a frame");
    }
    return new String(frame, UTF_8).strip();
  }
}
