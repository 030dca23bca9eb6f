package org.muster.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.muster.lab.testpact.PactSite;

/** Calls a peer over plain HTTP, and checks each reply against the description that it serves. */
final class DescribedApi {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final ObjectMapper JSON = new ObjectMapper();

  record Reply(int status, String text, JsonNode json) {
    String code() {
      return json.at("/error/code").asText();
    }
  }

  private final PactSite site;
  private final JsonNode description;

  DescribedApi(PactSite site) throws IOException, InterruptedException {
    this.site = site;
    HttpRequest request = HttpRequest.newBuilder(site.url().resolve("/openapi.yaml")).build();
    description = new YAMLMapper().readTree(HTTP.send(request, BodyHandlers.ofString()).body());
  }

  /** As in {@code GET /v1/answers/{id}}. */
  List<String> describedCalls() {
    List<String> calls = new ArrayList<>();
    description
        .path("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, _) -> calls.add(method.toUpperCase(Locale.ROOT) + " " + path)));
    return calls;
  }

  List<String> callsThatTakeJson() {
    return describedCalls().stream()
        .filter(call -> operation(call).at("/requestBody/content").has("application/json"))
        .toList();
  }

  private JsonNode operation(String described) {
    return description
        .path("paths")
        .path(path(described))
        .path(method(described).toLowerCase(Locale.ROOT));
  }

  /**
   * @param headers names and values in turn
   */
  Reply call(String call, String body, String... headers) throws IOException, InterruptedException {
    HttpResponse<String> response =
        HTTP.send(request(call, body, headers), BodyHandlers.ofString());
    JsonNode json = JSON.readTree(response.body());
    check(call, response.statusCode(), "application/json", json);
    return new Reply(response.statusCode(), response.body(), json);
  }

  /** Makes a call whose reply is a file. */
  String download(String call) throws IOException, InterruptedException {
    HttpResponse<String> response = HTTP.send(request(call, ""), BodyHandlers.ofString());
    assertThat(response.headers().firstValue("Content-Disposition"))
        .as(response.body())
        .isPresent();
    return response.body();
  }

  /** The data of a query's events, as they come. */
  Stream<JsonNode> stream(String body) throws IOException, InterruptedException {
    String call = "POST /v1/queries";
    return HTTP.send(request(call, body, "Accept", "text/event-stream"), BodyHandlers.ofLines())
        .body()
        .filter(line -> line.startsWith("data: "))
        .map(line -> parse(line.substring("data: ".length())))
        .peek(event -> check(call, 200, "text/event-stream", event));
  }

  private HttpRequest request(String call, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(site.url().resolve(path(call)))
            .timeout(Duration.ofMinutes(2))
            .method(method(call), BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + site.token());
    for (int at = 0; at < headers.length; at += 2) {
      request.setHeader(headers[at], headers[at + 1]);
    }
    return request.build();
  }

  private void check(String call, int status, String type, JsonNode reply) {
    JsonNode response = description.at("/components/responses/Error");
    for (String described : describedCalls()) {
      if (call.replaceFirst("\\?.*", "").matches(described.replaceAll("\\{.*}", "[^/]+"))) {
        JsonNode responses = operation(described).path("responses");
        response = responses.path(responses.has("" + status) ? "" + status : "default");
      }
    }
    if (response.has("$ref")) {
      response = description.at(response.path("$ref").asText().substring(1));
    }
    ObjectNode schema = response.path("content").required(type).required("schema").deepCopy();
    schema.set("components", description.path("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(schema)
                .validate(reply))
        .as("%s gave %d %s", call, status, reply)
        .isEmpty();
  }

  private static String method(String call) {
    return call.substring(0, call.indexOf(' '));
  }

  private static String path(String call) {
    return call.substring(call.indexOf(' ') + 1);
  }

  private static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
