package org.muster.peer.standing;

import static java.util.Objects.requireNonNullElse;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.NoRoomException;
import org.muster.peer.api.BlockingCalls;
import org.muster.peer.api.Routes;
import org.muster.peer.api.Routes.Call;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.http.HttpException;
import org.muster.peer.saved.JsonFiles;
import org.muster.peer.saved.SavedQuestion;
import org.muster.peer.saved.SavedQuestions;
import org.muster.sql.InvalidQueryException;

/** The HTTP calls that start, list, renew and stop standing questions. */
public final class StandingCalls {
  private static final long SHORTEST_MILLIS = 1_000;
  private static final long USUAL_LIFETIME_MILLIS = Duration.ofDays(7).toMillis();
  private static final long LONGEST_MILLIS = Duration.ofDays(30).toMillis();
  private static final long MOST_BODY_BYTES = 8_192;

  private record Request(
      long everyMs,
      @Nullable Long expiresInMs,
      @Nullable String webhook,
      @Nullable String webhookSecret,
      @Nullable List<String> keyColumns,
      boolean onlyNew,
      boolean keepWebhook,
      boolean dryRun,
      boolean local) {}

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
        call ->
            JSON.valueToTree(Map.of("standing_questions", standing.describeAll(call.caller()))));
    table.add(
        "GET /v1/standing-questions/{name}", call -> standing.describe(call.name(), call.caller()));
    table.add("PUT /v1/standing-questions/{name}", MOST_BODY_BYTES, calls::put);
    table.add("POST /v1/standing-questions/{name}", calls::renew);
    table.add("DELETE /v1/standing-questions/{name}", calls::delete);
  }

  private JsonNode put(Call call) throws HttpException, IOException {
    Request request = JsonFiles.readRequest(call.exchange(), Request.class);
    List<String> keyColumns = requireNonNullElse(request.keyColumns(), List.of());
    Webhook webhook = webhook(request);
    Webhook former = standing.settingsOf(call.name()).map(Settings::webhook).orElse(null);
    if (request.keepWebhook() && former != null && (webhook == null || webhook.secret() == null)) {
      String secret = Strings.emptyToNull(request.webhookSecret());
      webhook =
          new Webhook(
              requireNonNullElse(webhook, former).url(), secret == null ? former.secret() : secret);
    }
    boolean isLocal = request.dryRun() ? request.local() : saved.brief(call.name()).asksLocally();
    StandingQuestions.checkRight(call.caller(), isLocal);
    standing.checkMayChange(call.name(), call.caller());
    Settings settings =
        new Settings(
            call.name(),
            standing.ownerWhoMay(call.name(), webhook, isLocal).orElse(call.caller().name()),
            checked("The interval", request.everyMs()),
            lifetime(request.expiresInMs(), isLocal),
            webhook,
            keyColumns.stream().map(String::valueOf).toList(),
            request.onlyNew(),
            isLocal);
    if (request.dryRun()) {
      standing.check(settings);
      return JSON.createObjectNode().put("dry_run", true);
    }
    SavedQuestion entry = saved.brief(call.name());
    entry.checkMayChange(call.caller());
    entry.checkCanStand();
    if (standing.settingsOf(call.name()).isEmpty()) {
      standing.checkCanBeAsked(settings);
    }
    standing.put(settings);
    try {
      // So that the reply says what cannot be promised.
      var _ = standing.find(call.name()).outline();
    } catch (InvalidQueryException | NoRoomException _) {
      // The next tick reports that.
    }
    return standing.describe(call.name(), call.caller());
  }

  private JsonNode renew(Call call) throws HttpException, IOException {
    standing.checkMayChange(call.name(), call.caller());
    StandingQuestions.checkRight(call.caller(), standing.find(call.name()).settings().isLocal());
    standing.renew(call.name());
    return standing.describe(call.name(), call.caller());
  }

  private JsonNode delete(Call call) throws HttpException, IOException {
    standing.checkMayChange(standing.find(call.name()).settings().name(), call.caller());
    standing.delete(call.name());
    return JSON.createObjectNode().put("deleted", true);
  }

  /** A local question spends no budget at other sites, so it need not expire. */
  private static long lifetime(@Nullable Long chosen, boolean isLocal) throws HttpException {
    if (chosen == null) {
      return isLocal ? Settings.FOR_EVER : USUAL_LIFETIME_MILLIS;
    }
    return checked("The time until it expires", chosen);
  }

  private static long checked(String what, long millis) throws HttpException {
    if (millis < SHORTEST_MILLIS || millis > LONGEST_MILLIS) {
      throw HttpException.badRequest(what + " must be from a second to 30 days.");
    }
    return millis;
  }

  private static @Nullable Webhook webhook(Request request) throws HttpException {
    String url = request.webhook();
    if (url == null) {
      return null;
    } else if (!SiteConfiguration.isWebUrl(url)) {
      throw HttpException.badRequest(
          "webhook must be an http or https URL, without a user's name or a password.");
    }
    return new Webhook(URI.create(url), Strings.emptyToNull(request.webhookSecret()));
  }
}
