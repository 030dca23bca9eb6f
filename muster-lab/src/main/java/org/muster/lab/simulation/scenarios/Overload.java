package org.muster.lab.simulation.scenarios;

import java.util.ArrayList;
import java.util.List;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.promises.BrokenPromise;

/**
 * Finds the pact's best rate of answers, then sends three times as many questions. Answers must go
 * on at 90% of that rate in every minute, the rest must get a 429, which is prompt once the line is
 * full, and state must stop growing.
 */
final class Overload {
  private static final String NAME = "overload";
  private static final int[] ANALYSTS = {25, 50, 100, 200, 400};
  private static final long CALIBRATION_MILLIS = 40_000;
  private static final long RAMP_MILLIS = 20_000;
  private static final long JUDGED_MILLIS = 60_000;
  private static final double LEAST_SHARE_OF_BEST = 0.9;

  /** The largest share of the unanswered questions that may have been refused instead. */
  private static final double MOST_REFUSED = 0.05;

  /** The line has this many places, or as many as the pact answers in {@link #FULL_SECONDS}. */
  private static final int PLACES = 256;

  private static final int FULL_SECONDS = 10;

  /** Look-ups come on top, and peers hear of the count a little late. */
  private static final double MOST_OVERFILL = 1.5;

  private static final double MOST_GROWTH = 1.5;

  private final Trial trial;
  private final Load load;

  private Overload(Trial trial) {
    this.trial = trial;
    load = Load.regrouping(trial);
  }

  static ScenarioReport run(Run run) {
    Overload overload = new Overload(run.found(run.sites(300), 1, 1 / 3.0));
    overload.flood(overload.bestRate(), run.millis(120));
    return overload.trial.healAndFinish();
  }

  private double bestRate() {
    double best = 0;
    for (int analysts : ANALYSTS) {
      Window window = new Window(0, CALIBRATION_MILLIS);
      load.closedLoop(analysts, RAMP_MILLIS + CALIBRATION_MILLIS);
      trial.awaitReplies();
      trial.note("%d analysts: %.1f answers a second", analysts, window.answersPerSecond());
      best = Math.max(best, window.answersPerSecond());
    }
    return best;
  }

  private void flood(double best, long millis) {
    List<Window> windows = new ArrayList<>();
    for (long at = 0; at < millis; at += JUDGED_MILLIS) {
      windows.add(new Window(at, Math.min(JUDGED_MILLIS, millis - at)));
    }
    Tally tally = new Tally(trial);
    List<Long> state = new ArrayList<>();
    for (long at = RAMP_MILLIS; at < RAMP_MILLIS + millis; at += 1_000) {
      trial.world.schedule(at, () -> state.add(mostStateAtOnePeer()));
    }
    load.openLoop(3 * best, RAMP_MILLIS + millis);
    tally.close();
    long early = Tally.quantile(state.subList(0, state.size() / 2), 1);
    long late = Tally.quantile(state.subList(state.size() / 2, state.size()), 1);
    tally.report("three times the best rate");
    windows.forEach(window -> window.judge(best));
    demand(
        tally.mostWaiting() <= MOST_OVERFILL * Math.max(PLACES, FULL_SECONDS * best),
        "at most %d questions waited at once".formatted(tally.mostWaiting()));
    demand(
        late <= MOST_GROWTH * early,
        "the most state at a peer was %d entries and bytes, then %d".formatted(early, late));
  }

  private void demand(boolean holds, String outcome) {
    trial.note("  %s", outcome);
    BrokenPromise.unless(holds, NAME, "%s", outcome);
  }

  private long mostStateAtOnePeer() {
    return trial.pact.sites().stream()
        .mapToLong(site -> site.queryState().values().stream().mapToLong(count -> count).sum())
        .max()
        .orElseThrow();
  }

  /** Counts the replies of one stretch of time, which begins once the queues have filled. */
  private final class Window implements Auditor {
    private final long from;
    private final long millis;
    private int answers;
    private int prompt;
    private int slow;
    private int refused;

    Window(long afterMillis, long millis) {
      this.from = trial.world.now() + RAMP_MILLIS + afterMillis;
      this.millis = millis;
      trial.clients.reportTo(this);
    }

    @Override
    public void replied(AskedQuestion question, Reply reply) {
      long now = trial.world.now();
      if (now < from || now >= from + millis) {
        return;
      }
      if (reply instanceof Reply.Answered) {
        answers++;
      } else if (!(reply instanceof Reply.Overloaded)) {
        refused++;
      } else if (now - question.sentAt() <= Tally.PROMPT_MILLIS) {
        prompt++;
      } else {
        slow++;
      }
    }

    void judge(double best) {
      demand(
          answersPerSecond() >= LEAST_SHARE_OF_BEST * best
              && refused <= MOST_REFUSED * (prompt + slow + refused),
          "%.1f answers a second of %.1f at best; %d prompt 429s, %d slow ones and %d refusals"
              .formatted(answersPerSecond(), best, prompt, slow, refused));
    }

    double answersPerSecond() {
      return answers * 1000.0 / millis;
    }
  }
}
