package org.muster.ingest.netflow;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toCollection;

import com.google.common.cache.Cache;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  private static final int MOST_PLACES = 16;

  /**
   * Where a row of numbers has got to. Several may take turns, as where options or each direction's
   * flows are numbered apart.
   *
   * @param since the era in which its run began
   * @param isFaint a lost or overtaken message may have left it, so only the very next number goes
   *     on from it
   */
  private record Place(long since, Header last, boolean isFaint) {}

  /**
   * @param others where the numbers have broken off, the latest first. If they go on from one, any
   *     restart since then was none
   */
  private record Run(Place present, List<Place> others) {
    long since() {
      return present.since();
    }

    Header last() {
      return present.last();
    }

    Stream<Place> places() {
      return Stream.concat(Stream.of(present), others.stream());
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
    Run run = before == null ? first(header) : after(before, header);
    if (own == null || run.since() != own.since() || isWorthSaving(own.last(), header)) {
      changes++;
    }
    remember(run);
    return before != null && run.since() < before.since();
  }

  private static Run first(Header header) {
    return new Run(new Place(0, header, false), List.of());
  }

  private Run after(Run run, Header header) {
    Place from =
        run.places()
            .filter(place -> mayGoOn(run, place, header))
            .min(comparingLong(place -> skipped(place.last(), header)))
            .orElse(null);
    boolean restarts =
        from == null && (hasBooted(run.last(), header) || countsAnew(run.last(), header));
    long since = from != null ? from.since() : restarts ? ++era : run.since();
    List<Place> others = run.places().collect(toCollection(ArrayList::new));
    boolean mayBeOvertaken =
        !restarts
            && (from == null || from.isFaint())
            && others.stream().anyMatch(place -> mayHaveOvertaken(place.last(), header));
    if (from != null || !(restarts || mayBeOvertaken)) {
      Place left = from != null ? from : run.present();
      others.remove(left);
      if (!isNext(left.last(), header)) {
        others.addFirst(new Place(since, left.last(), true));
      }
    }
    return new Run(new Place(since, header, mayBeOvertaken), keptOf(others, since, header));
  }

  private static List<Place> keptOf(List<Place> places, long since, Header header) {
    boolean isIpfix = header.exporter().isIpfix();
    return places.stream()
        .map(
            place -> {
              // Once the numbers have passed it, a later restart would look like a return to it.
              boolean isPassed = (isIpfix || place.since() < since) && goesOn(place.last(), header);
              return new Place(
                  Math.min(place.since(), since), place.last(), place.isFaint() || isPassed);
            })
        .filter(place -> !(isIpfix && place.isFaint()))
        .sorted(comparing(Place::isFaint))
        .limit(MOST_PLACES)
        .toList();
  }

  private static boolean mayGoOn(Run run, Place place, Header next) {
    Header last = place.last();
    if (place.equals(run.present())) {
      return goesOn(last, next);
    }
    if (place.isFaint()) {
      return isNext(last, next);
    }
    return goesOn(last, next)
        && (!goesOn(run.last(), next) || (!next.exporter().isIpfix() && haveOneBoot(last, next)));
  }

  /** A number that comes again has gone all the way round. */
  private static long skipped(Header last, Header next) {
    return Integer.toUnsignedLong(next.sequence() - last.sequence() - 1);
  }

  private boolean mayHaveOvertaken(Header last, Header next) {
    return next.sequence() - last.sequence() < 0 && !countsAnew(last, next);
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
                saved.addRuns(
                    toSaved(run.present()).toBuilder()
                        .addAllOthers(Lists.transform(run.others(), Runs::toSaved))));
  }

  private static SavedTemplates.Run toSaved(Place place) {
    return SavedTemplates.Run.newBuilder()
        .setPort(place.last().sender().toSaved())
        .setSince(place.since())
        .setExportMillis(place.last().exportMillis())
        .setUptimeMillis(place.last().uptimeMillis())
        .setSequence(place.last().sequence())
        .setFaint(place.isFaint())
        .build();
  }

  private static Place placeOf(SavedTemplates.Run saved) {
    Header last =
        new Header(
            Sender.of(saved.getPort()),
            saved.getExportMillis(),
            saved.getUptimeMillis(),
            0,
            saved.getSequence());
    return new Place(saved.getSince(), last, saved.getFaint());
  }

  void restore(SavedTemplates saved) {
    era = saved.getEra();
    // Release 0.2.0 saved only these.
    for (SavedTemplates.Position last : saved.getPositionsList()) {
      for (SavedTemplates.Port port : last.getPortsList()) {
        remember(
            first(new Header(Sender.of(port), last.getExportMillis(), 0, 0, last.getSequence())));
      }
    }
    for (SavedTemplates.Run run : saved.getRunsList()) {
      remember(new Run(placeOf(run), run.getOthersList().stream().map(Runs::placeOf).toList()));
    }
  }
}
