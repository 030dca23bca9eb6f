package org.muster.cli.asking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "history", description = "List the latest answers at this site, newest first.")
public final class HistoryCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;
  @Mixin private Listing listing;

  @Option(
      names = "--limit",
      paramLabel = "<n>",
      defaultValue = "20",
      description = "How many, of the 1,000 that are kept. Default: ${DEFAULT-VALUE}.")
  private int limit;

  @Option(names = "--analyst", paramLabel = "<name>", description = "Only this analyst's answers.")
  private @Nullable String analyst;

  @Option(
      names = "--contains",
      paramLabel = "<text>",
      defaultValue = "",
      description = "Only questions whose SQL holds this text.")
  private String text;

  @Override
  public Integer call() throws IOException {
    String path = "/v1/answers?limit=" + limit + "&contains=" + URLEncoder.encode(text, UTF_8);
    if (analyst != null) {
      path += "&analyst=" + URLEncoder.encode(analyst, UTF_8);
    }
    listing.print(
        spec,
        peer.client().get(path).path("answers"),
        List.of("answered", "analyst", "rows", "sites", "answer", "question"),
        entry ->
            List.of(
                entry.path("answered_at").asText(),
                entry.path("analyst").asText(),
                entry.path("rows").asText(),
                entry.path("covered")
                    + "/"
                    + entry.path("members")
                    + (entry.has("scope") ? " asked" : ""),
                entry.path("id").asText(),
                Listing.brief(entry.path("sql").asText())));
    return ExitCode.OK;
  }
}
