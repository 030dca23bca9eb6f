package org.muster.protocol.query.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Audience;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.core.roster.Roster;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.Seal;
import org.muster.testkit.SeededPact;

class ChoiceTest {
  private final Roster roster = SeededPact.of(4).roster();

  @Test
  void aSealThatSharesASiteWithAnotherIsLeftOut() {
    Choice choice = choose(covering(0, 1), covering(1, 2));
    assertThat(choice.offers()).hasSize(1);
    assertThat(choice.manifest().getCoveredList())
        .extracting(CoveredSite::getSite)
        .containsExactly("site-0000", "site-0001");
    assertThat(choice.manifest().getMissingList())
        .extracting(MissingSite::getSite)
        .containsExactly("site-0002", "site-0003");
  }

  @Test
  void aMemberKnownOnlyToACoveredSiteIsNamedAndCountsAgainstCoverage() {
    Choice choice =
        choose(covering(0, 1, 2, 3).addOtherMembers("newcomer").addOtherMembers("site-0001"));
    assertThat(choice.manifest().getMissingList())
        .extracting(MissingSite::getSite)
        .containsExactly("newcomer");
    assertThat(choice.objection(terms(0.8).build())).isEmpty();
    assertThat(choice.objection(terms(0.81).build())).isPresent();
  }

  @Test
  void aRequiredSiteIsWaitedForUnlessItHasSaidNo() {
    AggregateReport.Builder seal = covering(0, 1);
    seal.addMissingBuilder().setSite("site-0002").setReason(MissingSite.Reason.DECLINED);
    Choice choice = choose(seal);
    Terms unreachable = terms(0.5).addRequireSites("site-0003").build();
    assertThat(choice.objection(unreachable))
        .hasValueSatisfying(text -> assertThat(text).contains("site-0003"));
    assertThat(choice.isHopeless(unreachable)).isFalse();
    assertThat(choice.isHopeless(terms(0.5).addRequireSites("site-0002").build())).isTrue();
  }

  @SuppressWarnings("NullAway") // A choice reads only the reports.
  private Choice choose(AggregateReport.Builder... seals) {
    return Choice.of(
        roster,
        Audience.ALL,
        List.of(seals).stream().map(seal -> new Choice.Offer(null, null, seal.build())).toList(),
        _ -> MissingSite.Reason.UNREACHABLE);
  }

  private static AggregateReport.Builder covering(int... sites) {
    AggregateReport.Builder report = AggregateReport.newBuilder();
    Seal.Builder seal = report.addSealsBuilder();
    for (int site : sites) {
      seal.addCoveredBuilder().setSite(SeededPact.siteName(site));
    }
    return report;
  }

  private static Terms.Builder terms(double coverage) {
    return Terms.newBuilder().setMinCoverage(coverage);
  }
}
