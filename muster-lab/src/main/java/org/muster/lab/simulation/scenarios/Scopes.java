package org.muster.lab.simulation.scenarios;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.muster.core.query.Audience;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.ModelQuestion;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.SimulatedChurn;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.Discretion;
import org.muster.lab.testpact.Enrolment;

/**
 * Questions for a few sites. In a healthy pact each must cover all of its sites. Under churn, and
 * then under a storm of faults, each must keep every promise, and reach no other site. With an even
 * seed, a quarter of the sites cannot be dialled.
 */
final class Scopes {
  private static final String NAME = "scopes";
  private static final int[] SIZES = {1, 2, 3, 8, 30};
  private static final double QUESTION_GAP_MILLIS = 270;
  private static final long SETTLING_MILLIS = 20_000;

  private final Trial trial;
  private final List<Site> sites;
  private long frames;

  private Scopes(Trial trial) {
    this.trial = trial;
    this.sites = List.copyOf(trial.pact.sites());
  }

  static ScenarioReport run(Run run) {
    int size = run.sites(run.random().nextInt(6, 81));
    boolean hasFirewalls = run.setup().seed() % 2 == 0;
    Trial trial =
        run.found(
            size,
            0.05,
            1,
            pact ->
                Enrolment.withFewFounders(size)
                    .firewalledHalf()
                    .limit(hasFirewalls ? size / 4 : 0)
                    .forEach(number -> pact.sites().get(number).host().setBlocksInbound(true)));
    trial.world.runFor(SETTLING_MILLIS);
    var _ = trial.world.network().observe(new Discretion());
    Scopes scopes = new Scopes(trial);
    scopes.askWhileHealthy();
    scopes.askAcrossACut();
    scopes.askDuring(
        new SimulatedChurn(trial.pact, trial.faults).start(0.05), run.millis(30), "churn");
    scopes.askDuring(new Storm(trial).start(), run.millis(30), "a storm");
    return trial.healAndFinish();
  }

  private void askWhileHealthy() {
    Cancellable counting =
        trial
            .world
            .network()
            .observe(
                new FramePurposes(
                    (_, _, purpose, _) ->
                        frames += FramePurposes.belongsToAQuery(purpose) ? 1 : 0));
    Site asker = sites.stream().filter(site -> !site.host().blocksInbound()).toList().getLast();
    demandAll(asker, Trial.TERMS);
    demandAll(asker, termsFor(List.of(asker)));
    for (int size : SIZES) {
      demandAll(asker, termsFor(draw(size, trial.random)));
      demandAll(
          asker,
          termsFor(
              Stream.concat(Stream.of(asker), draw(size, trial.random).stream())
                  .distinct()
                  .toList()));
    }
    counting.cancel();
  }

  /** Neighbours offer a way round the cut, and must not be able to read the question. */
  private void askAcrossACut() {
    List<Site> dialable = sites.stream().filter(site -> !site.host().blocksInbound()).toList();
    Site asker = dialable.getLast();
    Terms terms = termsFor(List.of(dialable.getFirst()));
    Cancellable cut = trial.faults.cutPair(asker, dialable.getFirst());
    trial.faults.repairAfter(terms.getDeadlineMillis() / 2, cut);
    trial.clients.ask(asker, Shape.REGROUPED, terms, _ -> {});
    trial.world.runFor(terms.getDeadlineMillis());
    demandAll(asker, terms);
  }

  private void demandAll(Site asker, Terms terms) {
    long framesBefore = frames;
    long start = trial.world.now();
    Terms strict = terms.toBuilder().setMinCoverage(1).build();
    Reply reply =
        trial.world.await(
            2 * terms.getDeadlineMillis(),
            done -> trial.clients.ask(asker, Shape.REGROUPED, strict, done));
    if (!(reply instanceof Reply.Answered(SeenAnswer answer))) {
      throw new AssertionError(
          "%s: %s asked %s, and got %s"
              .formatted(NAME, asker, terms.getSites().getNamesList(), reply));
    }
    trial.note(
        "%d of %d sites: %d ms, %d frames",
        answer.covered().size(),
        answer.members(),
        trial.world.now() - start,
        frames - framesBefore);
  }

  private void askDuring(Cancellable faults, long millis, String what) {
    int asked = trial.clients.asked();
    int answered = trial.clients.answerIds().size();
    Cancellable asking = SimulatedChurn.atRandom(trial.world, QUESTION_GAP_MILLIS, this::ask);
    trial.world.runFor(millis);
    asking.cancel();
    faults.cancel();
    trial.awaitReplies();
    trial.note(
        "Under %s, %d of %d were answered",
        what, trial.clients.answerIds().size() - answered, trial.clients.asked() - asked);
  }

  private void ask(RandomGenerator random) {
    Terms terms =
        termsFor(draw(SIZES[random.nextInt(SIZES.length)], random)).toBuilder()
            .setMinCoverage(random.nextInt(5) / 4.0)
            .build();
    ModelQuestion shape = MixedFaults.drawShape(trial, random);
    trial
        .pact
        .anyServing(random)
        .ifPresent(asker -> trial.clients.ask(asker, shape, terms, _ -> {}));
  }

  private List<Site> draw(int count, RandomGenerator random) {
    return random
        .ints(0, sites.size())
        .distinct()
        .limit(Math.min(count, sites.size()))
        .mapToObj(sites::get)
        .toList();
  }

  private static Terms termsFor(List<Site> addressed) {
    return Audience.of(Lists.transform(addressed, Site::name), List.of(), List.of())
        .address(Trial.TERMS);
  }
}
