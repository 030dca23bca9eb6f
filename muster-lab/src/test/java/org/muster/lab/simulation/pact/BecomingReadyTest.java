package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.protocol.recovery.NoteRequest;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.World;

/** Whole peers, in a pact with three founders, from their start until they are ready. */
class BecomingReadyTest {
  private final World world = new World(1);

  @Test
  void aPeerThatReachesANeighbourOnlyThroughARelayBecomesReady() {
    Pact pact = readyPact(16);
    Faults faults = new Faults(pact);
    for (Site site : pact.sites().subList(0, 6)) {
      faults.cutPair(site, pact.site(site.stack().overlay().neighbours().getLast()));
      faults.strike(site, Faults.Outage.CRASH).cancel();

      assertThat(world.runUntil(20_000, site.stack()::isReady)).as(site.name()).isTrue();
      faults.repairAll();
    }
  }

  @Test
  void mostSitesJoinWithoutEverCallingAFounderFirst() {
    Pact pact = new Pact(world, new PactSize(120, 0.01, 1));
    List<String> founders = pact.founders().stream().map(Site::name).toList();
    Set<String> calledByAFounder = new HashSet<>();
    Set<String> callers = new HashSet<>();
    world
        .network()
        .observe(
            (from, to, frame) -> {
              if (frame.hasRequest() && founders.contains(from)) {
                calledByAFounder.add(to);
              } else if (frame.hasRequest()
                  && founders.contains(to)
                  && !calledByAFounder.contains(from)
                  && !pact.site(from).stack().membership().isBootstrapped()) {
                callers.add(from);
              }
            });

    assertThat(world.runUntil(20_000, () -> isReady(pact))).isTrue();
    assertThat(callers).hasSizeLessThan(30);
  }

  @Test
  void aPeerThatHasLostItsRosterLeadsNoQueryOfOthers() {
    Pact pact = readyPact(16);
    Faults faults = new Faults(pact);
    pact.founders().forEach(faults::destroy);
    SimulatedClients clients = new SimulatedClients(world);
    Terms unmeetable = Terms.newBuilder().setMinCoverage(1).setDeadlineMillis(600).build();
    List<Site> admitted = pact.sites().subList(3, 16);
    List<Reply> replies = new ArrayList<>();

    for (Site wiped : admitted) {
      faults.loseDisk(wiped, SimulatedDisk.Backup.EMPTY).cancel();
      admitted.stream()
          .filter(asker -> !asker.equals(wiped))
          .forEach(asker -> clients.ask(asker, Shape.HISTOGRAM, unmeetable, replies::add));
      assertThat(world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
      world.runFor(5_000);
    }

    assertThat(replies)
        .filteredOn(Reply.Refused.class::isInstance)
        .hasSizeGreaterThan(100)
        .extracting(reply -> ((Reply.Refused) reply).refusal())
        .extracting(refusal -> refusal.getReached() + refusal.getMissingCount())
        .containsOnly(16);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void aBareMajorityCanRestartOneByOne(int sites) {
    Pact pact = readyPact(sites);
    pact.sites().subList(sites / 2 + 1, sites).forEach(site -> site.stop(false));
    world.runFor(30_000);

    for (Site site : pact.sites().subList(0, sites / 2 + 1)) {
      site.stop(false);
      site.start();
      assertThat(world.runUntil(60_000, site.stack()::isReady)).as(site.name()).isTrue();
    }
  }

  @Test
  void aBareMajorityOfALargerPactCanRestartAfterTheOthersVanishedOneByOne() {
    Pact pact = readyPact(31);
    for (Site site : pact.sites().subList(16, 31)) {
      site.stop(false);
      world.runFor(10_000);
    }
    List<Site> running = pact.sites().subList(0, 16);
    running.forEach(site -> site.stop(false));
    running.forEach(Site::start);

    assertThat(world.runUntil(60_000, () -> running.stream().allMatch(s -> s.stack().isReady())))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "7, 3", "30, 14"})
  void aRefusalCallsRestartedSitesRecoveringWhileMostAreDown(int sites, int running) {
    Pact pact = readyPact(sites);
    List<Site> restarted = pact.sites().subList(0, running);
    pact.sites().forEach(site -> site.stop(false));
    restarted.forEach(Site::start);
    world.runFor(20_000);
    Terms terms = Terms.newBuilder().setMinCoverage(0.1).setDeadlineMillis(5_000).build();
    SimulatedClients clients = new SimulatedClients(world);

    Reply reply =
        world.await(
            10_000, done -> clients.ask(restarted.getFirst(), Shape.HISTOGRAM, terms, done));
    assertThat(((Reply.Refused) reply).refusal().getMissingList())
        .hasSize(sites)
        .allSatisfy(
            missing ->
                assertThat(missing.getReason())
                    .as(missing.getSite())
                    .isEqualTo(
                        restarted.contains(pact.site(missing.getSite()))
                            ? MissingSite.Reason.RECOVERING
                            : MissingSite.Reason.UNREACHABLE));
  }

  /** No client waits for the model's batches, as none does for a collector's. */
  @Test
  void aSnapshotIsNotedBeforeAnAnswerCountsIt() {
    Pact pact = readyPact(5);
    Site site = pact.sites().getLast();
    long[] noted = {0};
    world
        .network()
        .observe(
            (from, _, frame) -> {
              if (from.equals(site.name()) && frame.getRequest().getProcedure().equals("note")) {
                noted[0] = Math.max(noted[0], sequenceIn(frame.getRequest().getBody()));
              }
            });
    Terms everyone = Terms.newBuilder().setMinCoverage(1).setDeadlineMillis(20_000).build();
    SimulatedClients clients = new SimulatedClients(world);

    for (int question = 0; question < 5; question++) {
      world.runFor(1_500);
      long counted = site.model().newest().sequence();
      Reply reply = world.await(30_000, done -> clients.ask(site, Shape.HISTOGRAM, everyone, done));
      assertThat(reply).isInstanceOf(Reply.Answered.class);
      assertThat(noted[0]).isGreaterThanOrEqualTo(counted);
    }
  }

  /** Its roll call takes a tie, but its check needs the witness that knows of the newcomer. */
  @Test
  void anImageThatForgotANewcomerIsNotCountedWithOneOfItsTwoWitnesses() {
    Pact pact = readyPact(3);
    world.runFor(20_000);
    Faults faults = new Faults(pact);
    Site behind = pact.sites().getLast();
    Site imaged = pact.sites().get(1);
    SimulatedDisk.Backup state = imaged.host().disk().backUp();
    SimulatedDisk.Backup marks = imaged.host().keyDisk().backUp();
    Cancellable cut = faults.cutOff(List.of(behind), true, true);
    Site newcomer = pact.admit();
    assertThat(world.runUntil(90_000, newcomer.stack()::isReady)).isTrue();

    Cancellable outage = faults.loseDisk(imaged, state);
    imaged.host().keyDisk().restore(marks);
    faults.cutOff(List.of(imaged, behind), true, true);
    world.runFor(300_000);
    cut.cancel();
    outage.cancel();
    world.runFor(60_000);

    Terms majority = Terms.newBuilder().setMinCoverage(0.6).setDeadlineMillis(20_000).build();
    SimulatedClients clients = new SimulatedClients(world);
    Reply reply = world.await(30_000, done -> clients.ask(behind, Shape.HISTOGRAM, majority, done));
    assertThat(reply).isInstanceOf(Reply.Refused.class);
  }

  private static long sequenceIn(ByteString request) {
    try {
      return NoteRequest.parseFrom(request).getNote().getSequence();
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private Pact readyPact(int sites) {
    Pact pact = new Pact(world, new PactSize(sites, 0.01, 1));
    assertThat(world.runUntil(30_000, () -> isReady(pact))).isTrue();
    return pact;
  }

  private static boolean isReady(Pact pact) {
    return pact.sites().stream().allMatch(site -> site.running().isGood());
  }
}
