package org.muster.peer.standing;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.core.schema.Timestamps;
import org.muster.peer.lists.NamedLists.Version;
import org.muster.peer.standing.Spans.Span;
import org.muster.sql.rewrite.WatchShape;
import org.muster.sql.rewrite.Window;

/**
 * What a standing question has read. Every time from {@link #start} to {@link #through} has been
 * read at every site, or is owed, or has been given up and is in {@link #skipped}. {@link Agenda}
 * says what to ask next, and only an answer or a skip takes a time out of what is owed.
 *
 * <p>If the question's rows each come from one record, the times are those of records, and any
 * window that has them will do. Otherwise they are those of ticks.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Account {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long LONGEST_KEPT_MILLIS = 7 * DAY_MILLIS;

  /** What one site is owed for: it was missing from a tick, or has stored records since. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Site {
    Spans owed = new Spans();

    /** Whether the latest tick lacked it. What it is owed for then waits. */
    boolean isAway;

    /** Unless 0, it has yet to tell what it has stored since this tick. */
    long unheardSince;
  }

  /**
   * How far a named list has been read, by the numbers of its versions.
   *
   * @param swept the entries that had come by then have been sought in the past; 0 if none has
   * @param held ticks still read the entries that have left since, for the records of their time
   * @param nextHeld what that becomes once nothing before {@link #heldAt} is due
   * @param triedAt the tick after which a sweep was last tried
   * @param failures how many in a row have had no answer
   */
  record Mark(
      long lineage,
      long swept,
      long held,
      long nextHeld,
      long triedAt,
      int failures,
      @Nullable Swept latest) {
    static Mark before(Version version) {
      return new Mark(version.lineage(), 0, version.number(), version.number(), 0, 0, null);
    }

    boolean isBehind(@Nullable Version version) {
      return version != null && (!isOf(version) || version.number() > swept);
    }

    Version version() {
      return new Version(lineage, nextHeld);
    }

    Mark holding(long now, long next) {
      return new Mark(lineage, swept, now, next, triedAt, failures, latest);
    }

    Swept shown() {
      return latest == null ? new Swept(null, 0, 0, List.of(), null) : latest;
    }

    /** A list that was restored, or added anew, gives out its numbers again. */
    boolean isOf(Version version) {
      return lineage == version.lineage() && Math.max(swept, nextHeld) <= version.number();
    }
  }

  /** How a list's latest sweep ended. It is only shown. */
  record Swept(
      @Nullable String asOf,
      long entries,
      int rows,
      List<Answer.Warning> warnings,
      @Nullable String problem) {}

  /** The first tick's time and the latest one's, answered or not; 0 before the first. */
  long start;

  long through;

  /** Unless 0, the clock was set back to this time, and the keys still have their later dates. */
  long setBackAt;

  /** The latest time from which it has been set back. */
  long setBackFrom;

  /**
   * What each list's {@link Mark#held} was when the clock was set back. The entries that have left
   * since are kept until {@link #keptUntil}, in case the clock leaps forward again.
   */
  Map<String, Long> kept = new TreeMap<>();

  long keptUntil;

  /** Unless 0, the next tick is no later than this. */
  long wantedAt;

  /** The latest tick that was answered, and for a local question the snapshot that it read. */
  long toldAt;

  @Nullable Long batch;
  String snapshot = "";

  /** Those that have times which may be read again. The newest comes first. */
  List<Checkpoint> checkpoints = new ArrayList<>();

  /** Whether that is the latest tick. Until then nothing else is asked. */
  boolean isAnswered;

  /** Even if the next tick is always due when one ends, something past is asked between them. */
  boolean isTurnOfThePast;

  /** What all sites are owed for. */
  Spans owed = new Spans();

  Map<String, Site> sites = new TreeMap<>();
  Map<String, Mark> lists = new TreeMap<>();

  /**
   * Owed times that have had no answer. One is tried after each tick, so they hold up no others.
   */
  Spans setAside = new Spans();

  boolean mayRetry;
  boolean hasJustFailed;
  long retriedUntil;

  /** The last time of the records that were there when {@link Mark#nextHeld} was read. */
  long heldAt;

  /**
   * What each list's {@link Mark#held} was up to these times, for records that come late. They are
   * kept for an hour.
   */
  TreeMap<Long, Map<String, Long>> former = new TreeMap<>();

  /**
   * Unless 0, a tick whose values and sites differ from a later one's. If it is the latest tick, a
   * comparison has found changes, and it is asked again to report them.
   */
  long unlikeSince;

  /** Ticks whose sites have all been read, but never together, as a threshold may need. */
  Spans piecemeal = new Spans();

  /** What has been given up, until that is posted. */
  Spans skipped = new Spans();

  /** What is owed, and can be asked for now. */
  Spans due() {
    Spans due = Spans.of(owed.all());
    sites.values().stream()
        .filter(site -> !site.isAway)
        .forEach(site -> due.addAll(site.owed.all()));
    return due;
  }

  /** Takes up the next tick. Until it is answered, its time is owed. */
  void advance(long asOf, boolean isDated) {
    if (batch != null && isAnswered && isDated) {
      Spans read = Spans.of(List.of(new Span(Spans.DAWN, through)));
      read.removeAll(due());
      checkpoints.addFirst(new Checkpoint(batch, snapshot, Map.copyOf(lists), read));
    }
    if (asOf < through) {
      // The clock has been set back. The times after it will come again.
      forget(asOf + 1, Spans.DUSK);
      former.tailMap(asOf).clear();
      setBackAt = asOf;
      setBackFrom = Math.max(setBackFrom, through);
      lists.forEach((name, mark) -> kept.putIfAbsent(name, mark.held));
      keptUntil = Math.min(Math.max(keptUntil, through), asOf + LONGEST_KEPT_MILLIS);
      holdAnew(lists);
    } else if (isLeap(asOf) && !kept.isEmpty()) {
      holdAnew(marksAt(asOf));
    }
    if (asOf > keptUntil) {
      kept.clear();
    }
    start = start == 0 ? asOf : Math.min(start, asOf);
    if (isDated) {
      owed.add(through == 0 ? asOf : Math.min(through + 1, asOf), asOf);
    }
    through = asOf;
    wantedAt = 0;
    isAnswered = false;
    isTurnOfThePast = true;
    unlikeSince = unlikeSince < asOf ? unlikeSince : 0;
  }

  /** Whether a tick at this time may mean that a clock which was set back has been put right. */
  private boolean isLeap(long asOf) {
    return asOf - toldAt > ReportedRows.HOLD_MILLIS;
  }

  /** The marks by which to read the lists as of this time. */
  Map<String, Mark> marksAt(long asOf) {
    Map<String, Mark> marks = new TreeMap<>(lists);
    if (isLeap(asOf)) {
      lower(marks, kept);
    }
    return marks;
  }

  /** The same for a time that is read again. */
  Map<String, Mark> marksOfThePast(long time) {
    Map<String, Mark> marks = new TreeMap<>(lists);
    lower(marks, former.getOrDefault(listedUntil(time), Map.of()));
    return marks;
  }

  private static void lower(Map<String, Mark> marks, Map<String, Long> held) {
    marks.replaceAll(
        (name, mark) ->
            mark.holding(Math.min(mark.held, held.getOrDefault(name, mark.held)), mark.nextHeld));
  }

  /** The last time that has the same entries as this one. */
  long listedUntil(long time) {
    return Objects.requireNonNullElse(former.ceilingKey(time), Spans.DUSK);
  }

  long oldestNeeded(String list, Mark mark) {
    return Stream.concat(Stream.of(kept), former.values().stream())
        .map(held -> held.getOrDefault(list, mark.held))
        .reduce(mark.held, Math::min);
  }

  /** {@link #heldAt} is by another clock, so no entry may be let go on its account. */
  private void holdAnew(Map<String, Mark> marks) {
    lists.putAll(marks);
    lists.replaceAll((_, mark) -> mark.holding(mark.held, mark.held));
    heldAt = 0;
  }

  /**
   * Notes the answer to the tick that was last taken up.
   *
   * @param from the first of the times that it stands for
   * @param versions those of the named lists that it read, unless it was asked late
   */
  void answered(long from, Answer answer, WatchShape shape, Map<String, Version> versions) {
    Set<String> missing = Findings.missingFrom(answer);
    Set<String> members = new HashSet<>(missing);
    for (Answer.Covered covered : answer.manifest().covered()) {
      members.add(covered.site());
      if (toldAt != 0) {
        oweLateRecords(covered, shape, through);
      }
    }
    sites.keySet().retainAll(members);
    pay(former.isEmpty() ? from : Math.max(from, former.lastKey() + 1), through, missing);
    piecemeal.remove(Spans.DAWN, through - DAY_MILLIS);
    for (Span span : piecemeal.all()) {
      if (areOwedFor(span, missing)) {
        owed.add(span.from(), span.until());
        piecemeal.remove(span.from(), span.until());
      }
    }
    if (!shape.isDated()) {
      forget(Spans.DAWN, Spans.DUSK);
      sites.clear();
    }
    sites.forEach(
        (name, site) -> {
          site.isAway = missing.contains(name);
          if (site.isAway && site.unheardSince == 0) {
            site.unheardSince = toldAt == 0 ? through : toldAt;
          } else if (!site.isAway && site.unheardSince != 0) {
            site.owed.add(through - 1, through - 1);
          }
        });
    toldAt = through;
    setBackAt = hasSettled(through) ? 0 : setBackAt;
    if (answer.local()) {
      batch = answer.manifest().covered().getFirst().sequence();
      snapshot = answer.manifest().covered().getFirst().snapshot();
    }
    isAnswered = true;
    Spans due = due();
    setAside =
        Spans.of(
            setAside.all().stream()
                .flatMap(span -> due.within(span.from(), span.until()).stream())
                .toList());
    mayRetry = true;
    Spans toCome = due();
    toCome.add(through + 1, Spans.DUSK);
    checkpoints.removeIf(each -> !toCome.removeAll(each.times()));
    if (setBackAt == 0 && through >= heldAt && due.within(Spans.DAWN, heldAt).isEmpty()) {
      former.headMap(through - ReportedRows.HOLD_MILLIS).clear();
      if (heldAt != 0
          && !versions.isEmpty()
          && lists.values().stream().anyMatch(mark -> mark.held != mark.nextHeld)) {
        former.putIfAbsent(heldAt, Map.copyOf(Maps.transformValues(lists, Mark::held)));
      }
      heldAt = newestStored(answer);
      versions.forEach((name, version) -> hold(name, version.number()));
    }
  }

  /** Whether a clock that was set back has stayed so for long enough to be believed. */
  boolean hasSettled(long asOf) {
    return setBackAt != 0 && asOf - setBackAt >= ReportedRows.HOLD_MILLIS;
  }

  /** Records that are dated ahead are still unread. One that is far ahead counts for an hour. */
  private long newestStored(Answer answer) {
    return answer.manifest().covered().stream()
        .flatMap(site -> Stream.ofNullable(site.newestRecord()))
        .map(time -> Math.min(Timestamps.parse(time), through + ReportedRows.HOLD_MILLIS))
        .reduce(through, Math::max);
  }

  private void hold(String list, long number) {
    lists.computeIfPresent(list, (_, mark) -> mark.holding(mark.nextHeld, number));
  }

  /** The tick since which sites that have come back must tell what they have stored, or 0. */
  long unheardSince() {
    return sites.values().stream()
        .filter(site -> !site.isAway && site.unheardSince != 0)
        .mapToLong(site -> site.unheardSince)
        .min()
        .orElse(0);
  }

  /**
   * What to give a past tick as the earlier one. A site notes its batch under the time of any tick
   * that has one, so that must not be a time under which the account still needs an older batch.
   */
  long earlierFor(long asOf) {
    boolean isNeeded =
        asOf == toldAt || sites.values().stream().anyMatch(site -> site.unheardSince == asOf);
    return isNeeded ? 0 : Math.min(unheardSince(), asOf - 1);
  }

  /** Notes an answer about times that were owed. */
  void answeredAgain(Span span, Answer answer, WatchShape shape) {
    boolean wasAsked = earlierFor(span.until()) != 0;
    for (Answer.Covered covered : answer.manifest().covered()) {
      Site site = sites.get(covered.site());
      // A site tells only of records before the tick. It is owed for the later ones already.
      if (wasAsked
          && site != null
          && !site.isAway
          && site.unheardSince != 0
          && Math.min(site.unheardSince, through - 1) <= span.until()) {
        site.unheardSince = 0;
        oweLateRecords(covered, shape, span.until());
      }
    }
    boolean wasDue = !due().within(span.from(), span.until()).isEmpty();
    pay(span.from(), span.until(), Findings.missingFrom(answer));
    if (wasDue && !shape.isPerRecord() && !areOwedFor(span, Findings.missingFrom(answer))) {
      piecemeal.add(span.from(), span.until());
    }
  }

  private boolean areOwedFor(Span span, Set<String> names) {
    return names.stream()
        .map(sites::get)
        .allMatch(site -> site != null && !site.owed.within(span.from(), span.until()).isEmpty());
  }

  /** Notes that something past has been asked, with an answer or without. */
  void tried(Span span, boolean hasFailed) {
    unlikeSince = unlikeSince == span.until() && unlikeSince == through ? 0 : unlikeSince;
    if (!setAside.within(span.from(), span.until()).isEmpty()) {
      retriedUntil = span.until();
      mayRetry = !hasFailed;
    }
    if (hasFailed) {
      setAside.add(span.from(), span.until());
    }
    hasJustFailed = hasFailed;
    isTurnOfThePast = false;
  }

  /** Gives up what is due in a span. */
  void skip(Span span) {
    skipped.addAll(due().within(span.from(), span.until()));
    owed.remove(span.from(), span.until());
    sites.values().stream()
        .filter(site -> !site.isAway)
        .forEach(site -> site.owed.remove(span.from(), span.until()));
  }

  /** Gives up all that is owed, since no more will be asked. */
  void close() {
    sites.values().forEach(site -> site.isAway = false);
    skip(new Span(Spans.DAWN, Spans.DUSK));
  }

  /**
   * A sweep makes all of the past a question's business. Otherwise that begins with its first tick.
   */
  private void oweLateRecords(Answer.Covered covered, WatchShape shape, long asOf) {
    long earliest =
        lists.isEmpty()
            ? shape.window().filter(_ -> shape.isPerRecord()).map(this::firstRead).orElse(start)
            : Spans.DAWN;
    for (Answer.Gap late :
        Objects.requireNonNullElse(covered.lateRecords(), List.<Answer.Gap>of())) {
      long to = Timestamps.parse(late.to());
      long until =
          shape
              .window()
              .filter(_ -> !shape.isPerRecord())
              .map(each -> each.lastHolding(to, asOf))
              .orElse(to);
      site(covered.site())
          .owed
          .add(Math.max(earliest, Timestamps.parse(late.from())), Math.min(through, until));
    }
  }

  private long firstRead(Window window) {
    return window.first(start);
  }

  private void pay(long from, long until, Set<String> missing) {
    List<Span> common = owed.within(from, until);
    owed.remove(from, until);
    missing.forEach(name -> site(name).owed.addAll(common));
    sites.forEach(
        (name, site) -> {
          if (!missing.contains(name)) {
            site.owed.remove(from, until);
          }
        });
    sites.values().removeIf(site -> site.owed.isEmpty() && site.unheardSince == 0);
  }

  private void forget(long from, long until) {
    owed.remove(from, until);
    piecemeal.remove(from, until);
    sites.values().forEach(site -> site.owed.remove(from, until));
  }

  private Site site(String name) {
    return sites.computeIfAbsent(name, _ -> new Site());
  }
}
