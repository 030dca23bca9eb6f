package org.muster.cli.asking;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.display.Durations;
import org.muster.client.display.TextTable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "lists",
    description = "Have the peer keep lists of indicators fresh, for questions to read as tables.")
public final class ListCommand {
  private static final String PATH = "/v1/named-lists";

  /** The peer gives a feed two minutes. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Where a list comes from. The option --url is the peer's own. */
  static final class Source {
    @Option(names = "--feed", paramLabel = "<url>", description = "A URL that the peer fetches.")
    private @Nullable String url;

    @Option(names = "--file", description = "A file on the peer's machine.")
    private @Nullable Path file;
  }

  @Spec private CommandSpec spec;

  @Command(description = "Add a list, or change its source. It is fetched at once.")
  void add(
      @Mixin PeerOptions peer,
      @ArgGroup(multiplicity = "1") Source source,
      @Option(
              names = "--refresh",
              paramLabel = "<time>",
              description = "How often it is fetched. Default: as before, or 1h.")
          @Nullable Duration refresh,
      @Option(
              names = "--tlp",
              paramLabel = "<label>",
              description =
                  "clear, green, amber or red. Default: its restriction so far, or as it is marked.")
          @Nullable String tlp,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    JsonNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("url", source.url)
            .put("file", source.file == null ? null : source.file.toAbsolutePath().toString())
            .put("refresh_ms", refresh == null ? null : (Long) refresh.toMillis())
            .put("tlp", tlp);
    JsonNode list =
        peer.client()
            .call(
                "PUT",
                MusterClient.path(PATH, name),
                BodyPublishers.ofString(body.toString()),
                PATIENCE);
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        Locale.ROOT,
        "%s has %,d rows of (%s), and is TLP:%s.%n",
        name,
        list.path("rows").asLong(),
        columns(list),
        list.path("tlp").asText().toUpperCase(Locale.ROOT));
    list.path("notes").forEach(note -> out.println("  " + TextTable.harmless(note.asText())));
  }

  @Command(description = "Show the site's named lists, and how fresh each is.")
  void list(@Mixin PeerOptions peer, @Mixin Listing listing) throws IOException {
    listing.print(
        spec,
        peer.client().get(PATH).path("named_lists"),
        List.of("name", "rows", "columns", "tlp", "source", "every", "refreshed", "problem"),
        list ->
            List.of(
                list.path("name").asText(),
                list.path("rows").asText(),
                columns(list),
                list.path("tlp").asText(),
                list.path("source").asText(),
                Durations.roughly(Duration.ofMillis(list.path("refresh_ms").asLong())),
                list.path("refreshed_at").asText(),
                list.path("problem")
                    .asText(list.path("stale").asBoolean() ? "It is overdue." : "")));
  }

  @Command(description = "Remove a list. Questions that read it then fail.")
  void remove(@Mixin PeerOptions peer, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    peer.client().call("DELETE", MusterClient.path(PATH, name), BodyPublishers.noBody());
  }

  private static String columns(JsonNode list) {
    return list.path("columns")
        .valueStream()
        .map(column -> column.path("name").asText() + " " + column.path("type").asText())
        .collect(Collectors.joining(", "));
  }
}
