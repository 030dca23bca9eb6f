package org.muster.cli.asking;

import org.muster.client.Addressees;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.client.Question;
import picocli.CommandLine.Option;

/** The terms on which questions are asked. */
final class TermsOptions {
  @Option(
      names = "--min-coverage",
      paramLabel = "<share>",
      defaultValue = "0.9",
      description = "Refuse rather than cover fewer of the sites. Default: ${DEFAULT-VALUE}.")
  private double minCoverage;

  @Option(
      names = "--deadline",
      paramLabel = "<time>",
      defaultValue = "20s",
      description = "How long to wait at most. Default: ${DEFAULT-VALUE}.")
  private Duration deadline;

  @Option(
      names = "--as-of",
      paramLabel = "<instant>",
      description = "What now() means, such as 2027-01-04T13:00:00Z.")
  private @Nullable Instant asOf;

  @Option(
      names = "--require-sites",
      paramLabel = "<site>",
      split = ",",
      description = "Refuse unless these are covered.")
  private List<String> requiredSites = new ArrayList<>();

  @Option(
      names = "--max-lag",
      paramLabel = "<time>",
      description = "Leave out, as stale, a site whose newest record is older.")
  private @Nullable Duration maxLag;

  @Option(names = "--local", description = "Ask this site's own logs alone: unmasked, with no budget and no limit on rows.")
private boolean local;

Question question(String sql) {
    return new Question(
        sql,
        minCoverage,
        deadline,
        Optional.ofNullable(asOf),
        requiredSites,
        Optional.ofNullable(maxLag)).addressedTo(local ? new Addressees.Local() : new Addressees.All());
  }
}
