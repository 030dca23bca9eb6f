package org.muster.ingest.netflow;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.cache.Cache;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  private static final int MOST_PLACES = 16;

  /** IPFIX has no boot time that would keep a later run from such a place. */
  private static final long FAINT_FOR_MILLIS = Duration.ofMinutes(5).toMillis();

  /**
   * Where a row of numbers has got to. Several may take turns, as where options or each direction's
   * flows are numbered apart.
   *
   * @param since the era in which its run began
   * @param isFaint a lost or overtaken message may have left it, so only the very next number goes
   *     on from it
   * @param numbers how many the last message took; negative if that is not known
   * @param resumes the era of an earlier run whose very next number this row took or was left for,
   *     or else its own
   * @param takesTurns its run has shown that it has several rows
   */
  private record Place(
      long since, Header last, boolean isFaint, int numbers, long resumes, boolean takesTurns) {
    Place taking(int count) {
      return new Place(since, last, isFaint, count, resumes, takesTurns);
    }

    Place with(long era, boolean faint) {
      return new Place(era, last, faint, numbers, Math.min(resumes, era), takesTurns);
    }

    Place resuming(long era) {
      return new Place(since, last, isFaint, numbers, era, takesTurns);
    }

    boolean leadsTo(Header next) {
      return numbers >= 0
          && next.sequence() == last.sequence() + numbers
          && (next.exporter().isIpfix() ? next.sequence() != 0 : haveOneBoot(last, next));
    }
  }

  /**
   * @param others where the numbers have broken off, the latest first. If they go on from one, any
   *     restart since then was none
   * @param previous the message before the present one in its row, if that is known
   */
  private record Run(Place present, List<Place> others, @Nullable Header previous) {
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

  /** Notes the records of the IPFIX message that was noted last, each of which takes a number. */
  void noteRecords(Header header, int records) {
    Run run = requireNonNull(runs.getIfPresent(header.sender()));
    remember(new Run(run.present().taking(records), run.others(), run.previous()));
  }

  /** Returns the message from which the sender's latest one goes on, if any. */
  @Nullable Header previous(Sender sender) {
    Run run = runs.getIfPresent(sender);
    return run == null ? null : run.previous();
  }

  private static Run first(Header header) {
    return new Run(new Place(0, header, false, 1, 0, false), List.of(), null);
  }

  private Run after(Run run, Header header) {
    Place from =
        run.places()
            .filter(place -> mayGoOn(run, place, header))
            .min(
                comparing((Place place) -> !place.leadsTo(header))
                    .thenComparingLong(place -> skipped(place.last(), header)))
            .orElse(null);
    boolean restarts =
        from == null
            ? hasBooted(run.last(), header) || countsAnew(run.last(), header)
            : mayBeginAtALoss(run, from, header);
    long since = restarts ? ++era : from != null ? sinceAfter(run, from, header) : run.since();
    List<Place> others = run.places().collect(toCollection(ArrayList::new));
    if (restarts && header.exporter().isIpfix()) {
      others.removeIf(Place::isFaint);
    }
    boolean mayBeOvertaken =
        !restarts
            && (from == null || from.isFaint())
            && others.stream().anyMatch(place -> mayHaveOvertaken(place.last(), header));
    if (from != null || !(restarts || mayBeOvertaken)) {
      Place left = from != null ? from : run.present();
      others.remove(left);
      if (!left.leadsTo(header)) {
        others.addFirst(left.with(since, true).resuming(since));
      }
    }
    long resumes =
        from != null && !restarts && from.leadsTo(header) ? Math.min(from.resumes(), since) : since;
    others.replaceAll(
        place ->
            place.equals(run.present())
                ? place.resuming(Math.min(place.resumes(), resumes))
                : place);
    boolean takesTurns =
        from != null
            && (stepsBack(run, from, header)
                || (from.takesTurns() && from.since() == since)
                || run.present().takesTurns());
    Place present = new Place(since, header, mayBeOvertaken, 1, resumes, takesTurns);
    Header previous = from != null && (takesTurns || from.since() == since) ? from.last() : null;
    return new Run(present, keptOf(others, present), previous);
  }

  /** A new run of IPFIX may first be heard at a number that the old one has lost. */
  private boolean mayBeginAtALoss(Run run, Place from, Header header) {
    return header.exporter().isIpfix()
        && from.isFaint()
        && stepsBack(run, from, header)
        && Math.max(from.resumes(), run.present().resumes()) == run.since();
  }

  /**
   * After a loss, a new run of IPFIX may reach an old one's next number by chance. Only a step back
   * to where it left off shows that there are two rows.
   */
  private long sinceAfter(Run run, Place from, Header header) {
    if (!header.exporter().isIpfix()) {
      return from.since();
    }
    if (goesOn(run.last(), header)) {
      return run.since();
    }
    return stepsBack(run, from, header)
        ? Math.min(from.since(), run.present().resumes())
        : from.since();
  }

  private boolean stepsBack(Run run, Place from, Header header) {
    return from.leadsTo(header) && countsAnew(run.last(), header);
  }

  private static List<Place> keptOf(List<Place> places, Place present) {
    long since = present.since();
    Header header = present.last();
    boolean isIpfix = header.exporter().isIpfix();
    return places.stream()
        .map(
            place -> {
              // Once the numbers have passed it, a later restart would look like a return to it.
              boolean isPassed =
                  ((isIpfix && !place.takesTurns()) || place.since() < since)
                      && goesOn(place.last(), header);
              return place.with(Math.min(place.since(), since), place.isFaint() || isPassed);
            })
        .filter(
            place ->
                !(isIpfix && place.isFaint())
                    || Math.abs(header.exportMillis() - place.last().exportMillis())
                        <= FAINT_FOR_MILLIS)
        .sorted(comparing(Place::isFaint))
        .limit(MOST_PLACES)
        .toList();
  }

  private static boolean mayGoOn(Run run, Place place, Header next) {
    Header last = place.last();
    if (place.equals(run.present())) {
      return goesOn(last, next);
    }
    if (next.exporter().isIpfix() && place.leadsTo(next)) {
      return !run.present().leadsTo(next);
    }
    if (place.isFaint()) {
      return place.leadsTo(next);
    }
    return goesOn(last, next)
        && (!goesOn(run.last(), next)
            || (next.exporter().isIpfix()
                ? place.takesTurns() && place.since() == run.since()
                : haveOneBoot(last, next)));
  }

  /** A number that comes again has gone all the way round. */
  private static long skipped(Header last, Header next) {
    return Integer.toUnsignedLong(next.sequence() - last.sequence() - 1);
  }

  private boolean mayHaveOvertaken(Header last, Header next) {
    return next.sequence() - last.sequence() < 0 && !countsAnew(last, next);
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
        .setNumbers(place.numbers())
        .setResumes(place.resumes())
        .setTakesTurns(place.takesTurns())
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
    return new Place(
        saved.getSince(),
        last,
        saved.getFaint(),
        saved.getNumbers(),
        saved.getResumes(),
        saved.getTakesTurns());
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
      remember(
          new Run(placeOf(run), run.getOthersList().stream().map(Runs::placeOf).toList(), null));
    }
  }
}
