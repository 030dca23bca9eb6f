package org.muster.protocol.answers;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.query.Cautions;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Decline;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.query.Snapshots;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.core.schema.Timestamps;

/** What a reader should know about an answer, besides its manifest. */
final class AnswerWarnings {

  private static final int NAMES_SHOWN = 5;
  private static final ImmutableSet<Decline.Rule> RULES_OF_SIZE =
      ImmutableSet.of(
          Decline.Rule.DISCLOSED_ROWS,
          Decline.Rule.LISTED_ADDRESSES,
          Decline.Rule.DISCLOSED_BYTES,
          Decline.Rule.STATISTICS_BYTES,
          Decline.Rule.WIDESPREAD_BYTES,
          Decline.Rule.TRANSIT_BYTES);

  private AnswerWarnings() {}

  static List<Warning> of(Query query, Manifest manifest) {
    Cautions cautions = query.getCautions();
    return Stream.of(
            cautions.getWarningsList(),
            ofDeclines(manifest),
            ofNamedSites(cautions, manifest),
            ofWindow(cautions, manifest),
            ofGaps(manifest),
            ofMasking(cautions, manifest))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Warning> ofGaps(Manifest manifest) {
    long lacking =
        manifest.getCoveredList().stream().filter(site -> site.getGapsCount() > 0).count();
    if (lacking == 0) {
      return List.of();
    }
    List<CoveredSite.Gap> gaps =
        manifest.getCoveredList().stream().flatMap(site -> site.getGapsList().stream()).toList();
    Map<String, Long> records = new TreeMap<>();
    gaps.forEach(gap -> records.merge(gap.getCause(), gap.getRecords(), LongMath::saturatedAdd));
    List<String> causes = new ArrayList<>();
    records.forEach((cause, count) -> causes.add(describe(cause, count, manifest)));
    String who =
        lacking == 1 ? "1 covered site lacks or doubts" : lacking + " covered sites lack or doubt";
    return List.of(
        Warnings.of(
            "gaps",
            "%s some records of the time that this question reads (%s). The manifest lists the gaps."
                .formatted(who, String.join("; ", Iterables.limit(causes, Snapshots.MOST_GAPS)))));
  }

  private static String describe(String cause, long records, Manifest manifest) {
    long sites =
        manifest.getCoveredList().stream()
            .filter(
                site -> site.getGapsList().stream().anyMatch(gap -> gap.getCause().equals(cause)))
            .count();
    return String.format(
        Locale.ROOT,
        "%s: %s at %,d %s",
        cause,
        records == 0 ? "an unknown number" : String.format(Locale.ROOT, "%,d counted", records),
        sites,
        sites == 1 ? "site" : "sites");
  }

  private static List<Warning> ofDeclines(Manifest manifest) {
    return ofMissing(
        manifest,
        site -> RULES_OF_SIZE.contains(site.getDecline().getRule()),
        "withheld",
        "The rows lack those of %s, where this question needs more than the policy releases. Sites with many matches decline first, so they may be the ones that matter.");
  }

  private static List<Warning> ofNamedSites(Cautions cautions, Manifest manifest) {
    Set<String> named = new HashSet<>(cautions.getNamedSitesList());
    return ofMissing(
        manifest,
        site -> named.contains(site.getSite()),
        "named_site_missing",
        "The question names %s, which the answer does not cover.");
  }

  private static List<Warning> ofMissing(
      Manifest manifest, Predicate<MissingSite> test, String code, String sentence) {
    List<String> sites =
        manifest.getMissingList().stream().filter(test).map(MissingSite::getSite).toList();
    String who = Warnings.naming(sites, NAMES_SHOWN);
    return sites.isEmpty() ? List.of() : List.of(Warnings.of(code, sentence.formatted(who)));
  }

  private static List<Warning> ofWindow(Cautions cautions, Manifest manifest) {
    int whole = 0;
    int none = 0;
    for (CoveredSite site : manifest.getCoveredList()) {
      if (!site.hasOldestRecordMillis()
          || site.getSilence() == CoveredSite.Silence.ALL_HOURS
          || site.getOldestRecordMillis() > cautions.getUntilMillis()
          || site.getNewestRecordMillis() < cautions.getFromMillis()) {
        none++;
      } else if (site.getSilence() == CoveredSite.Silence.NONE_KNOWN
          && site.getOldestRecordMillis() <= cautions.getFromMillis()
          // A record that is stored late can be older than others that retention has dropped.
          && !(site.hasRetainedFromMillis()
              && site.getRetainedFromMillis() > cautions.getFromMillis())
          && Snapshots.newestTimelyRecord(site)
              .filter(newest -> newest + Snapshots.USUAL_LAG_MILLIS >= cautions.getUntilMillis())
              .isPresent()) {
        whole++;
      }
    }
    int covered = manifest.getCoveredCount();
    return !cautions.hasFromMillis() || whole == covered
        ? List.of()
        : List.of(
            Warnings.of(
                "partial_window",
                "The logs of "
                    + whole
                    + " of "
                    + covered
                    + " covered sites span the whole time that this question reads, those of "
                    + (covered - whole - none)
                    + " a part, and those of "
                    + none
                    + " none of it. A log does not span an hour in which it has no record. The manifest gives each site's oldest and newest record."
                    + (cautions.getFromMillis() <= Timestamps.MIN_MILLIS
                        ? " A condition on time is no plain bound on ts, so all times count."
                        : "")));
  }

  /** Nobody but a site knows whether an address is its own, so any comparison may be affected. */
  private static List<Warning> ofMasking(Cautions cautions, Manifest manifest) {
    long masking = manifest.getCoveredList().stream().filter(CoveredSite::getMasked).count();
    if (masking == 0 || cautions.getMasking() == Cautions.Masking.HARMLESS) {
      return List.of();
    }
    String who = masking == 1 ? "1 covered site shows its" : masking + " covered sites show their";
    String effect =
        switch (cautions.getMasking()) {
          case PRIVATE ->
              "So a test for a private address or network does not find them. Test direction instead, or ask a local question.";
          case GROUPED ->
              "A pseudonym is grouped, counted and sorted apart from the host's real address in another site's records, and from its real network. Functions, such as family(), see only the pseudonym.";
          case COMPARED, HARMLESS, UNRECOGNIZED ->
              "A pseudonym does not match the host's real address in a filter, a network, or another site's records.";
        };
    return List.of(
        Warnings.of(
            "masked", who + " own hosts as pseudonyms in " + Pseudonyms.RANGE + ". " + effect));
  }
}
