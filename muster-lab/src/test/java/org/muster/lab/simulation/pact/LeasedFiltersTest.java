package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.query.Outcome;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.ModelFilterWork;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.testkit.world.World;

/**
 * The life of leased filters in a pact of ten sites, which is asked a flagship every two seconds.
 */
class LeasedFiltersTest {
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.8).setDeadlineMillis(20_000).build();
  private static final int TURN_SECONDS = 20;

  private final World world = new World(1);
  private final Pact pact = new Pact(world, new PactSize(10, 0.01, 1));
  private final SimulatedClients clients = new SimulatedClients(world);
  private final List<Reply> replies = new ArrayList<>();
  private final Site asker = pact.sites().getFirst();
  private final Site other = pact.sites().get(1);
  private final Site third = pact.sites().get(2);

  @BeforeEach
  void start() {
    world.runFor(40_000);
    clients.useLeasedFilters();
  }

  @Test
  void filtersAreBuiltOnlyWhileQuestionsAreFrequent() {
    for (int question = 0; question < 20; question++) {
      clients.ask(asker, Shape.FLAGSHIP, TERMS, replies::add);
      world.runFor(5_000);
    }
    assertThat(asker.offeredLeases()).isEmpty();

    askFor(3 * TURN_SECONDS);
    FilterRole.Use leases = asker.offeredLeases().orElseThrow();
    assertThat(leases.getLeasesList()).hasSize(2).doesNotHaveDuplicates();
    assertThat(pact.sites()).allMatch(site -> site.holdsAll(leases));

    world.runFor(120_000);
    assertThat(asker.offeredLeases()).isEmpty();
    assertThat(pact.sites()).noneMatch(site -> site.holdsAll(leases));
    assertThat(replies).hasSize(clients.asked()).allMatch(Reply.Answered.class::isInstance);
  }

  @Test
  void aSiteThatHasRestartedWithholdsNothingUntilTwoMoreBuilds() {
    askFor(3 * TURN_SECONDS);
    other.stop(false);
    other.start();
    askFor(TURN_SECONDS / 2);
    assertThat(other.holdsAll(asker.offeredLeases().orElseThrow())).isFalse();

    askFor(3 * TURN_SECONDS);
    assertThat(other.holdsAll(asker.offeredLeases().orElseThrow())).isTrue();
  }

  @Test
  void onlyTheMemberWhoseTurnItIsCanPublish() {
    long turn = asker.host().loop().wallClock() / (TURN_SECONDS * 1000L);
    send(other, role -> role.getPublicationBuilder().setTurn(turn));
    send(third, role -> role.getPublicationBuilder().setTurn(turn + 1));
    world.runFor(5_000);
    assertThat(asker.offeredLeases()).isEmpty();

    for (Site member : pact.sites()) {
      send(member, role -> role.getPublicationBuilder().setTurn(turn));
      send(member, role -> role.getPublicationBuilder().setTurn(turn + 1));
    }
    world.runFor(5_000);
    assertThat(asker.offeredLeases()).isPresent();
  }

  @Test
  void whatOneQuestionDiscoversIsUsedByAllButOneMemberCannotFillThePlans() {
    askFor(3 * TURN_SECONDS);
    world.runFor(5_000);
    FilterRole.Use leases = asker.offeredLeases().orElseThrow();
    for (int bucket : List.of(7, 8)) {
      send(other, role -> role.setUse(withDiscovery(leases, bucket)));
    }
    send(third, role -> role.setUse(withDiscovery(leases, 9)));

    assertThat(asker.offeredLeases().orElseThrow().getAmendmentsList()).containsExactly(7, 9);
  }

  @Test
  void itTakesTwoMembersToSuspendALease() {
    askFor(3 * TURN_SECONDS);
    world.runFor(5_000);
    ByteString newest = asker.offeredLeases().orElseThrow().getLeases(0);

    send(other, role -> role.getRequestBuilder().setFailedLease(newest));
    send(other, role -> role.getRequestBuilder().setFailedLease(newest));
    assertThat(asker.offeredLeases()).isPresent();
    send(third, role -> role.getRequestBuilder().setFailedLease(newest));
    assertThat(asker.offeredLeases()).isEmpty();

    askFor(TURN_SECONDS + 5);
    assertThat(asker.offeredLeases()).isPresent();
  }

  private static FilterRole.Use withDiscovery(FilterRole.Use leases, int bucket) {
    return ModelFilterWork.planWith(Shape.FLAGSHIP, Optional.of(leases))
        .getFilter()
        .getUse()
        .toBuilder()
        .addDiscoveries(bucket)
        .build();
  }

  private void askFor(int seconds) {
    for (int second = 0; second < seconds; second += 2) {
      clients.ask(asker, Shape.FLAGSHIP, TERMS, replies::add);
      world.runFor(2_000);
    }
  }

  /** Has a member put a query with a role of its own making, and waits until all have had it. */
  private void send(Site member, Consumer<FilterRole.Builder> making) {
    Plan.Builder plan = Shape.LOOKUP.plan().toBuilder();
    making.accept(plan.getFilterBuilder().setKind(ModelFilterWork.KIND));
    long now = member.host().loop().wallClock();
    var question = new PlannedQuestion(Shape.LOOKUP.sql(0), plan.build(), now, TERMS, "", true);
    Outcome outcome = world.await(30_000, done -> member.stack().ask(question, 20_000, done));
    assertThat(outcome.hasAnswer()).isTrue();
  }
}
