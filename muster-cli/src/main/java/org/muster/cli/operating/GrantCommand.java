package org.muster.cli.operating;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "grant", description = "Let some sites learn more from this one, for a time.")
public final class GrantCommand {
  private static final String PATH = "/v1/grants";

  @Spec private CommandSpec spec;

  @Command(description = "Multiply their limits on disclosure, and print the grant's ID.")
  void add(
      @Mixin PeerOptions peer,
      @Option(
              names = "--sites",
              paramLabel = "<site>",
              split = ",",
              description = "For these sites.")
          @Nullable List<String> names,
      @Option(
              names = "--kinds",
              paramLabel = "<kind>",
              split = ",",
              description = "For sites of these kinds.")
          @Nullable List<String> kinds,
      @Option(
              names = "--regions",
              paramLabel = "<region>",
              split = ",",
              description = "For sites in these regions.")
          @Nullable List<String> regions,
      @Option(
              names = "--times",
              paramLabel = "<factor>",
              required = true,
              description = "From 2 to 1000.")
          int times,
      @Option(
              names = "--for",
              paramLabel = "<time>",
              required = true,
              description = "How long it lasts, such as 8h.")
          Duration duration)
      throws IOException {
    ObjectNode body =
        new ObjectMapper()
            .createObjectNode()
            .putPOJO("names", names)
            .putPOJO("kinds", kinds)
            .putPOJO("regions", regions)
            .put("times", times)
            .put("expires_in_ms", duration.toMillis());
    spec.commandLine()
        .getOut()
        .println(
            peer.client()
                .call("POST", PATH, BodyPublishers.ofString(body.toString()))
                .path("id")
                .asText());
  }

  @Command(description = "List the grants that are in force.")
  void list(@Mixin PeerOptions peer, @Mixin Listing listing) throws IOException {
    List<String> fields =
        List.of("id", "names", "kinds", "regions", "times", "until", "granted_by");
    listing.print(
        spec,
        peer.client().get(PATH).path("grants"),
        fields,
        grant -> fields.stream().map(field -> text(grant.path(field))).toList());
  }

  @Command(description = "End a grant.")
  void revoke(@Mixin PeerOptions peer, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    peer.client().call("DELETE", MusterClient.path(PATH, id), BodyPublishers.noBody());
  }

  private static String text(JsonNode value) {
    return value.isArray()
        ? value.valueStream().map(JsonNode::asText).collect(joining(","))
        : value.asText();
  }
}
