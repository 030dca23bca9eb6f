package org.muster.peer.policy;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;

/**
 * Holds each token that has a share of the site's budgets to it. Other sites keep one budget for
 * all of this site's analysts, so only this peer can keep a dashboard from using it up.
 *
 * <p>A question starts if some of the share would be left after the worst that those under way can
 * take. Otherwise it waits for them. So only a token's last question passes its share. Use it on
 * the loop.
 */
public final class TokenShares {
  /** Work and transit have no bound in a plan, so this much is set aside for any question. */
  private static final double LEAST_RESERVED = 0.01;

  private static final int MOST_NAME_CHARACTERS = 64;

  private record Asked(Meter meter, Consumer<Optional<Meter>> start, Consumer<String> turnAway) {}

  private final String site;
  private final Loop loop;
  private final Meters meters;
  private final Function<String, Optional<Integer>> percents;
  private final Spending spending;
  private final Map<String, Account> accounts = new HashMap<>();

  /**
   * Blocks.
   *
   * @param percents gives a token's share by its name
   */
  public TokenShares(
      String site,
      Loop loop,
      Meters meters,
      Disk disk,
      Function<String, Optional<Integer>> percents) {
    this.site = site;
    this.loop = loop;
    this.meters = meters;
    this.percents = percents;
    this.spending = new Spending(loop, disk);
  }

  /**
   * Starts a question, with its meter if it needs one, or turns it away. Cancel the result when the
   * question has ended.
   */
  public Cancellable admit(
      String analyst,
      long asOfMillis,
      long patienceMillis,
      Consumer<Optional<Meter>> start,
      Consumer<String> turnAway) {
    Optional<Meter> ofTick = meters.of(new Meters.Tick(site, analyst, asOfMillis));
    // A standing question is asked under its token's name, and then its own.
    String token = Splitter.on(' ').splitToList(analyst).getFirst();
    Optional<Integer> percent = percents.apply(token);
    if (percent.isEmpty()) {
      start.accept(ofTick);
      return Cancellable.NOTHING;
    }
    Account account = accounts.computeIfAbsent(token, Account::new);
    account.percent = percent.get();
    return account.add(
        new Asked(ofTick.orElseGet(meters::newMeter), start, turnAway), patienceMillis);
  }

  private final class Account implements Meter.Listener {
    final String token;
    final Deque<Asked> waiting = new ArrayDeque<>();
    final List<Asked> underWay = new ArrayList<>();
    int percent;
    String lastCharger = "";

    Account(String token) {
      this.token = token;
    }

    Cancellable add(Asked question, long patienceMillis) {
      Scope scope = new Scope();
      question.meter.tell(this);
      waiting.add(question);
      scope.add(loop.schedule(patienceMillis, () -> giveUp(question)));
      scope.add(
          () -> {
            waiting.remove(question);
            underWay.remove(question);
            loop.execute(this::review);
          });
      review();
      return scope;
    }

    @Override
    public void charged(String by, double share) {
      lastCharger = Ascii.truncate(by.replaceAll("[^\\w.-]", ""), MOST_NAME_CHARACTERS, "");
      spending.add(token, share);
      loop.execute(this::review);
    }

    @Override
    public void asked() {
      loop.execute(this::review);
    }

    private void review() {
      double share = percent / 100.0;
      while (!waiting.isEmpty()) {
        double taken = spending.takenBy(token);
        if (taken >= share) {
          waiting.removeFirst().turnAway.accept(whyNot(spending.minutesUntilBelow(token, share)));
        } else if (taken + reserved() < share) {
          Asked next = waiting.removeFirst();
          underWay.add(next);
          next.start.accept(Optional.of(next.meter));
        } else {
          return;
        }
      }
    }

    private double reserved() {
      return underWay.stream()
          .mapToDouble(question -> Math.max(LEAST_RESERVED, question.meter.outstanding()))
          .sum();
    }

    private String whyNot(long minutes) {
      return "The token %s has used its share, which is %d%% of this site's hourly budgets.%s Ask again in %d min."
          .formatted(
              token,
              percent,
              lastCharger.isEmpty()
                  ? ""
                  : " Its last question cost the most at " + lastCharger + ".",
              minutes);
    }

    private void giveUp(Asked question) {
      if (waiting.remove(question)) {
        question.turnAway.accept(
            "The token %s has questions under way that may use up its share. Ask again when they have ended."
                .formatted(token));
      }
    }
  }
}
