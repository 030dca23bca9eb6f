package org.muster.client.display;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.muster.client.Answer;
import org.muster.client.Answer.Manifest;
import org.muster.client.Answer.Missing;

/** Says which sites an answer is about. */
public final class CoverageText {
  private static final int NAMES_SHOWN = 8;

  private CoverageText() {}

  /** The line that goes with every answer, and under it who is missing and any warnings. */
  public static String summary(Answer answer) {
    Manifest manifest = answer.manifest();
    String headline =
        answer.local()
            ? ofLocal(answer)
            : String.format(
                Locale.ROOT,
                "covers %s; %,d missing; answer %s",
                share(answer),
                manifest.missing().size(),
                answer.id());
    return headline
        + "\n"
        + missing(manifest.missing())
        + DeclineText.summary(manifest.missing()).stream()
            .map(line -> "  " + TextTable.harmless(line) + "\n")
            .collect(joining())
        + answer.warnings().stream()
            .map(warning -> TextTable.harmless("warning: " + warning.message()) + "\n")
            .collect(joining());
  }

  public static String ofLocal(Answer answer) {
    Answer.Covered own = answer.manifest().covered().getFirst();
    return "local: the logs of %s up to batch %d, unmasked; no other site was asked"
        .formatted(own.site(), own.sequence());
  }

  /** What an answer covers, of the sites that were asked. */
  public static String share(Answer answer) {
    String share = share(answer.manifest().covered().size(), answer.manifest().members());
    return answer.sites() == null
        ? share
        : share + TextTable.harmless(" that were asked (" + answer.sites() + ")");
  }

  /** Formats a percentage. It rounds down, so that only full coverage reads as 100%. */
  public static String share(int sites, int members) {
    long thousandths = members == 0 ? 0 : 1000L * sites / members;
    return String.format(
        Locale.ROOT, "%,d of %,d sites (%.1f%%)", sites, members, thousandths / 10.0);
  }

  static String missing(List<Missing> missing) {
    Map<String, List<String>> byReason =
        missing.stream()
            .collect(groupingBy(Missing::reason, TreeMap::new, mapping(Missing::site, toList())));
    StringBuilder text = new StringBuilder();
    byReason.forEach(
        (reason, sites) -> {
          String names = sites.stream().limit(NAMES_SHOWN).collect(joining(", "));
          int more = sites.size() - NAMES_SHOWN;
          text.append(TextTable.harmless("  " + reason + ": " + names))
              .append(more > 0 ? " and " + more + " more\n" : "\n");
        });
    return text.toString();
  }

  private static String stateOf(Answer.Covered site) {
    return (site.masked() ? "covered, masked" : "covered")
        + (site.heldRecords() == 0 ? "" : ", " + site.heldRecords() + " held")
        + site.gaps().stream()
            .map(Answer.Gap::cause)
            .distinct()
            .map(cause -> ", gap: " + cause)
            .collect(joining());
  }

  /** Lists every member, with the missing ones first. */
  public static String manifest(Manifest manifest) {
    List<List<String>> rows = new ArrayList<>();
    for (Missing site : manifest.missing()) {
      rows.add(
          List.of(
              site.site(), "MISSING: " + site.reason() + DeclineText.brief(site), "", "", "", ""));
    }
    for (Answer.Covered site : manifest.covered()) {
      rows.add(
          List.of(
              site.site(),
              stateOf(site),
              Long.toString(site.sequence()),
              Objects.requireNonNullElse(site.oldestRecord(), ""),
              Objects.requireNonNullElse(site.newestRecord(), ""),
              site.snapshot()));
    }
    return TextTable.of(
        List.of("site", "state", "sequence", "oldest record", "newest record", "snapshot"),
        rows,
        column -> column == 2);
  }
}
