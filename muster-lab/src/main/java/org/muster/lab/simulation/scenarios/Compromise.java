package org.muster.lab.simulation.scenarios;

import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.muster.lab.simulation.hostile.HostileMember;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.BrokenPromise;

/**
 * One member forges, replays and lies, while the others ask the attack load's questions. Each must
 * be answered over every honest site, and the member must gain nothing. The seed draws the pact's
 * size and the kinds of misconduct: one alone, or several at once.
 */
final class Compromise {
  private static final String NAME = "hostile member";
  private static final double QUERIES_PER_SECOND = 1;

  /** The run is this long because a site hears from its witnesses once a minute. */
  private static final int SECONDS = 80;

  private static final double[] SCALES = {0.001, 0.05, 0.5};

  private Compromise() {}

  static ScenarioReport run(Run run) {
    RandomGenerator random = run.random();
    int size = random.nextInt(8, 41);
    Trial trial = run.found(run.sites(size), SCALES[random.nextInt(SCALES.length)]);
    Set<Misconduct> misconduct = draw(random);
    Site site = trial.anyServing();
    trial.faults.compromise(site, misconduct);
    HostileMember member = site.hostile().orElseThrow();

    Tally tally = new Tally(trial);
    Load.scouting(trial).openLoop(QUERIES_PER_SECOND, run.millis(SECONDS));
    tally.close();
    trial.note("%s made %,d attempts at %s", site, member.attempts(), misconduct);
    tally.report("with a hostile member");
    BrokenPromise.unless(
        member.gains().isEmpty(), NAME, "%s", member.gains().stream().findFirst().orElse(""));
    BrokenPromise.unless(
        tally.misses() == 0, NAME, "%s cost answers: %s", misconduct, tally.reasonsForMisses());
    BrokenPromise.unless(
        tally.worstCoverage() == 1,
        NAME,
        "%s left too few honest sites %s",
        misconduct,
        tally.worstAnswer());
    return trial.healAndFinish();
  }

  private static Set<Misconduct> draw(RandomGenerator random) {
    Misconduct[] kinds = Misconduct.values();
    Set<Misconduct> drawn = EnumSet.noneOf(Misconduct.class);
    for (int draws = random.nextBoolean() ? 1 : kinds.length; draws > 0; draws--) {
      drawn.add(kinds[random.nextInt(kinds.length)]);
    }
    return drawn;
  }
}
