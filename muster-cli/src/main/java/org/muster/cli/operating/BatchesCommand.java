package org.muster.cli.operating;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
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

@Command(name = "batches", description = "List a site's batches, or take one back.")
public final class BatchesCommand {
  @Spec private CommandSpec spec;

  @Command(description = "List the latest batches, with the newest first.")
  void list(
      @Mixin PeerOptions peer,
      @Mixin Listing listing,
      @Option(
              names = "--before",
              paramLabel = "<batch>",
              description = "Only those before this one.")
          @Nullable Long before,
      @Option(names = "--import", paramLabel = "<id>", description = "Only those of this import.")
          @Nullable String importId,
      @Option(
              names = "--limit",
              paramLabel = "<n>",
              defaultValue = "50",
              description = "How many at most (default: 50).")
          int limit)
      throws IOException {
    String path =
        "/v1/batches?limit="
            + limit
            + (before == null ? "" : "&before=" + before)
            + (importId == null ? "" : "&import=" + URLEncoder.encode(importId, UTF_8));
    listing.print(
        spec,
        peer.client().get(path).path("batches"),
        List.of(
            "batch",
            "starts at",
            "committed",
            "kind",
            "rows",
            "held",
            "removed since",
            "withdrawn by",
            "source",
            "import"),
        batch ->
            Stream.of(
                    "sequence",
                    "first_sequence",
                    "committed_at",
                    "kind",
                    "rows",
                    "held_records",
                    "removed_rows",
                    "withdrawn_by",
                    "source",
                    "import")
                .map(field -> batch.path(field).asText(""))
                .toList());
  }

  @Command(
      description =
          "Take back a batch's rows for good. For the blocklist in force, that brings back the one before it.")
  void withdraw(
      @Mixin PeerOptions peer,
      @Parameters(paramLabel = "BATCH") long batch,
      @Mixin SharedRecordsOption shared)
      throws IOException {
    MusterClient.Receipt receipt =
        peer.client().change("DELETE", "/v1/batches/" + batch + shared.asQueryString(), null);
    spec.commandLine()
        .getOut()
        .printf(Locale.ROOT, "Batch %d withdrew %,d rows.%n", receipt.sequence(), receipt.rows());
  }
}
