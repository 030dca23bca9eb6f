package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.promises.Progress;
import org.muster.lab.testpact.Enrolment;
import org.muster.testkit.world.World;

/** A simulated pact for tests of where answers are kept. */
final class AnswerPact {
  static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.3).setDeadlineMillis(20_000).build();

  final World world = new World(1);
  final Pact pact;
  final Faults faults;
  final SimulatedClients clients = new SimulatedClients(world);
  final Progress progress;

  AnswerPact(int founders) {
    pact = new Pact(world, new PactSize(new Enrolment(founders, founders, 0), 0.001, 1));
    faults = new Faults(pact);
    progress = new Progress(pact, clients);
    progress.awaitReady();
  }

  void growTo(int sites) {
    while (pact.sites().size() < sites) {
      pact.admit();
      progress.awaitReady();
    }
    world.runFor(5_000);
  }

  Reply ask(Site asker) {
    return world.await(30_000, done -> clients.ask(asker, Shape.HISTOGRAM, TERMS, done));
  }

  /** Asks that many questions, and gives the IDs of their answers. */
  List<String> store(Site asker, int answers) {
    return IntStream.range(0, answers)
        .mapToObj(
            _ -> {
              Reply reply = ask(asker);
              assertThat(reply).isInstanceOf(Reply.Answered.class);
              return ((Reply.Answered) reply).answer().id();
            })
        .toList();
  }

  List<Site> holdersOf(String id) {
    return pact.holdersOf(id).toList();
  }
}
