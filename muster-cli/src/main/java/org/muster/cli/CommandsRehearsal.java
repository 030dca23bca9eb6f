package org.muster.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;

/**
 * Runs the everyday commands in one JVM, in an empty working folder. {@code
 * scripts/record-commands} makes their startup cache from that. See journal/short-commands.md.
 */
final class CommandsRehearsal {
  private static final String SITE = " --kind isp --region eu --networks 10.0.0.0/8 --address ";

  private static final List<String> OFFLINE =
      List.of(
          "steward init ada",
          "site init one --name one" + SITE + "192.0.2.1:7400",
          "pact found pact --signatures 1 --founder one/one.site --steward ada.steward",
          "site init two --name two"
              + SITE
              + "192.0.2.2:7400 --contact 192.0.2.1:7400 --charter charter",
          "pact show two.request",
          "steward sign --key ada.key two.request",
          "site join two/muster.toml two.request",
          "token add --config two/muster.toml dana");

  /**
   * These get an empty reply, and may fail after reading it. An import would load a sealed package,
   * and Java 25 does not start from a cache that has one and has been moved, as a release's is.
   */
  private static final List<String> ONLINE =
      List.of("status", "members", "pact open", "query SELECT");

  private static final String REPLY =
      "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}";

  private CommandsRehearsal() {}

  public static void main(String[] arguments) throws IOException {
    for (String command : OFFLINE) {
      if (run(command) != 0) {
        throw new IOException("muster " + command + " failed.");
      }
    }
    try (ServerSocket peer = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.ofPlatform().daemon().start(() -> serve(peer));
      for (String command : ONLINE) {
        var _ = run(command + " --token none --url http://127.0.0.1:" + peer.getLocalPort());
      }
    }
  }

  private static int run(String command) {
    String[] words = Splitter.on(' ').splitToStream(command).toArray(String[]::new);
    return Main.execute(List.of(), words, System.out, System.err);
  }

  private static void serve(ServerSocket peer) {
    while (!peer.isClosed()) {
      try (Socket client = peer.accept()) {
        var request = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
        request.readLine();
        client.getOutputStream().write(REPLY.getBytes(UTF_8));
        var _ = request.skip(Long.MAX_VALUE);
      } catch (IOException _) {
        // The command reports it.
      }
    }
  }
}
