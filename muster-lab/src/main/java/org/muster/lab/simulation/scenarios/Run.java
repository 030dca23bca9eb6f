package org.muster.lab.simulation.scenarios;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.muster.lab.simulation.pact.Narrator;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.PactSize;

/**
 * What a scenario is given: the setup, where its findings go, and whether every event goes there
 * too.
 */
record Run(Setup setup, Consumer<String> log, boolean narrated) {

  /** Returns randomness for the choices that are made before there is a world. */
  RandomGenerator random() {
    return new SplittableRandom(~setup.seed());
  }

  int sites(int unlessSet) {
    return setup.sites().orElse(unlessSet);
  }

  long millis(int secondsUnlessSet) {
    return 1000L * setup.seconds().orElse(secondsUnlessSet);
  }

  /** A pact whose sites are all ready. */
  Trial found(int sites, double scale) {
    return found(sites, scale, 1);
  }

  Trial found(int sites, double scale, double coresUnlessSet) {
    return found(sites, scale, coresUnlessSet, _ -> {});
  }

  Trial found(int sites, double scale, double coresUnlessSet, Consumer<Pact> preparation) {
    return found(new PactSize(sites, scale, setup.cores().orElse(coresUnlessSet)), preparation);
  }

  Trial found(PactSize size, Consumer<Pact> preparation) {
    Trial trial = prepare(size);
    preparation.accept(trial.pact);
    trial.awaitReady();
    return trial;
  }

  /** A pact whose sites have yet to start. */
  Trial prepare(PactSize size) {
    Trial trial = new Trial(setup.seed(), size, log);
    if (narrated) {
      Narrator.attach(trial.pact, trial.clients, log);
    }
    return trial;
  }
}
