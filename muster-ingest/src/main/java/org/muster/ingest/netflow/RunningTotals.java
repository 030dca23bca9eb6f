package org.muster.ingest.netflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static org.muster.ingest.TotalReport.JITTER_MILLIS;
import static org.muster.ingest.TotalReport.LONGEST_PAUSE_MILLIS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.netflow.SavedTotals.Reason;
import org.muster.ingest.netflow.SavedTotals.Report;

/**
 * Turns the running totals of a flow that is reported several times into increments, so that each
 * packet counts once. It remembers the last totals of a bounded number of flows, and knows which
 * flows it may have forgotten. The next report of such a flow only says where to count from. {@link
 * Kinship} says which reports are of one flow.
 */
final class RunningTotals {
  private static final int MOST_FLOWS = 65_536;
  private static final int MOST_ENDED_FLOWS = 4_096;
  private static final int MOST_RECORDS = 65_536;
  private static final int MOST_EXPORTERS = 10_000;
  private static final int MOST_EVICTIONS_NOTED = 1 << 20;
  private static final double FALSE_EVICTIONS = 0.001;

  /** A report is compared with this many flows on each side of its start, so a flood is cheap. */
  private static final int MOST_NEIGHBOURS = 8;

  /** Stands for the time of the exporter's next report, which its own clock must give. */
  private static final long UNTIL_NEXT_REPORT = Long.MAX_VALUE;

  /** The counters of a record, in both directions. */
  record Volume(long packets, long bytes, long packetsBack, long bytesBack) {
    static final Volume NONE = new Volume(0, 0, 0, 0);

    boolean isEmpty() {
      return equals(NONE);
    }
  }

  /**
   * What a report adds to the earlier ones.
   *
   * @param base has the start and the observer that the flow's first report gave
   * @param kinship with the earlier report that is most like this one
   */
  record Increment(Report base, Volume added, Kinship kinship) {}

  private record Key(long series, long ownStart, long startAsSent, int port, long labels) {
    static final Comparator<Key> ORDER =
        comparingLong(Key::series)
            .thenComparingLong(Key::ownStart)
            .thenComparingLong(Key::startAsSent)
            .thenComparingInt(Key::port)
            .thenComparingLong(Key::labels);

    static Key of(Report report) {
      return new Key(
          report.getSeries(),
          report.getOwnStart(),
          report.getStartAsSent(),
          report.getPort(),
          report.getLabels());
    }
  }

  private record Match(Report last, Kinship kinship) {}

  /** The last report of each flow in {@link #open} and {@link #ended}. */
  private final NavigableMap<Key, Report> reported = new TreeMap<>(Key.ORDER);

  /** The flows that may go on, with the one that has been silent for longest first. */
  private final SequencedSet<Key> open = new LinkedHashSet<>();

  /** By their families, the last flows that have an ID and no start, and are said to go on. */
  private final Map<Long, Report> awaited = new HashMap<>();

  /** The last flows that ended, so that a report which the end has overtaken adds nothing. */
  private final SequencedSet<Key> ended = new LinkedHashSet<>();

  /** The hashes of the last records, so that a datagram which arrives twice adds nothing. */
  private final SequencedSet<Long> records = new LinkedHashSet<>();

  /** For each exporter, a time by its clock. Any flow that began before may have been forgotten. */
  private final Cache<Long, Long> forgottenBefore = forEachExporter();

  /** Likewise, but only for the series in {@link #evicted}. */
  private final Cache<Long, Long> evictedBefore = forEachExporter();

  private final Numbering numbering;
  private boolean held;
  private @Nullable BloomFilter<Long> evicted;
  private int evictions;
  private long unfinishedChanges;

  RunningTotals(Numbering numbering) {
    this.numbering = numbering;
  }

  /** Returns whether another exporter is known to have the address of a message. */
  boolean sharesItsAddress(Header header) {
    return numbering.isSeparate(header.exporter(), header.port());
  }

  /**
   * Returns what the totals add to the flow's last report. If any has fallen, this report is either
   * the older one and adds nothing, or the exporter has started counting again.
   *
   * @param offset where the record is in its set
   * @throws MalformedException if some of the totals may have been counted, and may not
   */
  Increment increment(Report next, int offset, Header header) {
    if (isCopy(sharesItsAddress(header) ? next : next.toBuilder().clearPort().build(), offset)) {
      return new Increment(next, Volume.NONE, Kinship.SAME);
    }
    forgottenBefore.asMap().replace(next.getExporter(), UNTIL_NEXT_REPORT, next.getExportMillis());
    Match match = match(next, header);
    Kinship kinship = match == null ? Kinship.OTHER : match.kinship();
    Report last = match == null || kinship == Kinship.ALIKE ? null : match.last();
    boolean forgotten = held || (last == null && mayBeForgotten(next));
    if (last != null && isOvertaken(next, last)) {
      return new Increment(last, Volume.NONE, kinship);
    }
    Report.Builder fresh =
        next.toBuilder().clearPackets().clearBytes().clearPacketsBack().clearBytesBack();
    boolean begins = last == null || Kinship.exceeds(last, next);
    Report base = begins ? fresh.build() : requireNonNull(last);
    if (!next.hasOwnStart() && (last == null) != (next.getReason() == Reason.ENDED)) {
      unfinishedChanges++;
    }
    if (last != null) {
      drop(Key.of(last));
    }
    remember(
        next.toBuilder()
            .setStartMillis(base.getStartMillis())
            .setObserver(base.getObserver())
            .setFirstStartAsSent(base.getFirstStartAsSent())
            .setContinued(!begins)
            .setStretch(header.stretch().id())
            .build());
    if (forgotten) {
      throw new MalformedException(
          DropReason.AMBIGUOUS, "a running total, of a flow whose earlier reports are not known");
    }
    return new Increment(base, since(base, next), kinship);
  }

  /** While this is set, nothing is counted. */
  void hold(boolean hold) {
    held = hold;
  }

  /** Notes that an exporter's earlier reports may have been counted, and are not known. */
  void forget(Exporter exporter) {
    forgottenBefore.put(hashOf(exporter), UNTIL_NEXT_REPORT);
  }

  /** Likewise for flows that {@link #unfinished} has named, however late their next reports are. */
  void forget(List<Long> unfinished) {
    for (long series : unfinished) {
      remember(Report.newBuilder().setSeries(series).setForgotten(true).build());
    }
  }

  /** Returns the series of the flows that have no start, and have not ended. */
  List<Long> unfinished() {
    return open.stream().filter(key -> key.startAsSent() == 0).map(Key::series).toList();
  }

  /** Returns a number that rises when such a flow begins or ends. */
  long unfinishedChanges() {
    return unfinishedChanges;
  }

  SavedTotals save() {
    dropEvictions();
    SavedTotals.Builder saved = SavedTotals.newBuilder();
    for (Key key : Iterables.concat(open, ended)) {
      // Messages are lost while the collector is stopped.
      saved.addReports(requireNonNull(reported.get(key)).toBuilder().clearStretch());
    }
    return saved.putAllForgottenBefore(forgottenBefore.asMap()).build();
  }

  void restore(SavedTotals saved) {
    saved.getReportsList().forEach(this::remember);
    forgottenBefore.putAll(saved.getForgottenBeforeMap());
  }

  static long hashOf(Exporter exporter) {
    String name = exporter.sender() + " " + exporter.version() + " " + exporter.domain();
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }

  /** Two records that are alike differ at least in their messages' numbers, or in their places. */
  private boolean isCopy(Report report, int offset) {
    long hash = Hashing.farmHashFingerprint64().hashBytes(report.toByteArray()).asLong() + offset;
    if (records.size() > MOST_RECORDS) {
      records.removeFirst();
    }
    return !records.add(hash);
  }

  /** Finds the flow that a report belongs to. The nearest start is the best. */
  private @Nullable Match match(Report next, Header header) {
    Key key = Key.of(next);
    long reach = next.hasOwnStart() ? JITTER_MILLIS : 0;
    Key from = new Key(key.series(), key.ownStart() - reach, Long.MIN_VALUE, 0, 0);
    Key to = new Key(key.series(), key.ownStart() + reach, Long.MAX_VALUE, Integer.MAX_VALUE, 0);
    if (from.ownStart() > to.ownStart()) {
      throw new MalformedException(DropReason.BAD_VALUE, "the flow's start is out of range");
    }
    Stream<Report> neighbours =
        Stream.of(
                reported.subMap(from, true, key, false).reversed(),
                reported.subMap(key, true, to, true))
            .flatMap(side -> side.values().stream().limit(MOST_NEIGHBOURS));
    // If a message was lost, it may have had that flow's end, and another ID is another flow.
    Stream<Report> renamed =
        Stream.ofNullable(awaited.get(next.getFamily()))
            .filter(last -> last.getStretch() == header.stretch().id());
    return Stream.concat(neighbours, renamed)
        .filter(last -> !last.getForgotten() && last.hasOwnStart() == next.hasOwnStart())
        .map(last -> new Match(last, kinship(last, next, header)))
        .filter(match -> match.kinship() != Kinship.OTHER)
        .min(
            comparing((Match match) -> match.kinship() == Kinship.ALIKE)
                .thenComparing(match -> match.last().getPort() != next.getPort())
                .thenComparing(match -> match.last().getSeries() != next.getSeries())
                .thenComparing(match -> match.last().getLabels() != next.getLabels())
                .thenComparing(match -> !Kinship.haveOneStart(match.last(), next))
                .thenComparingLong(match -> Math.abs(match.last().getOwnStart() - key.ownStart())))
        .orElse(null);
  }

  /** A report from another port is that of a second exporter, or of one whose port has changed. */
  private Kinship kinship(Report last, Report next, Header header) {
    Kinship kinship = Kinship.of(last, next, header.stretch());
    if (kinship == Kinship.OTHER
        || kinship == Kinship.ALIKE
        || last.getPort() == next.getPort()
        || last.getPort() == 0) {
      return kinship;
    }
    if (sharesItsAddress(header) && numbering.isSeparate(header.exporter(), last.getPort())) {
      return Kinship.OTHER;
    }
    boolean unnumbered =
        last.getSequence() == next.getSequence()
            && last.getExportMillis() != next.getExportMillis();
    if (unnumbered || last.getStretch() == header.stretch().id()) {
      return kinship;
    }
    boolean fallen = Kinship.exceeds(last, next) && Kinship.isAfter(next, last);
    return fallen ? Kinship.OTHER : Kinship.IN_DOUBT;
  }

  private static boolean isOvertaken(Report next, Report last) {
    boolean behind = Kinship.exceeds(last, next) || last.getReason() == Reason.ENDED;
    return behind && !Kinship.isAfter(next, last);
  }

  private boolean mayBeForgotten(Report report) {
    Report known = reported.get(Key.of(report));
    if (known == null) {
      known = reported.get(Key.of(report.toBuilder().clearPort().build()));
    }
    if (known == null && !report.hasOwnStart()) {
      known = reported.get(Key.of(report.toBuilder().clearPort().clearLabels().build()));
    }
    if (known != null) {
      return known.getForgotten();
    }
    // Without a start or a duration, the flow may have begun at any time since it was last due.
    boolean timeless = !report.hasOwnStart() && !report.hasDurationMillis();
    long began = report.getStartMillis() - (timeless ? LONGEST_PAUSE_MILLIS : 0);
    long exporter = report.getExporter();
    return began < forgottenBefore.asMap().getOrDefault(exporter, Long.MIN_VALUE)
        || (evicted != null
            && evicted.mightContain(report.getSeries())
            && ((timeless && report.getReason() != Reason.UNSTATED)
                || began < evictedBefore.asMap().getOrDefault(exporter, Long.MIN_VALUE)));
  }

  private void remember(Report report) {
    Key key = Key.of(report);
    drop(key);
    reported.put(key, report);
    (report.getReason() == Reason.ENDED ? ended : open).add(key);
    if (report.getSeries() != report.getFamily() && report.getReason() == Reason.GOES_ON) {
      awaited.put(report.getFamily(), report);
    }
    if (ended.size() > MOST_ENDED_FLOWS) {
      drop(ended.getFirst());
    }
    if (open.size() > MOST_FLOWS) {
      Report oldest = requireNonNull(reported.get(open.getFirst()));
      drop(Key.of(oldest));
      evict(oldest);
    }
  }

  private void drop(Key key) {
    Report report = reported.remove(key);
    if (report != null) {
      awaited.remove(report.getFamily(), report);
    }
    open.remove(key);
    ended.remove(key);
  }

  private void evict(Report oldest) {
    if (evictions == MOST_EVICTIONS_NOTED) {
      dropEvictions();
    }
    if (evicted == null) {
      evicted = BloomFilter.create(Funnels.longFunnel(), MOST_EVICTIONS_NOTED, FALSE_EVICTIONS);
    }
    evicted.put(oldest.getSeries());
    evictions++;
    long began = Math.min(oldest.getStartMillis(), oldest.getExportMillis());
    evictedBefore.asMap().merge(oldest.getExporter(), began + JITTER_MILLIS, Math::max);
  }

  private void dropEvictions() {
    for (Map.Entry<Long, Long> exporter : evictedBefore.asMap().entrySet()) {
      forgottenBefore.asMap().merge(exporter.getKey(), exporter.getValue(), Math::max);
    }
    evictedBefore.invalidateAll();
    evicted = null;
    evictions = 0;
  }

  private static Volume since(Report last, Report next) {
    return new Volume(
        next.getPackets() - last.getPackets(),
        next.getBytes() - last.getBytes(),
        next.getPacketsBack() - last.getPacketsBack(),
        next.getBytesBack() - last.getBytesBack());
  }

  private static Cache<Long, Long> forEachExporter() {
    return CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_EXPORTERS).build();
  }
}
