package org.muster.cli.operating;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "held",
    description = "List the records that a site holds in doubt, and decide about them.")
public final class HeldCommand {
  /** At least one of these must be given, so that a slip cannot settle everything. */
  static final class Selection {
    @Option(
        names = "--source",
        paramLabel = "<source>",
        description = "Only those of this source, as the list shows it.")
    private @Nullable String source;

    @Option(names = "--cause", paramLabel = "<cause>", description = "Only those with this cause.")
    private @Nullable String cause;

    // Saves a command for each source or cause. It is off because different doubts need different
    // decisions. Turn it on once the list shows that one decision suits them all. See
    // journal/lines-in-doubt.md.
    @Option(names = "--all", description = "Those of every source and cause.")
    boolean all;

    Map<String, String> fields() {
      Map<String, String> fields = new HashMap<>();
      Optional.ofNullable(source).ifPresent(given -> fields.put("source", given));
      Optional.ofNullable(cause).ifPresent(given -> fields.put("cause", given));
      return fields;
    }
  }

  @Spec private CommandSpec spec;

  @Command(description = "Count the held records by source and cause.")
  void list(@Mixin PeerOptions peer, @Mixin Listing listing) throws IOException {
    listing.print(
        spec,
        peer.client().get("/v1/held").path("held"),
        List.of("source", "cause", "records", "since", "why", "first record"),
        group ->
            List.of(
                group.path("source").asText(),
                group.path("cause").asText(),
                group.path("records").asText(),
                group.path("since").asText(),
                group.path("explanation").asText(),
                Listing.brief(group.path("example").asText())));
  }

  @Command(description = "Store held records, so that answers count them.")
  void store(
      @Mixin PeerOptions peer, @ArgGroup(exclusive = false, multiplicity = "1") Selection selection)
      throws IOException {
    MusterClient.Receipt receipt =
        peer.client().change("POST", "/v1/held/store", selection.fields());
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT, "Stored %,d rows, up to batch %d.%n", receipt.rows(), receipt.sequence());
  }

  @Command(description = "Drop held records for good.")
  void drop(
      @Mixin PeerOptions peer, @ArgGroup(exclusive = false, multiplicity = "1") Selection selection)
      throws IOException {
    MusterClient.Receipt receipt =
        peer.client().change("POST", "/v1/held/drop", selection.fields());
    spec.commandLine().getOut().printf(Locale.ROOT, "Batch %d dropped them.%n", receipt.sequence());
  }
}
