package org.muster.cli.asking;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.display.Durations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "standing",
    description = "Have a saved question asked at an interval, and hear when its rows change.")
public final class StandingCommand {
  private static final String PATH = "/v1/standing-questions";

  /** How a standing question is asked and reported. */
  static final class Settings {
    @Option(names = "--every", required = true, paramLabel = "<time>", description = "Such as 5m.")
    private Duration every;

    @Option(
        names = "--webhook",
        paramLabel = "<url>",
        description = "Where to post events. They are signed with MUSTER_WEBHOOK_SECRET, if set.")
    private @Nullable String webhook;

    // Ends the calls to a receiver. It is off because a restart that left out the URL discarded
    // waiting alerts. Turn it on when the receiver is gone for good. See
    // journal/bugs/changing-an-interval-discarded-alerts.md.
    @Option(
        names = "--no-webhook",
        description =
            "Stop posting events, even those that wait. Otherwise an earlier webhook stays.")
    private boolean dropsWebhook;

    @Option(
        names = "--expires-in",
        paramLabel = "<time>",
        description =
            "How long it lasts unless renewed, at most 30d. Default: 7d, or for ever if it is local.")
    private @Nullable Duration lifetime;

    @Option(
        names = "--key-columns",
        paramLabel = "<name>",
        split = ",",
        description = "What identifies a row. Default: all but counts, sums, times and arrays.")
    private List<String> keyColumns = new ArrayList<>();

    // Gives fewer reports. It is off because a known row whose count soars would go unreported.
    // Turn it on if only the first sighting matters. The gain was not measured. See
    // journal/standing-questions.md.
    @Option(names = "--only-new", description = "Report new rows, but not changed values.")
    private boolean onlyNew;

    ObjectNode toJson() {
      ObjectNode body =
          JsonNodeFactory.instance
              .objectNode()
              .put("every_ms", every.toMillis())
              .put("expires_in_ms", lifetime == null ? null : lifetime.toMillis())
              .put("webhook", webhook)
              .put("keep_webhook", !dropsWebhook)
              .put("webhook_secret", System.getenv("MUSTER_WEBHOOK_SECRET"))
              .put("only_new", onlyNew);
      keyColumns.forEach(body.putArray("key_columns")::add);
      return body;
    }
  }

  @Spec private CommandSpec spec;

  @Command(description = "Start asking a saved question, or change how it is asked.")
  void start(
      @Mixin PeerOptions peer,
      @Mixin Settings settings,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    printExpiry(call(peer, "PUT", name, settings.toJson().toString()));
  }

  @Command(description = "List the site's standing questions.")
  void list(@Mixin PeerOptions peer, @Mixin Listing listing) throws IOException {
    listing.print(
        spec,
        peer.client().get(PATH).path("standing_questions"),
        List.of(
            "name",
            "analyst",
            "state",
            "every",
            "last asked",
            "expires",
            "sweeps",
            "problem",
            "warnings"),
        status ->
            List.of(
                status.path("name").asText(),
                status.path("analyst").asText(),
                status.path("state").asText(),
                interval(status),
                status.at("/last_tick/as_of").asText(),
                status.path("expires_at").asText("never"),
                String.join(", ", status.path("sweeps").findValuesAsText("list")),
                joined(
                    Stream.concat(
                        Stream.of(status.path("problem"), status.path("webhook_problem")),
                        status.path("sweeps").findValues("problem").stream())),
                joined(status.at("/last_tick/warnings").findValues("message").stream())));
  }

  private static String joined(Stream<JsonNode> sentences) {
    return sentences
        .filter(JsonNode::isTextual)
        .map(JsonNode::asText)
        .collect(Collectors.joining(" "));
  }

  @Command(description = "List a standing question's latest events, newest first.")
  void events(
      @Mixin PeerOptions peer, @Mixin Listing listing, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    listing.print(
        spec,
        call(peer, "GET", name, "").path("events"),
        List.of("at", "event", "details"),
        event -> List.of(event.path("at").asText(), event.path("type").asText(), details(event)));
  }

  /** A local event's rows are in no stored answer, so they are shown here. */
  private static String details(JsonNode event) {
    Stream<JsonNode> rows =
        event.has("answer")
            ? Stream.empty()
            : Stream.of("appeared", "changed").flatMap(kind -> event.path(kind).valueStream());
    return joined(Stream.of(event.path("text"), event.path("message")))
        + rows.map(row -> " " + row).collect(Collectors.joining());
  }

  @Command(description = "Let a standing question last for another lifetime, from now.")
  void renew(@Mixin PeerOptions peer, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    printExpiry(call(peer, "POST", name, ""));
  }

  @Command(description = "Stop asking. The question stays saved.")
  void stop(@Mixin PeerOptions peer, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    call(peer, "DELETE", name, "");
  }

  private static JsonNode call(PeerOptions peer, String method, String name, String body)
      throws IOException {
    return peer.client().call(method, MusterClient.path(PATH, name), BodyPublishers.ofString(body));
  }

  private void printExpiry(JsonNode status) {
    String end =
        status.hasNonNull("expires_at")
            ? status.path("expires_at").asText() + " unless you renew it"
            : "you stop it";
    spec.commandLine().getOut().printf("It is asked every %s, until %s.%n", interval(status), end);
    status
        .path("warnings")
        .findValuesAsText("message")
        .forEach(spec.commandLine().getOut()::println);
  }

  private static String interval(JsonNode status) {
    long paced = status.path("paced_every_ms").asLong();
    long chosen = status.path("every_ms").asLong();
    return Durations.roughly(Duration.ofMillis(paced))
        + (paced > chosen ? " (slowed to fit the budgets)" : "")
        + (paced < chosen ? " (so that no record falls between its windows)" : "");
  }
}
