package org.muster.peer.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An address to which a standing question's events are posted.
 *
 * @param secret the key with which each body is signed
 */
record Webhook(URI url, @Nullable String secret) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** The URL without its path, which is often a secret. */
  String origin() {
    return url.getScheme() + "://" + url.getRawAuthority();
  }

  /**
   * Posts an event, and returns what went wrong, if anything. It follows no redirect and reads no
   * reply but its status, so an analyst can neither steer the call nor read a page through it.
   */
  Optional<String> post(ObjectNode event) throws InterruptedException {
    // Mattermost takes a type that is not its own only beside an attachment.
    ObjectNode posted = event.deepCopy();
    posted
        .putArray("attachments")
        .addObject()
        .put("footer", "Muster")
        .set("fallback", event.get("text"));
    byte[] body = posted.toString().getBytes(UTF_8);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url)
            .timeout(PATIENCE)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", event.path("event").asText())
            .POST(BodyPublishers.ofByteArray(body));
    if (secret != null) {
      request.header(
          "Muster-Signature",
          "sha256=" + Hashing.hmacSha256(secret.getBytes(UTF_8)).hashBytes(body));
    }
    // Calls are rare, so no client is kept, with its thread, between them.
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    try {
      HttpResponse<InputStream> reply = client.send(request.build(), BodyHandlers.ofInputStream());
      reply.body().close();
      return reply.statusCode() / 100 == 2
          ? Optional.empty()
          : Optional.of("The webhook replied with status " + reply.statusCode() + ".");
    } catch (IOException | IllegalArgumentException trouble) {
      // The exception's message can quote what the other end sent.
      return Optional.of(
          "The webhook could not be called (" + trouble.getClass().getSimpleName() + ").");
    } finally {
      client.shutdownNow();
    }
  }
}
