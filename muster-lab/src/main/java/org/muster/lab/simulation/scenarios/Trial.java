package org.muster.lab.simulation.scenarios;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.ModelQuestion;
import org.muster.lab.simulation.pact.Faults;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.PactSize;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SimulatedClients;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.Progress;
import org.muster.lab.simulation.promises.Promises;
import org.muster.testkit.world.World;

/** One pact whose promises are being checked, with its clients and its faults. */
final class Trial {
  /** The attack load's terms. */
  static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.8).setDeadlineMillis(20_000).build();

  final World world;
  final Pact pact;
  final Faults faults;
  final SimulatedClients clients;
  final RandomGenerator random;
  private final Progress progress;
  private final Consumer<String> findings;

  Trial(long seed, PactSize profile, Consumer<String> findings) {
    this.findings = findings;
    world = new World(seed);
    pact = new Pact(world, profile);
    faults = new Faults(pact);
    clients = new SimulatedClients(world);
    random = world.newRandom();
    progress = new Progress(pact, clients);

    Promises.all(pact).forEach(clients::reportTo);
  }

  void awaitReady() {
    progress.awaitReady();
  }

  void demandEveryAnswer() {
    progress.demandEveryAnswer();
  }

  Site anyServing() {
    return pact.anyServing(random).orElseThrow();
  }

  /** Runs the world until the reply is there. */
  Reply ask(Site asker, ModelQuestion shape) {
    return world.await(
        2 * TERMS.getDeadlineMillis(), done -> clients.ask(asker, shape, TERMS, done));
  }

  void awaitReplies() {
    world.runUntil(Long.MAX_VALUE / 2, () -> clients.waiting() == 0);
  }

  @FormatMethod
  void note(String format, Object... arguments) {
    findings.accept(String.format(Locale.ROOT, format, arguments));
  }

  /**
   * Runs the last phase. It repairs every fault, and checks that the pact works and then drops its
   * query state.
   */
  ScenarioReport healAndFinish() {
    faults.repairAll();
    awaitReplies();
    progress.demand();
    return report();
  }

  ScenarioReport report() {
    return new ScenarioReport(
        pact.sites().size(),
        clients.asked(),
        clients.answerIds().size(),
        world.network().framesDelivered(),
        world.network().trace());
  }
}
