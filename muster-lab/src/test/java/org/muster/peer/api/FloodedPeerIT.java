package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.MusterClient;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.core.memory.PeerMemory;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;

/** The smallest peer, under more spoofed sources than its heap can hold. */
class FloodedPeerIT {
  private static final long HEAP = PeerMemory.heapMegabytes(PeerMemory.LEAST_MEGABYTES);
  private static final int BATCH = 250_000;
  private static final int FLOOD = 10 * BATCH;
  private static final String RECENT = " FROM flows WHERE ts > now() - INTERVAL '15 minutes'";
  private static final String RANKING =
      "SELECT dst_port, count(*)" + RECENT + " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(
          PactDesign.of(1)
              .withJavaOptions(
                  List.of("-Xmn" + HEAP / 4 + "m", "-Xms" + HEAP + "m", "-Xmx" + HEAP + "m")));

  private final MusterClient client = pact.site(0).client();

  @Test
  void itStoresEveryBatchAndThenAnswersFromItsStore() throws IOException {
    AtomicBoolean isOver = new AtomicBoolean();
    try (ExecutorService analysts = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (String sql : List.of(RANKING, "SELECT count(DISTINCT src_ip)" + RECENT)) {
          var _ = analysts.submit(() -> keepAsking(sql, isOver));
        }
        for (int first = 0; first < FLOOD; first += BATCH) {
          assertThat(
                  client.ingest("flows", BodyPublishers.ofString(flows(first)), "k" + first).rows())
              .isEqualTo(BATCH);
        }
      } finally {
        isOver.set(true);
      }
    }

    double fromStore = plansThatReadTheStore();
    assertThat(client.ask(Question.of(RANKING).withDeadline(Duration.ofMinutes(2))).rows())
        .hasToString("[[443, %d]]".formatted(FLOOD));
    assertThat(plansThatReadTheStore()).isGreaterThan(fromStore);
  }

  private boolean keepAsking(String sql, AtomicBoolean isOver) throws Exception {
    while (!isOver.get()) {
      try {
        var _ = client.ask(Question.of(sql).withDeadline(Duration.ofSeconds(5)));
      } catch (PeerException overloaded) {
        // The flood may cost answers while it lasts.
      }
      Thread.sleep(200);
    }
    return true;
  }

  private double plansThatReadTheStore() throws IOException {
    return client
        .metrics()
        .lines()
        .filter(line -> line.startsWith("muster_engine_fallbacks") && line.contains("rows_on_disk"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static String flows(int first) {
    String now = Instant.now().toString();
    return IntStream.range(first, first + BATCH)
        .mapToObj(
            n ->
                "%s,2a00:%x::%x,192.0.2.2,40000,443,6,1,60\n"
                    .formatted(now, n * 40_503 & 0xffff, n >> 16))
        .collect(
            Collectors.joining("", "ts,src_ip,dst_ip,src_port,dst_port,proto,packets,bytes\n", ""));
  }
}
