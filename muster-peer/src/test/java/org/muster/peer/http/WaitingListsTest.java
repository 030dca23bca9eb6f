package org.muster.peer.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.reflect.Reflection;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.peer.api.Caller;
import org.muster.peer.api.LargeRequests;
import org.muster.peer.api.QueryCalls;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Routes;
import org.muster.peer.clients.ClientMemory;
import org.muster.runtime.loop.EventLoops;

class WaitingListsTest {
  private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, EventLoops.sockets());
  @TempDir Path spool;

  @AfterEach
  void stop() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"deadline_ms\": 1000, \"tables\": %s", "\"tables\": %s, \"deadline_ms\": 1e3"})
  void aQuestionWhoseTurnNeverComesHearsAtItsOwnDeadline(String fields) throws Exception {
    String tables = "{\"deadline_ms\": {\"rows\": [" + "[1],".repeat(200_000) + "[1]]}}";
    String body = "{\"sql\": \"SELECT 1\", " + fields.formatted(tables) + "}";
    try (HttpServer server = serverThatReadsNoLists();
        HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://localhost:" + server.address().getPort() + "/v1/queries"))
              .header("Authorization", "Bearer any")
              .timeout(Duration.ofSeconds(8))
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      Stopwatch waited = Stopwatch.createStarted();

      assertThat(client.send(request, BodyHandlers.ofString()).statusCode()).isEqualTo(429);
      assertThat(waited.elapsed()).isGreaterThan(Duration.ofSeconds(1));
    }
  }

  private HttpServer serverThatReadsNoLists() throws Exception {
    Routes routes = new Routes(_ -> Optional.of(new Caller("analyst", Set.of(Caller.Right.ASK))));
    Questions unasked = Reflection.newProxy(Questions.class, (_, _, _) -> Assertions.fail());
    QueryCalls.addTo(routes, unasked, new LargeRequests(_ -> {}), Runnable::run, () -> 0);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var memory = new ClientMemory(1 << 20, Duration.ofHours(1));
    return new HttpServer(
        threads,
        new HttpServer.Settings(address, Optional.empty(), spool, Duration.ofSeconds(30), memory),
        routes);
  }
}
