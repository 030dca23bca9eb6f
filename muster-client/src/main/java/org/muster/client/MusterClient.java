package org.muster.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Throwables;
import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.cert.CertPathBuilderException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls one peer. Thread-safe and cheap to make. Methods block, and throw {@link PeerException}
 * when the peer replies with an error. Interrupting a call hangs up, which cancels a query across
 * the pact.
 */
public final class MusterClient {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration INGEST_PATIENCE = Duration.ofMinutes(5);

  /**
   * How long to wait beyond a deadline. The peer may take one second more, and the rest is for the
   * network.
   */
  private static final Duration GRACE = Duration.ofSeconds(5);

  /** The reply to {@code GET /v1/status}. */
  public record Status(String site, boolean ready, boolean recovering, int members) {}

  /** One site of the pact. */
  public record Member(String site, String kind, String region) {}

  /** Proof that a batch is on disk. */
  public record Receipt(long rows, String snapshot, long sequence) {}

  /** How far a query has come. */
  public record Progress(
      int members, int reached, List<Answer.Missing> missing, @Nullable Integer queuedBehind) {}

  private final URI url;
  private final String token;

  public MusterClient(URI url, String token) {
    this.url = url;
    this.token = token;
  }

  public Status status() throws IOException {
    return Json.MAPPER.convertValue(get("/v1/status"), Status.class);
  }

  public List<Member> members() throws IOException {
    return Json.MAPPER.readerForListOf(Member.class).readValue(get("/v1/members").path("members"));
  }

  /** The peer's metrics, in Prometheus's text format. */
  public String metrics() throws IOException {
    return send(request("GET", "/metrics", BodyPublishers.noBody()), PATIENCE);
  }

  public JsonNode counters() throws IOException {
    return get("/v1/counters");
  }

  public void acceptLoss(boolean withdrawalsToo) throws IOException {
    call(
        "POST",
        "/v1/recovery/accept?withdrawals=" + (withdrawalsToo ? "any" : "none"),
        BodyPublishers.noBody());
  }

  /** The same, with just those lost withdrawals that the site reports now. */
  public void acceptLoss() throws IOException {
    call("POST", "/v1/recovery/accept?withdrawals=known", BodyPublishers.noBody());
  }

  /** Says that this is the pact's first start, or that the site is still its only member. */
  public void openPact() throws IOException {
    call("POST", "/v1/pact/open", BodyPublishers.noBody());
  }

  /**
   * Appends one batch of CSV to a table, or replaces the blocklist with it. After a failure with no
   * reply, it is safe to send it again with the same key.
   */
  public Receipt ingest(String table, BodyPublisher csv, String idempotencyKey) throws IOException {
    return Json.MAPPER.readValue(
        successful(batch(table, csv, idempotencyKey), INGEST_PATIENCE).body(), Receipt.class);
  }

  /** Sends an import's records, and returns what became of them. Both are protocol buffers. */
  public byte[] importRecords(byte[] batch) throws IOException {
    return importPart("/v1/imports/records", BodyPublishers.ofByteArray(batch));
  }

  /** Likewise for a file with all the records of an import that replaces their old rows. */
  public byte[] importReplacement(Path records) throws IOException {
    return importPart("/v1/imports/replacements", BodyPublishers.ofFile(records));
  }

  private byte[] importPart(String path, BodyPublisher body) throws IOException {
    HttpRequest.Builder request =
        request("POST", path, body).header("Content-Type", "application/x-protobuf");
    HttpResponse<byte[]> response = exchange(request, BodyHandlers.ofByteArray(), INGEST_PATIENCE);
    if (response.statusCode() != 200) {
      throw PeerException.parse(new String(response.body(), UTF_8));
    }
    return response.body();
  }

  /** Works like {@link #ingest} for the blocklist of an import, which has notes in base64. */
  public void importBlocklist(BodyPublisher csv, String idempotencyKey, String notes)
      throws IOException {
    successful(
        batch("blocklist", csv, idempotencyKey).header("Import-Notes", notes), INGEST_PATIENCE);
  }

  /** Returns whether other members have noted the site's old records, so that no loss can hide. */
  public boolean endImport() throws IOException {
    return call("POST", "/v1/imports/end", BodyPublishers.noBody(), INGEST_PATIENCE)
        .path("noted")
        .asBoolean();
  }

  /** Returns the progress of each of the named logs that the site has stored something of. */
  public Map<String, String> importProgress(Collection<String> logs) throws IOException {
    BodyPublisher body =
        BodyPublishers.ofString(Json.MAPPER.writeValueAsString(Map.of("logs", logs)));
    String reply = send(request("POST", "/v1/imports/progress", body), INGEST_PATIENCE);
    return Json.MAPPER
        .readerForMapOf(String.class)
        .readValue(Json.MAPPER.readTree(reply).path("logs"));
  }

  private HttpRequest.Builder batch(String table, BodyPublisher csv, String idempotencyKey) {
    return request(table.equals("blocklist") ? "PUT" : "POST", "/v1/tables/" + table, csv)
        .header("Content-Type", "text/csv")
        .header("Idempotency-Key", idempotencyKey);
  }

  /** An operator's call that makes a batch, such as a withdrawal. */
  public Receipt change(String method, String path, @Nullable Map<String, String> fields)
      throws IOException {
    BodyPublisher body =
        fields == null
            ? BodyPublishers.noBody()
            : BodyPublishers.ofString(Json.MAPPER.writeValueAsString(fields));
    return Json.MAPPER.readValue(send(request(method, path, body), INGEST_PATIENCE), Receipt.class);
  }

  public Answer ask(Question question) throws IOException {
    return Answer.parse(send(query(question), question.deadline().plus(GRACE)));
  }

  /** Asks a question, and reports its progress. The watcher is called on another thread. */
  public Answer ask(Question question, Consumer<Progress> watcher) throws IOException {
    QueryEvents events = new QueryEvents(watcher);
    exchange(
        query(question).header("Accept", "text/event-stream"),
        BodyHandlers.fromSubscriber(events),
        question.deadline().plus(GRACE));
    return events.answer();
  }

  /** Saves a question for everyone at the site, or replaces the one that has this name. */
  public void save(String name, String description, Question question) throws IOException {
    ObjectNode body = Json.MAPPER.createObjectNode().put("description", description);
    body.putRawValue("question", new RawValue(question.toJson()));
    call("PUT", path("/v1/saved-questions", name), BodyPublishers.ofString(body.toString()));
  }

  /**
   * Asks a saved question, on the terms that were saved with it. The values are for $1 and so on.
   */
  public Answer askSaved(String name, String... values) throws IOException {
    JsonNode question = get(path("/v1/saved-questions", name)).path("question");
    if (values.length > 0) {
      ((ObjectNode) question).set("parameters", Json.MAPPER.valueToTree(values));
    }
    long deadline = question.path("deadline_ms").asLong(Question.of("").deadline().toMillis());
    return Answer.parse(
        send(
            request("POST", "/v1/queries", BodyPublishers.ofString(question.toString())),
            GRACE.plusMillis(deadline)));
  }

  /** The path of one named thing in a collection. */
  public static String path(String collection, String name) {
    return collection + "/" + UrlEscapers.urlPathSegmentEscaper().escape(name);
  }

  public Answer fetch(String id) throws IOException {
    String path = "/v1/answers/" + URLEncoder.encode(id, UTF_8);
    return Answer.parse(send(request("GET", path, BodyPublishers.noBody()), PATIENCE));
  }

  /** The page that follows this one of a local answer, if any does. */
  public Optional<Answer> pageAfter(Answer page) throws IOException {
    String next = page.nextPage();
    return next == null
        ? Optional.empty()
        : Optional.of(
            Answer.parse(
                send(request("GET", path("/v1/pages", next), BodyPublishers.noBody()), PATIENCE)));
  }

  public JsonNode get(String path) throws IOException {
    return call("GET", path, BodyPublishers.noBody());
  }

  /** Any call whose reply is JSON. */
  public JsonNode call(String method, String path, BodyPublisher body) throws IOException {
    return call(method, path, body, PATIENCE);
  }

  public JsonNode call(String method, String path, BodyPublisher body, Duration patience)
      throws IOException {
    return Json.MAPPER.readTree(send(request(method, path, body), patience));
  }

  private HttpRequest.Builder query(Question question) {
    return request("POST", "/v1/queries", BodyPublishers.ofString(question.toJson()))
        .header("Content-Type", "application/json");
  }

  private HttpRequest.Builder request(String method, String path, BodyPublisher body) {
    return HttpRequest.newBuilder(url.resolve(path))
        .header("Authorization", "Bearer " + token)
        .method(method, body);
  }

  private String send(HttpRequest.Builder request, Duration patience) throws IOException {
    return successful(request, patience).body();
  }

  private HttpResponse<String> successful(HttpRequest.Builder request, Duration patience)
      throws IOException {
    HttpResponse<String> response = exchange(request, BodyHandlers.ofString(UTF_8), patience);
    if (response.statusCode() != 200) {
      throw PeerException.parse(response.body());
    }
    return response;
  }

  /**
   * Sends a request, with a time limit on the whole reply. HttpClient's own timeout ends with the
   * headers, and a peer can stall after them. Its sendAsync will not do either, because it delivers
   * through the common pool, whose one thread on a small machine may be busy for long.
   */
  private <T> HttpResponse<T> exchange(
      HttpRequest.Builder request, BodyHandler<T> handler, Duration patience) throws IOException {
    HttpRequest built = request.build();
    HttpClient http = Connections.to(url);
    FutureTask<HttpResponse<T>> response = new FutureTask<>(() -> http.send(built, handler));
    Thread.startVirtualThread(response);
    try {
      return response.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Cancelled.");
    } catch (TimeoutException silence) {
      throw new IOException(
          "The peer at %s gave no reply in %d s. Try another.".formatted(url, patience.toSeconds()),
          silence);
    } catch (ExecutionException failure) {
      throw new IOException(whyNoReply(failure), failure);
    } finally {
      response.cancel(true);
    }
  }

  private String whyNoReply(ExecutionException failure) {
    if (failure.getCause() instanceof ConnectException) {
      return "No peer can be reached at " + url + ". Check that it runs, or try another.";
    } else if (Throwables.getRootCause(failure) instanceof CertPathBuilderException) {
      return "The certificate of %s is not trusted. If a private CA has signed it, set %s to that CA's PEM file."
          .formatted(url, TrustedAuthorities.VARIABLE);
    }
    return "The connection to " + url + " broke (" + failure.getCause() + ").";
  }
}
