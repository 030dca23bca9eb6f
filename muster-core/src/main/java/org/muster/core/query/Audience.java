package org.muster.core.query;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;

/** The members that a question addresses. No other is asked, is given a role, or can read it. */
public record Audience(
    ImmutableSet<String> names, ImmutableSet<String> kinds, ImmutableSet<String> regions) {
  public static final Audience ALL =
      new Audience(ImmutableSet.of(), ImmutableSet.of(), ImmutableSet.of());

  public static Audience of(Query query) {
    return of(query.getTerms());
  }

  public static Audience of(Terms terms) {
    Sites sites = terms.getSites();
    return terms.hasSites()
        ? of(sites.getNamesList(), sites.getKindsList(), sites.getRegionsList())
        : ALL;
  }

  public static Audience of(
      Collection<String> names, Collection<String> kinds, Collection<String> regions) {
    return new Audience(
        ImmutableSet.copyOf(names), ImmutableSet.copyOf(kinds), ImmutableSet.copyOf(regions));
  }

  public boolean isAll() {
    return names.isEmpty() && kinds.isEmpty() && regions.isEmpty();
  }

  /**
   * Whether it picks by kind or region alone, and so may address members that a peer has yet to
   * hear of.
   */
  public boolean isOpenEnded() {
    return names.isEmpty() && !isAll();
  }

  /** The same terms, for these members. */
  public Terms address(Terms terms) {
    return isAll()
        ? terms
        : terms.toBuilder()
            .setSites(
                Sites.newBuilder().addAllNames(names).addAllKinds(kinds).addAllRegions(regions))
            .build();
  }

  /** The lists that are not empty, by their names in JSON. */
  public Map<String, ImmutableSet<String>> lists() {
    return Maps.filterValues(
        ImmutableMap.of("names", names, "kinds", kinds, "regions", regions),
        list -> !list.isEmpty());
  }

  public boolean includes(Member member) {
    return includes(member.site(), member.kind(), member.region());
  }

  public boolean includes(String site, String kind, String region) {
    return allows(names, site) && allows(kinds, kind) && allows(regions, region);
  }

  /** Whether the roster shows that the site is addressed. */
  public boolean includes(String site, Roster roster) {
    return isAll() || roster.find(site).filter(this::includes).isPresent();
  }

  /**
   * Whether it is certain that the site is not addressed. One that has left has no kind or region.
   */
  public boolean excludes(String site, Roster roster) {
    return !isAll() && !roster.find(site).map(this::includes).orElse(allows(names, site));
  }

  public List<Member> among(List<Member> members) {
    return isAll() ? members : members.stream().filter(this::includes).toList();
  }

  /**
   * Why a question with these terms cannot be asked. A misspelt word must not quietly leave sites
   * out.
   */
  public static Optional<String> objection(Terms terms, Roster roster) {
    Audience audience = of(terms);
    if (audience.isAll()) {
      return Optional.empty();
    }
    return unknown("name", audience.names, Member::site, roster)
        .or(() -> unknown("kind", audience.kinds, Member::kind, roster))
        .or(() -> unknown("region", audience.regions, Member::region, roster))
        .or(
            () ->
                Optional.of("No member matches all the lists of sites at once.")
                    .filter(_ -> audience.among(roster.members()).isEmpty()))
        .or(
            () ->
                terms.getRequireSitesList().stream()
                    .filter(site -> !audience.includes(site, roster))
                    .findFirst()
                    .map(
                        site -> site + " is required, but is not among the sites that are asked."));
  }

  /** As in "kinds hospital, isp; regions eu". */
  @Override
  public String toString() {
    return Joiner.on("; ")
        .withKeyValueSeparator(' ')
        .join(
            Maps.transformValues(
                lists(), list -> Ascii.truncate(String.join(", ", list), 120, "...")));
  }

  private static Optional<String> unknown(
      String what, Set<String> given, Function<Member, String> property, Roster roster) {
    Set<String> known = roster.members().stream().map(property).collect(Collectors.toSet());
    return Sets.difference(given, known).stream()
        .findFirst()
        .map(
            word ->
                "No member has the %s '%s'. `muster members` lists them.".formatted(what, word));
  }

  private static boolean allows(Set<String> list, String value) {
    return list.isEmpty() || list.contains(value);
  }
}
