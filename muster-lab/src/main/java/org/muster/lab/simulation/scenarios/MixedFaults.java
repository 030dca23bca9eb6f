package org.muster.lab.simulation.scenarios;

import java.util.List;
import java.util.random.RandomGenerator;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.SimulatedChurn;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.AnswersWhenItCan;

/**
 * Questions of every shape and on all sorts of terms, under a storm of faults. The seed also draws
 * the pact's size, its data, what has become of its founders, and which kinds of fault there are: a
 * bug that needs two kinds is found sooner when the others are not in its way.
 */
final class MixedFaults {
  private static final double QUESTION_GAP_MILLIS = 270;
  private static final double FETCH_GAP_MILLIS = 1_000;
  private static final int SITES_TO_SPARE_FOUNDERS = 16;
  private static final double[] SCALES = {0.001, 0.05, 1};
  private static final double[] COVERAGES = {0, 0.3, 0.5, 0.5, 0.8, 0.9, 1};
  private static final long[] DEADLINES_MILLIS = {300, 1_500, 3_000, 5_000, 10_000, 20_000, 20_000};

  private MixedFaults() {}

  static ScenarioReport run(Run run) {
    RandomGenerator random = run.random();
    int drawnSize = drawSize(random);
    Trial trial =
        run.found(
            run.sites(drawnSize),
            SCALES[random.nextInt(SCALES.length)],
            1 / 3.0,
            run.setup().seed() % 3 == 0 ? Pact::shrinkLimits : _ -> {});
    drawFateOfFounders(trial, random);
    storm(trial, run.millis(30));
    return trial.healAndFinish();
  }

  /** Asks and fetches for that long, under a storm of faults. */
  static void storm(Trial trial, long millis) {
    trial.clients.reportTo(new AnswersWhenItCan(trial.pact));
    List<Cancellable> activities =
        List.of(
            new Storm(trial).start(),
            SimulatedChurn.atRandom(trial.world, QUESTION_GAP_MILLIS, draws -> ask(trial, draws)),
            SimulatedChurn.atRandom(trial.world, FETCH_GAP_MILLIS, draws -> fetch(trial, draws)));
    trial.world.runFor(millis);
    activities.forEach(Cancellable::cancel);
  }

  /**
   * Draws what has become of the founders, since a pact outlives them. They may be dead, or
   * expelled and still running, or both.
   */
  private static void drawFateOfFounders(Trial trial, RandomGenerator random) {
    List<Site> sites = trial.pact.sites();
    if (sites.size() < SITES_TO_SPARE_FOUNDERS) {
      return;
    }
    boolean expelled = random.nextBoolean();
    boolean dead = random.nextBoolean();
    for (Site founder : trial.pact.founders()) {
      if (expelled) {
        trial.faults.expel(founder, sites.getLast());
      }
      if (dead) {
        trial.faults.destroy(founder);
      }
    }
  }

  /**
   * Draws the pact's size. Most are small, because those are cheap to run, and in them each fault
   * hits a peer that has a role.
   */
  private static int drawSize(RandomGenerator random) {
    int draw = random.nextInt(1_000);
    if (draw < 400) {
      return random.nextInt(1, 11);
    }
    if (draw < 900) {
      return random.nextInt(11, 41);
    }
    return draw < 995 ? random.nextInt(41, 131) : random.nextInt(131, 601);
  }

  private static void ask(Trial trial, RandomGenerator random) {
    Terms.Builder terms =
        Terms.newBuilder()
            .setMinCoverage(COVERAGES[random.nextInt(COVERAGES.length)])
            .setDeadlineMillis(DEADLINES_MILLIS[random.nextInt(DEADLINES_MILLIS.length)]);
    while (random.nextInt(6) == 0) {
      terms.addRequireSites(trial.pact.anySite(random).name());
    }
    Shape shape = List.of(Shape.values()).get(random.nextInt(Shape.values().length));
    trial
        .pact
        .anyServing(random)
        .ifPresent(asker -> trial.clients.ask(asker, shape, terms.build(), _ -> {}));
  }

  private static void fetch(Trial trial, RandomGenerator random) {
    List<String> ids = trial.clients.answerIds();
    if (!ids.isEmpty()) {
      String id = ids.get(random.nextInt(ids.size()));
      trial.pact.anyServing(random).ifPresent(site -> trial.clients.fetch(site, id, _ -> {}));
    }
  }
}
