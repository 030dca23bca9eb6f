package org.muster.cli.asking;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.muster.cli.options.Listing;
import org.muster.cli.options.PeerOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "budget",
    description = "Show what other sites will still release to this one in this hour.")
public final class BudgetCommand implements Callable<Integer> {
  private static final ImmutableList<String> COLUMNS =
      ImmutableList.of(
          "site",
          "disclosed_rows",
          "disclosed_bytes",
          "statistics_bytes",
          "listed_addresses",
          "widespread_bytes");

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;
  @Mixin private Listing listing;

  @Parameters(
      paramLabel = "SITE",
      description = "Up to 64 sites. Default: all, or 64 of a larger pact.")
  private List<String> sites = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    String choice =
        sites.isEmpty() ? "" : "?sites=" + URLEncoder.encode(String.join(",", sites), UTF_8);
    listing.print(
        spec,
        peer.client().get("/v1/budgets" + choice).path("sites"),
        COLUMNS,
        site -> COLUMNS.stream().map(column -> cell(site, column)).toList());
    return ExitCode.OK;
  }

  private static String cell(JsonNode site, String column) {
    if (site.has(column)) {
      return site.path(column).asText();
    }
    JsonNode budget = site.path("budgets").path(column);
    if (budget.isMissingNode()) {
      return site.has("budgets") ? "no limit" : "no reply";
    }
    return String.format(
        Locale.ROOT, "%,d of %,d", budget.path("left").asLong(), budget.path("per_hour").asLong());
  }
}
