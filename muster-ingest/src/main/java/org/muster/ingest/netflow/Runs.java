package org.muster.ingest.netflow;

import static java.util.Comparator.comparingLong;

import com.google.common.cache.Cache;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.packets.SequenceGaps;

/**
 * Finds where each sender's present run began, since its templates and rates hold for one run only.
 * Each restart of any sender begins an era, and all that is learned is dated by its era.
 */
final class Runs {
  /** By so much a boot time that is worked out from a header may differ from the next. */
  private static final long JITTER_MILLIS = Duration.ofSeconds(5).toMillis();

  private static final long SAVED_EVERY_MILLIS = Duration.ofMinutes(1).toMillis();

  /** No message takes more sequence numbers. */
  private static final int LONGEST_STEP = 1_000;

  /**
   * @param former where the numbers last broke off. It comes back if they go on from there
   * @param wasLeftBehind they broke off by skipping ahead, as they also do after a loss
   */
  private record Run(long since, Header last, @Nullable Run former, boolean wasLeftBehind) {
    Run(long since, Header last, @Nullable Run former) {
      this(since, last, former, false);
    }
  }

  private final boolean isLive;
  private final Cache<Sender, Run> runs = Numbering.bounded();
  private final Cache<Exporter, Run> latest = Numbering.bounded();
  private long era;
  private long changes;

  /**
   * @param isLive messages come in about the order in which they were sent, as files need not
   */
  Runs(boolean isLive) {
    this.isLive = isLive;
  }

  long era() {
    return era;
  }

  /** Returns whether what was learned in this era is from before the sender's present run. */
  boolean isOutdated(long learned, Sender sender) {
    Run run = runs.getIfPresent(sender);
    return run != null && learned < run.since();
  }

  /**
   * Call it before anything of the message is read. A new port goes on from the latest one.
   *
   * @return whether the sender's last restart has proved to be none
   */
  boolean note(Header header) {
    Run own = runs.getIfPresent(header.sender());
    Run before = own != null ? own : latest.getIfPresent(header.exporter());
    Run run = before == null ? new Run(0, header, null) : after(before, header);
    if (own == null || run.since() != own.since() || isWorthSaving(own.last(), header)) {
      changes++;
    }
    remember(run);
    return before != null && run.since() < before.since();
  }

  private Run after(Run run, Header header) {
    Run former = run.former();
    if (former != null && returnsTo(former, run.last(), header)) {
      // Two numberings take turns, as where options or each direction's flows are numbered apart.
      return new Run(former.since(), header, new Run(former.since(), run.last(), null));
    }
    if (hasBooted(run.last(), header) || countsAnew(run.last(), header)) {
      return new Run(++era, header, new Run(run.since(), run.last(), null));
    }
    if (former != null && goesOn(former.last(), header)) {
      // The numbers have passed it, so a later restart would look like a return to it.
      former = null;
    }
    if (!isNext(run.last(), header) && (former == null || former.wasLeftBehind())) {
      former = new Run(run.since(), run.last(), null, true);
    }
    return new Run(run.since(), header, former);
  }

  private static boolean returnsTo(Run former, Header last, Header next) {
    return isNext(former.last(), next)
        ? !isNext(last, next)
        : !former.wasLeftBehind() && goesOn(former.last(), next) && !goesOn(last, next);
  }

  /** Only version 9 numbers messages, so that their headers alone can show this. */
  private static boolean isNext(Header last, Header next) {
    return !next.exporter().isIpfix()
        && next.sequence() == last.sequence() + 1
        && haveOneBoot(last, next);
  }

  private static boolean haveOneBoot(Header last, Header next) {
    long moved = (int) (next.bootMillis() - last.bootMillis());
    return Math.abs(moved) <= JITTER_MILLIS;
  }

  private static boolean goesOn(Header last, Header next) {
    int step = next.sequence() - last.sequence();
    return step >= 0 && step <= LONGEST_STEP && !hasBooted(last, next);
  }

  /** A clock that is set moves the boot time too, but neither the uptime nor the numbers. */
  private static boolean hasBooted(Header last, Header next) {
    if (haveOneBoot(last, next) || next.sequence() == last.sequence() + 1) {
      return false;
    }
    return next.uptimeMillis() < last.uptimeMillis()
        ? next.exportMillis() >= last.exportMillis()
        : next.uptimeMillis() > last.uptimeMillis() && next.bootMillis() > last.exportMillis();
  }

  private boolean countsAnew(Header last, Header next) {
    long later = next.exportMillis() - last.exportMillis();
    int step = next.sequence() - last.sequence();
    boolean isLower = Integer.compareUnsigned(next.sequence(), last.sequence()) < 0;
    return isLower
        && (step < 0 || step > SequenceGaps.LONGEST_STEP_PAST_ZERO)
        && (later > 0 || (isLive && later < -SequenceGaps.LONGEST_DELAY_MILLIS));
  }

  /** After a crash, a restart shows only against numbers that are fairly recent. */
  private static boolean isWorthSaving(Header last, Header next) {
    return last.exportMillis() / SAVED_EVERY_MILLIS != next.exportMillis() / SAVED_EVERY_MILLIS
        || Integer.highestOneBit(last.sequence()) != Integer.highestOneBit(next.sequence());
  }

  private void remember(Run run) {
    runs.put(run.last().sender(), run);
    latest.put(run.last().exporter(), run);
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    saved.setEra(era);
    runs.asMap().values().stream()
        .sorted(comparingLong(run -> run.last().exportMillis()))
        .forEach(
            run ->
                saved
                    .addRunsBuilder()
                    .setPort(run.last().sender().toSaved())
                    .setSince(run.since())
                    .setExportMillis(run.last().exportMillis())
                    .setUptimeMillis(run.last().uptimeMillis())
                    .setSequence(run.last().sequence()));
  }

  void restore(SavedTemplates saved) {
    era = saved.getEra();
    // Release 0.2.0 saved only these.
    for (SavedTemplates.Position last : saved.getPositionsList()) {
      for (SavedTemplates.Port port : last.getPortsList()) {
        remember(
            new Run(
                0,
                new Header(Sender.of(port), last.getExportMillis(), 0, 0, last.getSequence()),
                null));
      }
    }
    for (SavedTemplates.Run run : saved.getRunsList()) {
      Header last =
          new Header(
              Sender.of(run.getPort()),
              run.getExportMillis(),
              run.getUptimeMillis(),
              0,
              run.getSequence());
      remember(new Run(run.getSince(), last, null));
    }
  }
}
