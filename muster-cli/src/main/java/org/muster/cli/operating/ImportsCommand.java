package org.muster.cli.operating;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "imports", description = "List a site's imports, or undo one.")
public final class ImportsCommand {
  private static final String PATH = "/v1/imports";

  @Spec private CommandSpec spec;

  @Command(description = "List the imports, with the newest first.")
  void list(@Mixin PeerOptions peer, @Mixin Listing listing) throws IOException {
    listing.print(
        spec,
        peer.client().get(PATH).path("imports"),
        List.of("id", "stored", "rows", "undone", "files"),
        entry ->
            List.of(
                entry.path("id").asText(),
                entry.path("committed_at").asText(),
                entry.path("rows").asText(),
                entry.path("withdrawn").asBoolean() ? "yes" : "no",
                files(entry.path("sources"))));
  }

  @Command(description = "Withdraw an import's rows. Its files can then be imported again.")
  void undo(
      @Mixin PeerOptions peer,
      @Parameters(paramLabel = "ID") String id,
      @Mixin SharedRecordsOption shared)
      throws IOException {
    MusterClient.Receipt receipt =
        peer.client().change("DELETE", MusterClient.path(PATH, id) + shared.asQueryString(), null);
    spec.commandLine().getOut().printf(Locale.ROOT, "%,d rows withdrawn%n", receipt.rows());
  }

  private static String files(JsonNode names) {
    return names.path(0).asText()
        + (names.size() > 1 ? " and " + (names.size() - 1) + " more" : "");
  }
}
