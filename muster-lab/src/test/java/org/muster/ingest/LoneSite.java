package org.muster.ingest;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;

/** A real peer, the only one of its pact, with sections added to its configuration. */
final class LoneSite implements AutoCloseable {
  private final TestPact pact;

  LoneSite(Path folder, String sections, String... javaOptions) throws IOException {
    pact =
        TestPact.found(
            folder.resolve("pact"), PactDesign.of(1).withJavaOptions(List.of(javaOptions)));
    configure(site(), sections);
    start();
  }

  static void configure(PactSite site, String sections) throws IOException {
    Files.writeString(configurationOf(site), sections, APPEND);
  }

  static Path configurationOf(PactSite site) {
    return Path.of(site.pidFile()).resolveSibling(site.site() + ".toml");
  }

  /** It is free for UDP and TCP, and lies below those of test pacts and of outgoing connections. */
  static int freePort() throws IOException {
    while (true) {
      try (ServerSocket tcp = new ServerSocket(ThreadLocalRandom.current().nextInt(1_100, 10_000));
          DatagramSocket udp = new DatagramSocket(tcp.getLocalPort())) {
        return udp.getLocalPort();
      } catch (BindException _) {
        // Another is tried.
      }
    }
  }

  PactSite site() {
    return pact.site(0);
  }

  void start() throws IOException {
    pact.start(List.of(site()));
  }

  /** The answer's values, joined by spaces and its rows by newlines. */
  String ask(String sql) throws IOException {
    return site().client().ask(Question.of(sql)).rows().stream()
        .map(row -> row.stream().map(JsonNode::asText).collect(joining(" ")))
        .collect(joining("\n"));
  }

  JsonNode firstSource() throws IOException {
    return site().client().get("/v1/sources").required("sources").required(0);
  }

  @Override
  public void close() throws IOException {
    pact.close();
  }
}
