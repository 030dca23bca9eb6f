package org.muster.cli.asking;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.client.Addressees;
import org.muster.client.Question;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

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

  // Gives a past instant's rows again, however the logs have grown. It is off because --as-of alone
  // only sets now(), and a question may look beyond that. Turn it on to follow up an earlier
  // answer.
  // See journal/repeating-an-instant.md.
  @Option(names = "--until-as-of", description = "Read no record that is dated after --as-of.")
  private boolean untilAsOf;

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

  // Every new answer is checked whole, so this gains only where a question reads an answer of
  // release 0.4.0. It is off so that those can still be read. See journal/checking-every-step.md.
  @Option(
      names = "--check-all",
      description = "Refuse to read an earlier answer with unchecked steps.")
  private boolean allChecked;

  // Gives real addresses with no budget, also while the site is cut off. It is off because the rows
  // are then of one site alone, and it needs a right of its own. Turn it on to investigate your own
  // hosts. See journal/scopes.md.
  @Option(
      names = "--local",
      description =
          "Ask this site's own logs alone: unmasked, with no budget and no limit on rows.")
  private boolean local;

  @Option(
      names = "--sites",
      paramLabel = "<site>",
      split = ",",
      description = "Ask only these sites.")
  private @Nullable List<String> sites;

  @Option(
      names = "--kinds",
      paramLabel = "<kind>",
      split = ",",
      description = "Ask only sites of these kinds.")
  private @Nullable List<String> kinds;

  @Option(
      names = "--regions",
      paramLabel = "<region>",
      split = ",",
      description = "Ask only sites in these regions.")
  private @Nullable List<String> regions;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  Question question(String sql) {
    return new Question(
            sql,
            minCoverage,
            deadline,
            Optional.ofNullable(asOf),
            requiredSites,
            Optional.ofNullable(maxLag))
        .withUntilAsOf(untilAsOf)
        .withAllChecked(allChecked)
        .addressedTo(addressees());
  }

  private Addressees addressees() {
    if (sites == null && kinds == null && regions == null) {
      return local ? new Addressees.Local() : new Addressees.All();
    }
    if (local) {
      throw new ParameterException(spec.commandLine(), "--local asks no other sites.");
    }
    return new Addressees.Sites(words(sites), words(kinds), words(regions));
  }

  /**
   * An option without a word, as from an empty variable, must not send the question to everyone.
   */
  private List<String> words(@Nullable List<String> given) {
    if (given == null) {
      return List.of();
    }
    if (given.stream().allMatch(String::isBlank)) {
      throw new ParameterException(
          spec.commandLine(), "A list of sites, kinds or regions is empty.");
    }
    return given.stream().map(String::strip).toList();
  }
}
