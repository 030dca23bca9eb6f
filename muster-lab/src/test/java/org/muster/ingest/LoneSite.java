package org.muster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.muster.client.Question;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;

/** A real peer, the only one of its pact, with sections added to its configuration. */
final class LoneSite implements AutoCloseable {
  private final TestPact pact;

  LoneSite(Path folder, String sections, String... javaOptions) throws IOException {
    this(folder, PactDesign.of(1).withJavaOptions(List.of(javaOptions)), sections);
    start();
  }

  private LoneSite(Path folder, PactDesign design, String sections) throws IOException {
    pact = TestPact.found(folder.resolve("pact"), design);
    configure(site(), sections);
  }

  static LoneSite notStarted(Path folder, String sections) throws IOException {
    return new LoneSite(folder, PactDesign.of(1), sections);
  }

  static void configure(PactSite site, String sections) throws IOException {
    Files.writeString(configurationOf(site), sections, APPEND);
  }

  static Path configurationOf(PactSite site) {
    return Path.of(site.pidFile()).resolveSibling(site.site() + ".toml");
  }

  PactSite site() {
    return pact.site(0);
  }

  void start() throws IOException {
    pact.start(List.of(site()));
  }

  void startInItsFolder() throws IOException {
    List<String> command = new ArrayList<>(List.of("env", "-C", pact.folder().toString()));
    command.addAll(site().command());
    pact.start(List.of(site().withCommand(command)));
  }

  static HttpClient newClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  /** Sends the body gzipped, as a shipper does. */
  HttpResponse<String> post(HttpClient client, String path, String body) throws Exception {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(body.getBytes(UTF_8));
    }
    return client.send(
        HttpRequest.newBuilder(site().url().resolve("/v1/" + path))
            .headers("Authorization", "Bearer " + site().token(), "Content-Encoding", "gzip")
            .POST(HttpRequest.BodyPublishers.ofByteArray(packed.toByteArray()))
            .build(),
        HttpResponse.BodyHandlers.ofString());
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
