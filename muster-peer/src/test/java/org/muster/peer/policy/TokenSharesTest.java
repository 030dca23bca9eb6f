package org.muster.peer.policy;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Charge;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** A token with a quarter of the budgets, at a site that has no limits itself. */
class TokenSharesTest {
  private static final String CALLERS =
      "SELECT src_ip, count(*) FROM flows WHERE dst_ip = '203.0.113.9' GROUP BY 1";
  private static final String TOP_TEN = CALLERS + " ORDER BY 2 DESC LIMIT 10";

  private final World world = new World(1);
  private final Host host = world.addHost("here");
  private final Meters meters = new Meters(() -> Policy.UNLIMITED);
  private TokenShares shares = open();

  @Test
  void aShareComesBackAfterAnHourThoughThePeerRestarts() {
    new Asked(CALLERS).end(0.125f);
    world.runFor(MINUTES.toMillis(10));
    new Asked(CALLERS).end(0.125f);
    world.runFor(MINUTES.toMillis(10));
    assertThat(new Asked(CALLERS).replies)
        .containsExactly(
            "The token grafana has used its share, which is 25% of this site's hourly budgets. Its last question cost the most at there. Ask again in 41 min.");

    host.crash();
    host.restart();
    shares = open();
    world.runFor(MINUTES.toMillis(39));
    assertThat(new Asked(CALLERS).replies)
        .singleElement()
        .asString()
        .contains("has used its share");
    world.runFor(MINUTES.toMillis(3));
    assertThat(new Asked(CALLERS).hasStarted).isTrue();
  }

  @Test
  void aFirstBurstWaitsForWhatItsQuestionsTurnOutToCost() {
    List<Asked> burst = Stream.generate(() -> new Asked(CALLERS)).limit(10).toList();
    assertThat(burst).filteredOn(asked -> asked.hasStarted).hasSize(1);

    burst.get(0).end(0.01f);
    burst.get(1).end(0.2f);
    burst.get(2).end(0.2f);

    assertThat(burst).filteredOn(asked -> asked.hasStarted).hasSize(3);
    assertThat(burst).flatExtracting(asked -> asked.replies).hasSize(7);
  }

  @Test
  void panelsWithSmallLimitsRunTogether() {
    assertThat(Stream.generate(() -> new Asked(TOP_TEN)).limit(10))
        .allMatch(asked -> asked.hasStarted);
  }

  @Test
  void aQuestionDoesNotWaitBeyondItsPatience() {
    new Asked(CALLERS);
    Asked second = new Asked(CALLERS);
    world.runFor(10_000);

    assertThat(second.replies).singleElement().asString().contains("under way");
  }

  @Test
  void reportsOfOneQueryCountOnceAndImpossibleOnesNotAtAll() {
    Asked asked = new Asked(CALLERS);
    Stream.of(0.1f, 0.2f, 0.1f, Float.NaN, -5f).forEach(share -> asked.sites.accept(charge(share)));
    asked.end(0.2f);

    Asked next = new Asked(CALLERS);
    assertThat(next.hasStarted).isTrue();
    next.end(0.06f);
    assertThat(new Asked(CALLERS).hasStarted).isFalse();
  }

  @Test
  void aTickIsPacedByTheReportsAsFarAsItsPlanOrThisSiteBearsThemOut() {
    assertThat(tick(CALLERS, 0.04f, 0)).isCloseTo(0.04, within(1e-6));
    assertThat(tick(TOP_TEN, 1, 0)).isBetween(0.0004, 0.002);
    assertThat(tick(TOP_TEN, 1, 0.05)).isEqualTo(0.05);
  }

  private double tick(String sql, float reported, double here) {
    Meters.Tick tick = new Meters.Tick("here", "grafana watch", 0);
    meters.start(tick);
    meters.of(tick).orElseThrow().of(query(sql)).accept(charge(reported));
    meters.chargedHere(query(sql), here);
    meters.chargedHere(query(sql).toBuilder().setAskingSite("another").build(), 1);
    meters.chargedHere(query(sql).toBuilder().setAnalyst("bob").build(), 1);
    return meters.stop(tick);
  }

  private TokenShares open() {
    return new TokenShares("here", host.loop(), meters, host.disk(), _ -> Optional.of(25));
  }

  private static Charge charge(float share) {
    return Charge.newBuilder().setSite("there").setShare(share).build();
  }

  private static Query query(String sql) {
    return Query.newBuilder()
        .setAskingSite("here")
        .setAnalyst("grafana watch")
        .setPlan(SampleQuestions.plan(sql))
        .build();
  }

  private final class Asked {
    final List<String> replies = new ArrayList<>();
    final Cancellable question;
    Consumer<Charge> sites = _ -> {};
    boolean hasStarted;

    Asked(String sql) {
      question =
          shares.admit(
              "grafana",
              0,
              10_000,
              meter -> {
                hasStarted = true;
                sites = meter.orElseThrow().of(query(sql));
              },
              replies::add);
      world.runFor(1);
    }

    void end(float share) {
      assertThat(hasStarted).isTrue();
      sites.accept(charge(share));
      question.cancel();
      world.runFor(1);
    }
  }
}
