package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int32Value;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Roster;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Flakiness;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** The callee reports back each number that the caller sends it. */
class SessionTest implements Session.Listener<Int32Value> {
  private static final Procedure<Int32Value, Int32Value> COUNT =
      new Procedure<>("count", Int32Value.parser(), Int32Value.parser(), RenewalPolicy.CLOSE);

  private final World world = new World(3);
  private final Roster roster = SeededPact.of(2).roster();
  private final Host caller = world.addHost(SeededPact.siteName(0));
  private final Host callee = world.addHost(SeededPact.siteName(1));
  private final Overlay callers = start(caller);
  private final List<Integer> updates = new ArrayList<>();
  private final List<Integer> reports = new ArrayList<>();
  private final List<String> events = new ArrayList<>();

  @BeforeEach
  void link() {
    start(callee);
    world.runFor(3_000);
  }

  @Test
  void theNewestValueArrivesInBothDirectionsThoughFramesAreLostDoubledAndReordered() {
    Session<Int32Value> session = open();
    world.network().setFlakiness(new Flakiness(0.3, 0.2, 0.3, 0));
    for (int number = 1; number <= 50; number++) {
      session.update(Int32Value.of(number));
      world.runFor(20);
    }
    world.runFor(10_000);

    assertThat(updates).isSorted().doesNotHaveDuplicates().endsWith(50).hasSizeLessThan(50);
    assertThat(reports).isSorted().doesNotHaveDuplicates().endsWith(50);
    assertThat(events).containsExactly("opened");
  }

  @Test
  void aCalleeThatHasRestartedIsNotGivenTheSessionAgain() {
    Session<Int32Value> session = open();
    callee.crash();
    callee.restart();
    start(callee);
    session.update(Int32Value.of(1));
    world.runFor(10_000);

    assertThat(events).containsExactly("opened", "forgotten");
  }

  @Test
  void theCalleeLetsGoWhenRenewalsStop() {
    var _ = open();
    world.runFor(60_000);
    assertThat(events).containsExactly("opened");

    caller.losePower();
    world.runFor(60_000);
    assertThat(events).containsExactly("opened", "abandoned");
  }

  @Override
  public void reported(Int32Value report) {
    reports.add(report.getValue());
  }

  @Override
  public void replied(Int32Value reply) {
    events.add("replied");
  }

  @Override
  public void forgotten() {
    events.add("forgotten");
  }

  private Session<Int32Value> open() {
    Session<Int32Value> session =
        callers.calls().open(callee.site(), COUNT, Int32Value.of(0), 0, this);
    world.runFor(1_000);
    return session;
  }

  private Overlay start(Host host) {
    Overlay overlay =
        new Overlay(
            host.site(),
            host.loop(),
            host.transport(),
            () -> roster,
            ModelNotary.of(roster, host.site()));
    overlay
        .calls()
        .serve(
            COUNT,
            (_, responder) -> {
              events.add("opened");
              responder.onAbandoned(() -> events.add("abandoned"));
              responder.onUpdate(
                  number -> {
                    updates.add(number.getValue());
                    responder.report(number);
                  });
            });
    overlay.start();
    return overlay;
  }
}
