package org.muster.peer.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.http.HttpRequest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.http.RequestRouter.Action;
import org.muster.runtime.loop.EventLoops;

@Timeout(60)
class HttpServerTest {
  private static final int LIMIT = 1 << 20;

  /** More than a socket's buffers take. */
  private static final ByteString LARGE =
      ByteString.copyFromUtf8("0123456789abcde\n".repeat(1 << 20));

  private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, EventLoops.sockets());
  private final CountDownLatch abandoned = new CountDownLatch(1);
  private final AtomicInteger largeReplies = new AtomicInteger();
  private HttpServer server;
  @TempDir Path spool;

  @BeforeEach
  void start() throws IOException {
    listen(new ClientMemory(LARGE.size(), Duration.ofHours(1)));
  }

  private void listen(ClientMemory memory) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var settings =
        new HttpServer.Settings(address, Optional.empty(), spool, Duration.ofSeconds(2), memory);
    server = new HttpServer(threads, settings, this::route);
  }

  @AfterEach
  void stop() {
    server.close();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private Action route(HttpRequest head) throws HttpException {
    return switch (head.uri()) {
      case "/hash" ->
          new Action(
              LIMIT,
              true,
              exchange ->
                  exchange.reply(
                      200,
                      "text/plain",
                      ByteString.copyFromUtf8(hash(exchange.body().readAllBytes()))));
      case "/huge" -> new Action(1 << 30, true, _ -> {});
      case "/never" ->
          new Action(0, true, exchange -> exchange.whenAbandoned(abandoned::countDown));
      case "/large" ->
          new Action(
              0,
              false,
              exchange -> {
                largeReplies.incrementAndGet();
                exchange.reply(200, "text/plain", LARGE);
              });
      default -> throw new HttpException(401, "unauthorized", "No.");
    };
  }

  @Test
  void aBodyTooLargeForMemoryArrivesWholeAndLeavesNoFile() throws IOException {
    String body = "0123456789abcde\n".repeat(LIMIT / 16);
    assertThat(send(post("/hash", body, "close"))).endsWith(hash(body.getBytes(US_ASCII)));
    assertThat(spool).isEmptyDirectory();
  }

  @Test
  void aBodyOverTheLimitIsRefusedHoweverItIsSent() throws IOException {
    String body = "x".repeat(LIMIT + 1);
    assertThat(send(post("/hash", body, "keep-alive") + post("/hash", "", "close")))
        .containsSubsequence("HTTP/1.1 413", "HTTP/1.1 200");
    String chunked =
        "POST /hash HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"
            .formatted(body.length(), body);
    assertThat(send(chunked + post("/hash", "", "close")))
        .containsSubsequence("HTTP/1.1 413", "HTTP/1.1 200");
  }

  @Test
  void aClientThatSendsItsBodyBeforeReadingStillHearsWhyItWasTurnedAway() throws IOException {
    assertThat(send(post("/secret", "x".repeat(8 * LIMIT), "close"))).startsWith("HTTP/1.1 401");
  }

  @Test
  void nonsenseAndEndlessHeadersAreCutOff() throws IOException {
    assertThat(send("\u0016\u0003\u0001 what is this\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(send("GET /hash HTTP/1.1\r\nHost: and then nothing")).isEmpty();
  }

  @Test
  void aBodyIsGivenTimeForTheBytesThatHaveComeAndNoOthers() throws Exception {
    String body = "x".repeat(LIMIT);
    String request = post("/hash", body, "close");
    try (Socket steady = connect()) {
      steady.getOutputStream().write(request.getBytes(US_ASCII), 0, request.length() - 1);
      assertThat(send("POST /huge HTTP/1.1\r\nContent-Length: 1000000000\r\n\r\nx")).isEmpty();
      // That one was cut off, and this one has waited longer.
      steady.getOutputStream().write('x');
      assertThat(new String(steady.getInputStream().readAllBytes(), US_ASCII))
          .endsWith(hash(body.getBytes(US_ASCII)));
    }
  }

  @Test
  void aHandlerHearsThatItsClientHasGone() throws Exception {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(post("/never", "", "close").getBytes(US_ASCII));
    }
    abandoned.await();
  }

  @Test
  void aConnectionThatIsNeverIdleIsEndedByAReplyThatSaysSo() throws Exception {
    try (Socket socket = connect()) {
      var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      List<String> headers;
      do {
        Thread.sleep(100);
        socket.getOutputStream().write(post("/hash", "", "keep-alive").getBytes(US_ASCII));
        headers = replies.lines().takeWhile(line -> !line.isEmpty()).toList();
        assertThat(headers).startsWith("HTTP/1.1 200 OK");
        assertThat(replies.skip(64)).isEqualTo(64);
      } while (!headers.contains("connection: close"));
      assertThat(replies.read()).isEqualTo(-1);
    }
  }

  @Test
  void aClientThatReadsNothingIsServedOnlyOnce() throws IOException {
    try (Socket deaf = connect()) {
      deaf.getOutputStream().write(post("/large", "", "keep-alive").repeat(20).getBytes(US_ASCII));
      assertThat(deaf.getInputStream().read()).isEqualTo('H');
      // The server has one thread, so it has dealt with those requests once it replies to this one.
      assertThat(send(post("/hash", "", "close"))).startsWith("HTTP/1.1 200");
    }
    assertThat(largeReplies).hasValue(1);
  }

  @Test
  void unreadRepliesTakeNoMoreThanTheirBudget() throws IOException {
    try (Socket slow = connect()) {
      slow.getOutputStream().write(post("/large", "", "close").getBytes(US_ASCII));
      assertThat(slow.getInputStream().read()).isEqualTo('H');

      assertThat(send(post("/large", "", "close")).lines().findFirst().orElseThrow())
          .contains("429");
      assertThat(send(post("/hash", "x".repeat(100_000), "close"))).startsWith("HTTP/1.1 200");
      assertThat(ByteString.readFrom(slow.getInputStream()).endsWith(LARGE)).isTrue();
    }
    assertThat(send(post("/large", "", "close")).length()).isGreaterThan(LARGE.size());
  }

  @Test
  void bodiesThatWaitLeaveRoomForReplies() {
    ClientMemory memory = new ClientMemory(1 << 20, Duration.ZERO);
    while (memory.open(0, () -> {}).holdIfAmple(1_000)) {}
    assertThat(memory.open(0, () -> {}).hold(1_000)).isTrue();
  }

  @Test
  void aClientThatHasStoppedReadingMakesWayForAnother() throws IOException {
    server.close();
    listen(new ClientMemory(LARGE.size(), Duration.ZERO));
    try (Socket stalled = connect()) {
      stalled.getOutputStream().write(post("/large", "", "close").getBytes(US_ASCII));
      assertThat(stalled.getInputStream().read()).isEqualTo('H');

      assertThat(send(post("/large", "", "close")).length()).isGreaterThan(LARGE.size());
      assertThat(stalled.getInputStream().readAllBytes().length).isLessThan(LARGE.size());
    }
  }

  @Test
  void strangersCannotTakeEveryConnection() throws IOException {
    try (Closer strangers = Closer.create()) {
      for (int count = 0; count < 1_100; count++) {
        strangers.register(connect());
      }
      assertThat(send(post("/hash", "", "close"))).startsWith("HTTP/1.1 200");
    }
  }

  /** All that comes back until the server closes. */
  private String send(String request) throws IOException {
    try (Socket socket = connect()) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(64 << 10);
    socket.connect(server.address());
    return socket;
  }

  private static String post(String path, String body, String connection) {
    return "POST %s HTTP/1.1\r\nConnection: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, connection, body.length(), body);
  }

  private static String hash(byte[] bytes) {
    return Hashing.sha256().hashBytes(bytes).toString();
  }
}
