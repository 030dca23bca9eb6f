package org.muster.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.muster.lab.testpact.Children;

/**
 * Cuts a loopback "machine" off from the others, with nftables. Packets vanish without a reset, as
 * in a flood. Clients connect from 127.0.0.1, so they still reach it.
 */
final class Firewall implements AutoCloseable {
  private final String table;

  private Firewall(String table) {
    this.table = table;
  }

  /** Empty where nftables is missing or this user may not use it. */
  static Optional<Firewall> around(Fleet fleet) {
    String table = "ip muster_" + fleet.hosts().getFirst().replace('.', '_');
    try {
      run(
          """
          table %s {
            set pact { type ipv4_addr; elements = { %s } }
            set cut { type ipv4_addr; }
            set closed { type ipv4_addr . inet_service; }
            chain input {
              type filter hook input priority 0;
              ip saddr @cut ip daddr @pact drop
              ip saddr @pact ip daddr @cut drop
              ip daddr . tcp dport @closed drop
            }
          }
          """
              .formatted(table, String.join(", ", fleet.hosts())));
      return Optional.of(new Firewall(table));
    } catch (IOException unavailable) {
      return Optional.empty();
    }
  }

  void cut(String host) throws IOException {
    run("add element %s cut { %s }\n".formatted(table, host));
  }

  /** Drops all that is sent to this port. The site's own dials use other ports, and still work. */
  void closePort(HostAndPort port) throws IOException {
    run("add element %s closed { %s . %d }\n".formatted(table, port.getHost(), port.getPort()));
  }

  void heal(String host) throws IOException {
    run("delete element %s cut { %s }\n".formatted(table, host));
  }

  @Override
  public void close() throws IOException {
    run("delete table " + table + "\n");
  }

  private static void run(String script) throws IOException {
    Process nft = new ProcessBuilder("nft", "-f", "-").redirectErrorStream(true).start();
    try (OutputStream input = nft.getOutputStream()) {
      input.write(script.getBytes(UTF_8));
    }
    String output = new String(nft.getInputStream().readAllBytes(), UTF_8);
    if (Children.awaitExit(nft) != 0) {
      throw new IOException("nft failed: " + output.strip());
    }
  }
}
