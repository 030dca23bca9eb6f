package org.muster.protocol.filter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;
import org.muster.testkit.world.World;

/** The conditions on which a site may withhold rows, each of which an answer's exactness needs. */
class FilterSeriesTest {
  private static final Plan USUAL = Plan.newBuilder().addExplanations("usual").build();
  private static final long BUILD = 77;

  private final World world = new World(1);
  private final List<ByteString> held = new ArrayList<>();
  private final FilterSeries series = new FilterSeries(world.addHost("here").loop(), new Work());

  @Test
  void aSiteHoldsALeaseIfTheBuildHasCountedItsReport() {
    report(1, USUAL, snapshot("here", "a"));
    series.published("builder", publication(1, BUILD, snapshot("here", "a")));

    assertThat(held).hasSize(1);
  }

  @Test
  void itHoldsNoneIfTheBuildCountedAnotherSnapshotAnotherSiteOrAnotherQuery() {
    List<FilterRole> publications =
        List.of(
            publication(0, BUILD, snapshot("here", "earlier")),
            publication(1, BUILD, snapshot("elsewhere", "a")),
            publication(2, BUILD + 1, snapshot("here", "a")));
    for (FilterRole publication : publications) {
      report(publication.getPublication().getTurn(), USUAL, snapshot("here", "a"));
      series.published("builder", publication);
    }

    assertThat(held).isEmpty();
  }

  @Test
  void itHoldsNoneIfTheBuilderWroteAPlanOfItsOwn() {
    report(1, Plan.getDefaultInstance(), snapshot("here", "a"));
    series.published("builder", publication(1, BUILD, snapshot("here", "a")));

    assertThat(held).isEmpty();
  }

  @Test
  void noQuestionRestsOnOneBuilderAlone() {
    series.published("liar", publication(1, BUILD, snapshot("here", "a")));
    series.published("liar", publication(2, BUILD, snapshot("here", "a")));
    world.runFor(5_000);
    assertThat(series.offer()).isEmpty();

    series.published("honest", publication(0, BUILD, snapshot("here", "a")));
    world.runFor(5_000);
    assertThat(series.offer().orElseThrow().getLeasesList())
        .extracting(id -> series.lease(id).orElseThrow().builder)
        .containsExactly("liar", "honest");
  }

  @Test
  void aBuilderThatTellsTwoSitesDifferentFiltersMakesTwoLeases() {
    FilterRole one = publication(1, BUILD, snapshot("here", "a"));
    FilterRole.Builder another = one.toBuilder();
    another.getPublicationBuilder().setBitmap(ByteString.copyFromUtf8("another"));
    for (FilterRole told : List.of(one, another.build())) {
      report(1, USUAL, snapshot("here", "a"));
      series.published("liar", told);
      // The site forgets that turn, and so can play a second site.
      world.runFor(200_000);
    }

    assertThat(held).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aFilterIsPausedWhenAThirdOfItsQuestionsAreAskedAgainButNotOnOneMembersWord() {
    publishTwice(0);
    IntStream.range(0, 30).forEach(member -> series.retries.note("site-" + member, false));
    IntStream.range(0, 100).forEach(_ -> series.retries.note("site-0", true));
    IntStream.range(0, 10).forEach(member -> series.retries.note("site-" + member, true));
    assertThat(series.offer()).isPresent();

    series.retries.note("site-10", true);
    assertThat(series.offer()).isEmpty();
    assertThat(IntStream.range(0, 20)).noneMatch(_ -> series.callsForBuild(2));

    world.runFor(85_000);
    assertThat(IntStream.range(0, 20)).anyMatch(_ -> series.callsForBuild(6));
    publishTwice(6);
    assertThat(series.offer()).isEmpty();
    world.runFor(35_000);
    assertThat(series.offer()).isPresent();
  }

  private void publishTwice(long turn) {
    series.published("one", publication(turn, BUILD, snapshot("here", "a")));
    series.published("another", publication(turn + 1, BUILD, snapshot("here", "a")));
    world.runFor(5_000);
  }

  private void report(long turn, Plan plan, CoveredSite snapshot) {
    Query.Builder build = Query.newBuilder().setKey(BUILD).setPlan(plan);
    build.getPlanBuilder().getFilterBuilder().getBuildBuilder().setTurn(turn);
    series.reported(build.build(), Contribution.Rows.newBuilder().setSnapshot(snapshot).build());
    world.runFor(1_000);
  }

  private static FilterRole publication(long turn, long build, CoveredSite counted) {
    FilterRole.Builder role = FilterRole.newBuilder();
    role.getPublicationBuilder()
        .setTurn(turn)
        .setBuild(build)
        .addCounted(Builds.fingerprintOf(counted));
    return role.build();
  }

  private static CoveredSite snapshot(String site, String id) {
    return CoveredSite.newBuilder().setSite(site).setSnapshot(ByteString.copyFromUtf8(id)).build();
  }

  /** Notes every lease that has ever been held. */
  private final class Work implements FilterWork {
    @Override
    public boolean knows(FilterKind kind) {
      return true;
    }

    @Override
    public Statement build(FilterKind kind, long asOfMillis) {
      return new Statement("", USUAL);
    }

    @Override
    public Optional<ByteString> bitmapOf(ByteString rows) {
      return Optional.of(rows);
    }

    @Override
    public Statement carrier() {
      return new Statement("", USUAL);
    }

    @Override
    public void hold(ByteString lease, Plan build, Bundle reported, ByteString bitmap) {
      held.add(lease);
    }

    @Override
    public void drop(ByteString lease) {}
  }
}
