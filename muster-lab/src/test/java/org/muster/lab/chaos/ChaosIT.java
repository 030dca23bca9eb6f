package org.muster.lab.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.chaos.FanInDrill.Blow;
import org.muster.lab.chaos.FanInDrill.Role;
import org.muster.lab.chaos.FanInDrill.Step;
import org.muster.lab.fleet.Fault.Kind;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Hosts;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.testpact.PactDesign;
import org.muster.testkit.synthetic.LogDesign;

/** A short chaos run. It checks the promises that must hold however slow this machine is. */
class ChaosIT {
  @TempDir Path folder;

  @Test
  void promisesHoldThroughFanInCollapseChurnAndABlackout() throws Exception {
    List<Drill> drills =
        List.of(
            new FanInDrill(
                List.of(
                    new Blow(Kind.CRASH, Role.ROOT, Step.CONTRIBUTE),
                    new Blow(Kind.STALL, Role.AGGREGATOR, Step.SPREAD))),
            ChurnDrill.rough(200, Duration.ofSeconds(15), 4),
            new BlackoutDrill(Duration.ofSeconds(4), 4));
    assertPromisesHold(drills);
  }

  @Test
  void promisesHoldWhileEveryFounderIsDead() throws Exception {
    assertPromisesHold(List.of(new FoundersDrill(Duration.ofSeconds(24), 4)));
  }

  private void assertPromisesHold(List<Drill> drills) throws Exception {
    Fleet fleet = new Fleet(1, Hosts.loopback(40), 10, 1, true);
    LogDesign scenario = new LogDesign(1, 0.01, System.currentTimeMillis(), 15);
    PactDesign design = fleet.design(null, List.of()).withOlderEvery(VersionsDrill.OLDER_EVERY);
    List<Drill> all = Stream.concat(Stream.of(new VersionsDrill(design)), drills.stream()).toList();
    List<Finding> findings;
    try (LocalFleet pact = new LocalFleet(fleet, design, Optional.empty())) {
      findings =
          new Chaos(scenario, folder, new PrintWriter(System.out, true, UTF_8)).drill(pact, all);
    }

    assertThat(findings).filteredOn(finding -> !finding.timed() && !finding.holds()).isEmpty();
    assertThat(findings.getFirst().checked()).as("answers checked").isPositive();
  }
}
