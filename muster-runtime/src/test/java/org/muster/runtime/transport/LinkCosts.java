package org.muster.runtime.transport;

import static org.muster.runtime.transport.Loopback.name;

import io.netty.handler.ssl.SslProvider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.muster.core.transport.Frame;

/**
 * Prints the CPU that a fresh process spends on links, for both of their ends. Not a test. Its one
 * argument is OPENSSL or JDK. See journal/links.md.
 */
final class LinkCosts {
  private static final int PEERS = 15;
  private static final int ROUND_TRIPS = 2_000;
  private static final int MEGABYTES = 100;

  private LinkCosts() {}

  public static void main(String[] arguments) throws Exception {
    try (Loopback network = new Loopback(PEERS)) {
      Tls tls = Tls.create(SslProvider.valueOf(arguments[0]));
      List<Endpoint> peers = new ArrayList<>();
      for (int index = 0; index < PEERS; index++) {
        peers.add(
            network.start(index, network.pact.key(name(index)), tls, UnaryOperator.identity()));
      }
      Duration start = cpu();
      for (int one = 0; one < PEERS; one++) {
        for (int other = 0; other < one; other++) {
          peers.get(one).reach(peers.get(other));
        }
      }
      start = report("a link", start, PEERS * (PEERS - 1) / 2);
      for (int count = 0; count < ROUND_TRIPS; count++) {
        peers.get(0).reach(peers.get(1));
      }
      start = report("a small frame", start, ROUND_TRIPS);
      Frame rows = Endpoint.frame(1, 200_000);
      for (int count = 0; count < 5 * MEGABYTES; count++) {
        peers.get(0).send(name(1), rows, 0);
        peers.get(1).receive();
      }
      report("a megabyte", start, MEGABYTES);
    }
  }

  private static Duration report(String unit, Duration start, int count) {
    Duration now = cpu();
    System.out.printf("%.2f ms for %s%n", now.minus(start).toNanos() / 1e6 / count, unit);
    return now;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
