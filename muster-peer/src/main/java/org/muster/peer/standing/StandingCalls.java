package org.muster.peer.standing;

import static org.muster.peer.saved.Records.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import org.muster.peer.api.BlockingCalls;
import org.muster.peer.api.Routes;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.http.HttpException;
import org.muster.peer.saved.Records;
import org.muster.peer.saved.SavedQuestions;

/** The HTTP calls that start, list, renew and stop standing questions. */
public final class StandingCalls {
  private static final long SHORTEST_MILLIS = 1_000;
  private static final long USUAL_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();
  private static final long LONGEST_MILLIS = Duration.ofDays(30).toMillis();
  private static final long MOST_BODY_BYTES = 8_192;

  private final StandingQuestions standing;
  private final SavedQuestions saved;

  private StandingCalls(StandingQuestions standing, SavedQuestions saved) {
    this.standing = standing;
    this.saved = saved;
  }

  public static void addTo(
      Routes routes, StandingQuestions standing, SavedQuestions saved, Executor thread) {
    StandingCalls calls = new StandingCalls(standing, saved);
    BlockingCalls table = new BlockingCalls(routes, thread);
    table.add(
        "GET /v1/standing-questions",
        _ -> JSON.valueToTree(Map.of("standing_questions", standing.describeAll())));
    table.add("GET /v1/standing-questions/{name}", call -> standing.describe(call.name()));
    table.add("PUT /v1/standing-questions/{name}", MOST_BODY_BYTES, calls::put);
    table.add("POST /v1/standing-questions/{name}", calls::renew);
    table.add("DELETE /v1/standing-questions/{name}", calls::delete);
  }

  private JsonNode put(Call call) throws HttpException, IOException {
    saved.brief(call.name()).checkMayChange(call.caller());
    JsonNode body =
        Records.readRequest(
            call.exchange(),
            "every_ms",
            "expires_in_ms",
            "webhook",
            "webhook_secret",
            "key_columns",
            "only_new");
    JsonNode keys = body.path("key_columns");
    if (body.hasNonNull("key_columns")
        && !(keys.isArray() && keys.valueStream().allMatch(JsonNode::isTextual))) {
      throw HttpException.badRequest("key_columns must be an array of columns' names.");
    }
    if (body.hasNonNull("only_new") && !body.path("only_new").isBoolean()) {
      throw HttpException.badRequest("only_new must be true or false.");
    }
    standing.put(
        new Settings(
            call.name(),
            call.caller().name(),
            millis(body, "every_ms"),
            body.hasNonNull("expires_in_ms")
                ? millis(body, "expires_in_ms")
                : USUAL_LIFETIME_MILLIS,
            body.hasNonNull("webhook") ? webhook(body) : null,
            keys.valueStream().map(JsonNode::asText).toList(),
            body.path("only_new").asBoolean()));
    return standing.describe(call.name());
  }

  private JsonNode renew(Call call) throws HttpException, IOException {
    checkMayChange(call);
    standing.renew(call.name());
    return standing.describe(call.name());
  }

  private JsonNode delete(Call call) throws HttpException, IOException {
    checkMayChange(call);
    standing.delete(call.name());
    return JSON.createObjectNode().put("deleted", true);
  }

  private void checkMayChange(Call call) throws HttpException {
    String analyst = standing.find(call.name()).settings().analyst();
    if (!call.caller().mayActFor(analyst)) {
      throw new HttpException(
          403, "forbidden", "Only " + analyst + " or an administrator can change this question.");
    }
  }

  private static long millis(JsonNode body, String field) throws HttpException {
    JsonNode value = body.path(field);
    if (!value.isNumber()
        || value.asDouble() < SHORTEST_MILLIS
        || value.asDouble() > LONGEST_MILLIS) {
      throw HttpException.badRequest(field + " must be from a second to 30 days, in milliseconds.");
    }
    return value.asLong();
  }

  private static Webhook webhook(JsonNode body) throws HttpException {
    String text = body.path("webhook").asText();
    if (!SiteConfiguration.isWebUrl(text)) {
      throw HttpException.badRequest(
          "webhook must be an http or https URL, without a user's name or a password.");
    }
    String secret = body.path("webhook_secret").asText("");
    return new Webhook(URI.create(text), secret.isEmpty() ? null : secret);
  }
}
