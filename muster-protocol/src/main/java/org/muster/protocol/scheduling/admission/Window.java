package org.muster.protocol.scheduling.admission;

import com.google.common.primitives.Doubles;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;

/**
 * The admission rule: the pact has time for a query if it can serve those ahead of it in that time.
 *
 * <p>What takes half of that time at the measured rate is always admitted, and keeps the pact busy.
 * A longer queue gains nothing but that it may hold everybody who is asking. So the rest is
 * <em>credit</em>, which is withdrawn when it is used up or queries run out of time. Like TCP's
 * initial window, the credit is a constant only until the pact has been measured.
 *
 * <p>Rates are per millisecond, and numbers of queries are for {@link #USUAL_MILLIS}.
 */
final class Window {
  private static final double USUAL_MILLIS = 20_000;

  /** The shares of its time that a new question may expect to wait, without credit and with it. */
  private static final double SAFE_SHARE = 0.5;

  private static final double MOST_SHARE = 0.8;

  /** With a sharp limit, the peer whose figures are lowest would take all the room. */
  private static final double TAPER = 1.03;

  /** So many queries are taken on trust. A burst is in before anything could be measured. */
  private static final int INITIAL_CREDIT = 256;

  /** A lone slow site looks like a hostile one, so a few sites cannot take this much away. */
  private static final int CREDIT_DESPITE_FEW = 136;

  /** Fewer queries end too rarely for their rate to be measured. */
  private static final int LEAST_CREDIT = 16;

  /** Counts and rates that differ by less than this factor may really be the same. */
  private static final double ERROR = 1.1;

  /** Credit will not hold everybody if this share of it is used, on average over this time. */
  private static final double FULL_SHARE = 0.96;

  private static final double FULL_MILLIS = 1_500;

  private static final long FLOOD_MEMORY_MILLIS = 60_000;
  private static final double LEAST_RATE = 0.0005;

  /** Misses say nothing of the pact unless there are more than this, beside those served. */
  private static final double TOLERATED_MISSES = 0.05;

  /** So many queries are taken to be all but served, since several are worked on at a time. */
  private static final int UNDER_WAY = 2;

  /** In a queue of up to this many times what fits, the last answers only lack some sites. */
  private static final double NARROW_MISS = 1.5;

  /** A pact gathers speed. At first it is hoped to gain this many times its rate. */
  private static final double MOST_GAIN = 1.5;

  /** The share of a query's time after which no gain is hoped for. */
  private static final double HOPEFUL_SHARE = 2 / 3.0;

  /** A cold pact has no rate at all for its first seconds, and is hoped to reach this. */
  private static final double COLD_RATE = 0.004;

  private static final long USUAL_STORING_MILLIS = 1_000;

  /** While the disks fall behind, a new copy will wait several times as long as the oldest has. */
  private static final int STORING_GROWTH = 4;

  private final Loop loop;
  private final PactLoad pact;
  private final Spell spell;
  private double credit = INITIAL_CREDIT;
  private double leastCredit = CREDIT_DESPITE_FEW;

  /** The longest queue that was taken on trust. It is let stand for as long as it is served. */
  private double trusted;

  private double rateInFlood;
  private double meanLength;
  private double meanRate;
  private long reviewedAt;
  private long floodedUntil = Long.MIN_VALUE;

  Window(Loop loop, PactLoad pact) {
    this.loop = loop;
    this.pact = pact;
    this.spell = new Spell(loop, pact);
    this.reviewedAt = loop.now();
  }

  /** Takes in the newest reports. */
  void review() {
    spell.review(Math.max(credit, servedIn(SAFE_SHARE)));
    double length = pact.open() + pact.outside();
    if (!spell.isOn()) {
      leastCredit = CREDIT_DESPITE_FEW;
    } else if (areMany(pact.count(LoadReport::getMissedByMany))) {
      leastCredit = LEAST_CREDIT;
    }
    watchForFlood(length);
    if (!spell.isOn()) {
      trusted = 0;
      credit = INITIAL_CREDIT;
    } else if (willMissAgain(length) || loop.now() < floodedUntil) {
      trusted = 0;
      credit = leastCredit;
    } else if (spell.isMeasured()) {
      credit =
          Math.clamp(Math.max(ERROR * trusted, servedIn(MOST_SHARE)), leastCredit, INITIAL_CREDIT);
    } else {
      trusted = Math.max(trusted, length + pact.openLookUps());
      credit = INITIAL_CREDIT;
    }
  }

  boolean wasLongSince(long moment) {
    return spell.wasOnSince(moment);
  }

  double rate() {
    return spell.rate();
  }

  /** For how many more a new question behind so many has time. Negative if it does not fit. */
  double room(double ahead, long remainingMillis) {
    long storingMillis =
        STORING_GROWTH
            * Math.max(0, pact.median(LoadReport::getStoringMillis) - USUAL_STORING_MILLIS);

    double safe = Math.max(servedIn(SAFE_SHARE), spell.quickRate() * SAFE_SHARE * USUAL_MILLIS);
    double time =
        loop.random().nextDouble(1, TAPER)
            * (remainingMillis - storingMillis / SAFE_SHARE)
            / USUAL_MILLIS;
    // As many again as are under way are being stored, or have ended since they were reported.
    return Math.max(roomOnCredit(time), safe * time + 2 * UNDER_WAY) - ahead;
  }

  private double roomOnCredit(double time) {
    return credit * time;
  }

  /** Whether a query that is in the queue already could still fit, if all goes well. */
  boolean keeps(double ahead, long waitedMillis, long leftMillis, boolean areManyLate) {
    long millis = Math.max(1, waitedMillis + leftMillis);
    double hope = Math.max(0, 1 - waitedMillis / (HOPEFUL_SHARE * millis));
    double measured =
        Doubles.max(
            spell.rate(),
            // That was only what the pact was asked, so it can probably do more.
            spell.rateBefore() * (hope > 0 ? NARROW_MISS : 0),
            pact.count(LoadReport::getRecentEnds) / OwnLoad.RECENT_MILLIS,
            areManyLate ? LEAST_RATE : CREDIT_DESPITE_FEW / (SAFE_SHARE * USUAL_MILLIS));
    double gain = 1 + hope * MOST_GAIN;
    // Only a pact whose queue is new can still be gathering speed.
    long hopefulMillis = spell.ageMillis() < waitedMillis + Spell.LONG_MILLIS ? leftMillis : 0;
    // An answer that lacks a few sites beats a late 429, so this hopes for more, and to the end.
    boolean missesNarrowly =
        (leastCredit > LEAST_CREDIT || !areManyLate)
            && pact.open()
                <= Math.min(INITIAL_CREDIT, NARROW_MISS * measured * (millis + 2 * hopefulMillis));
    return missesNarrowly
        || ahead - UNDER_WAY * (1 + hope) / 2
            <= gain * Math.max(measured, hope * COLD_RATE) * leftMillis;
  }

  private void watchForFlood(double length) {
    double weight = Math.min(1, (loop.now() - reviewedAt) / FULL_MILLIS);
    meanLength += weight * (length - meanLength);
    meanRate += weight * (spell.rate() - meanRate);
    reviewedAt = loop.now();
    boolean isGatheringSpeed = meanRate < FULL_SHARE * spell.rate();
    if (credit > leastCredit && !isGatheringSpeed && meanLength >= FULL_SHARE * credit) {
      floodedUntil = loop.now() + FLOOD_MEMORY_MILLIS;
      rateInFlood = spell.rate();
    } else if (!spell.isOn() || spell.rate() > ERROR * ERROR * rateInFlood) {
      floodedUntil = Long.MIN_VALUE;
    }
  }

  /** A burst's last questions may have missed, although the pact has since caught up. */
  private boolean willMissAgain(double length) {
    return areMany(pact.count(LoadReport::getMissed))
        && (trusted == 0
            || length > Math.max(spell.rate(), pact.recentRate()) * MOST_SHARE * USUAL_MILLIS);
  }

  private boolean areMany(double misses) {
    return misses > 1 + TOLERATED_MISSES * pact.count(LoadReport::getServed);
  }

  private double servedIn(double shareOfTime) {
    return Math.max(LEAST_RATE, spell.rate()) * shareOfTime * USUAL_MILLIS;
  }
}
