package org.muster.protocol.query.root;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Decline;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.MissingSites;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.Round;

/**
 * Seals that share no site, and the manifest that they make.
 *
 * @param stalled the sites that have failed only for as long as their disks are stalled
 */
record Choice(List<Offer> offers, Manifest manifest, Set<String> stalled) {
  /** The seals of one aggregator, as it had reported them at one moment. */
  record Offer(GroupTracker group, AggregatorAttempt attempt, AggregateReport report) {}

  /**
   * Makes the manifest from one offer for each group. It names every member in the root's roster,
   * and every one that a covered site knew. A newcomer is ready only once a majority knows it, so a
   * manifest that covers a majority names every site that was ready.
   *
   * @param unsealed gives the reason for a missing member that no report names. It knows of no
   *     failure but a stalled disk
   */
  static Choice of(
      Roster roster, Audience audience, List<Offer> offered, Function<Member, Reason> unsealed) {
    Map<String, CoveredSite> covered = new HashMap<>();
    Map<String, Reason> missing = new HashMap<>();
    Map<String, Decline> declines = new HashMap<>();
    Set<String> stalled = new HashSet<>();
    List<Offer> chosen = new ArrayList<>();
    for (Offer offer : offered) {
      AggregateReport report = offer.report();
      List<CoveredSite> sites =
          report.getSealsList().stream().flatMap(seal -> seal.getCoveredList().stream()).toList();
      // Groups cannot overlap. But counting once is a promise, so it does not rest on that.
      if (sites.stream().noneMatch(site -> covered.containsKey(site.getSite()))) {
        chosen.add(offer);
        stalled.addAll(report.getStalledList());
        sites.forEach(site -> covered.put(site.getSite(), site));
        report.getMissingList().forEach(site -> missing.put(site.getSite(), reasonOf(site)));
        report.getMissingList().stream()
            .filter(MissingSite::hasDecline)
            .forEach(site -> declines.put(site.getSite(), site.getDecline()));
        report.getOtherMembersList().forEach(site -> missing.putIfAbsent(site, Reason.UNREACHABLE));
      }
    }
    for (Member member : audience.among(roster.members())) {
      if (!covered.containsKey(member.site()) && !missing.containsKey(member.site())) {
        Reason reason = unsealed.apply(member);
        missing.put(member.site(), reason);
        if (reason == Reason.FAILED) {
          stalled.add(member.site());
        }
      }
    }
    missing
        .keySet()
        .removeIf(
            site ->
                covered.containsKey(site)
                    || roster.hasDeparted(site)
                    || audience.excludes(site, roster));

    var manifest = Manifest.newBuilder();
    covered.values().stream()
        .sorted(Comparator.comparing(CoveredSite::getSite))
        .forEach(manifest::addCovered);
    missing.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            site ->
                manifest.addMissing(
                    MissingSites.of(site.getKey(), site.getValue(), declines.get(site.getKey()))));
    return new Choice(List.copyOf(chosen), manifest.build(), stalled);
  }

  /** The chosen seals, as a round names them. */
  List<Round.Source> sources() {
    List<Round.Source> sources = new ArrayList<>();
    for (Offer offer : offers) {
      var source = Round.Source.newBuilder().setAggregator(offer.attempt().holder.site());
      offer
          .report()
          .getSealsList()
          .forEach(seal -> sources.add(source.setSeal(seal.getId()).build()));
    }
    return sources;
  }

  /** Why this manifest does not meet the terms. Empty if it does. */
  Optional<String> objection(Terms terms) {
    return objection(terms, _ -> false);
  }

  /** Whether the terms would be unmet even if every site that may yet contribute did so. */
  boolean isHopeless(Terms terms) {
    return objection(terms, this::mayYetContribute).isPresent();
  }

  /** Like {@link #isHopeless}, but assumes that these sites will never contribute. */
  boolean isHopelessWithout(Set<String> sites, Terms terms) {
    return objection(terms, site -> mayYetContribute(site) && !sites.contains(site.getSite()))
        .isPresent();
  }

  /** Whether the terms need sites that have too little memory for the query. */
  boolean lacksMemory(Terms terms) {
    Set<String> lacking = new HashSet<>();
    offers.forEach(offer -> lacking.addAll(offer.report().getLackingMemoryList()));
    return objection(
                terms,
                site -> site.getReason() != Reason.FAILED || !lacking.contains(site.getSite()))
            .isPresent()
        && objection(terms, _ -> true).isEmpty();
  }

  QueryResult.Refused refusal(String message) {
    var refusal =
        Outcome.Refusal.newBuilder()
            .setMessage(message)
            .setReached(manifest.getCoveredCount())
            .addAllMissing(manifest.getMissingList());
    return new QueryResult.Refused(refusal.build());
  }

  Progress progress() {
    var progress =
        Progress.newBuilder().setMembers(members()).addAllMissing(manifest.getMissingList());
    manifest.getCoveredList().forEach(site -> progress.addReached(site.getSite()));
    return progress.build();
  }

  /** An aggregator of a later release may give a reason that this one has no name for. */
  private static Reason reasonOf(MissingSite site) {
    return site.getReason() == Reason.UNRECOGNIZED ? Reason.FAILED : site.getReason();
  }

  /** Whether waiting could help. A recovering site counts, because it may merely be starting. */
  private boolean mayYetContribute(MissingSite site) {
    return site.getReason() == Reason.UNREACHABLE
        || site.getReason() == Reason.LATE
        || site.getReason() == Reason.RECOVERING
        || stalled.contains(site.getSite());
  }

  int members() {
    return manifest.getCoveredCount() + manifest.getMissingCount();
  }

  private Optional<String> objection(Terms terms, Predicate<MissingSite> excused) {
    List<String> counted = new ArrayList<>();
    manifest.getCoveredList().forEach(site -> counted.add(site.getSite()));
    manifest.getMissingList().stream().filter(excused).forEach(site -> counted.add(site.getSite()));
    if ((double) counted.size() / members() < terms.getMinCoverage()) {
      return Optional.of(
          "Only %d of %d sites were reached, and min_coverage is %s."
              .formatted(manifest.getCoveredCount(), members(), terms.getMinCoverage()));
    }
    List<String> lacking = new ArrayList<>(terms.getRequireSitesList());
    if (!lacking.isEmpty()) {
      lacking.removeAll(new HashSet<>(counted));
    }
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of("Required sites were not reached: " + String.join(", ", lacking) + ".");
  }
}
