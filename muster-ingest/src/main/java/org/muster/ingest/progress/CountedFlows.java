package org.muster.ingest.progress;

import static java.util.Objects.requireNonNullElse;
import static org.muster.ingest.TotalReport.JITTER_MILLIS;
import static org.muster.ingest.TotalReport.LONGEST_ROUND_MILLIS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.ingest.TotalReport;
import org.muster.ingest.progress.ImportNotes.EqualRows;
import org.muster.store.Bookmark;
import org.muster.store.EarlierRows;
import org.muster.store.SiteStore;

/**
 * Turns the running totals that an import sends into increments.
 *
 * <p>An exporter's totals are a log of their own for each direction and input interface. What has
 * been counted of a flow is the sum of that log's rows with the flow's addresses, ports and start.
 * So files may come in any order, by any number of commands, and more than once.
 */
public final class CountedFlows {
  private static final String EXACT_STARTS = KnownLog.PREFIX + "totals:";
  private static final String ROUGH_STARTS = KnownLog.PREFIX + "rough-totals:";

  /** The starts of one flow differ by whole seconds here: see {@link #aligned}. */
  private static final String ALIGNED_STARTS = KnownLog.PREFIX + "aligned-totals:";

  /** Most exporters report a flow that has been idle for this long. */
  private static final long USUAL_IDLE_MILLIS = 60_000;

  /** The addresses, ports and protocol of a flow. */
  public record Tuple(
      IpAddress source,
      IpAddress destination,
      @Nullable Integer sourcePort,
      @Nullable Integer destinationPort,
      int protocol) {
    public static Tuple of(Flow flow) {
      return new Tuple(
          flow.source(),
          flow.destination(),
          flow.sourcePort(),
          flow.destinationPort(),
          flow.protocol());
    }
  }

  private final String log;

  /** For each start, one row that has the sums of all, and the longest duration. */
  private final Map<Tuple, NavigableMap<Long, Flow>> counted = new HashMap<>();

  /** The starts of the rows that an earlier release stored, which are not aligned. */
  private final Set<Long> oldStarts = new HashSet<>();

  /** The flows that have several rows. The later ones' reports may have stated other starts. */
  private final Set<List<Object>> continued = new HashSet<>();

  /** The starts of rows from another command, where that or this one has left a flow open. */
  private final Set<Long> openStarts = new HashSet<>();

  /** The starts of all of this log's rows from another command. */
  private final Set<Long> startsOfOtherCommands = new HashSet<>();

  /** The starts of the rows that an earlier build stored for any of the exporter's interfaces. */
  private final Set<Long> undividedStarts = new HashSet<>();

  /** The rows that other commands have stored for the exporter's other input interfaces. */
  private final Map<Tuple, ListMultimap<String, Flow>> elsewhere = new HashMap<>();

  private final Bookmark bookmark;
  private final Progress progress;
  private final ImportNotes notes;
  private int ambiguous;

  CountedFlows(Bookmark bookmark, ImportNotes notes) throws IOException {
    this.bookmark = bookmark;
    this.notes = notes;
    log = bookmark.source();
    progress = progressOf(bookmark);
  }

  /** Names the log of an exporter's totals. */
  public static String logOf(TotalReport report) {
    return name(report.start(), report.observer());
  }

  /** Names the log in which earlier builds kept them, whatever their direction and interface. */
  public static String undividedLogOf(TotalReport report) {
    return name(report.start(), report.exporter());
  }

  private static String name(TotalReport.Start start, long hash) {
    String kind =
        switch (start) {
          case STATED -> EXACT_STARTS;
          case UNKNOWN -> EXACT_STARTS + "first-report-";
          case ROUGH -> ROUGH_STARTS;
          case BY_HEADER -> ALIGNED_STARTS;
        };
    return kind + HexFormat.of().toHexDigits(hash);
  }

  /**
   * Gives a start the milliseconds of the flow's uptime, where the message has none of its own.
   * That is no less true, and lets the site tell apart flows that began within a second.
   */
  public static Flow aligned(Flow total, TotalReport report) {
    long start = total.timeMillis();
    return report.start() == TotalReport.Start.BY_HEADER
        ? total.startingAt(start + Math.floorMod(report.startAsSent() - start, 1_000))
        : total;
  }

  static boolean isLogOfTotals(String log) {
    return Stream.of(EXACT_STARTS, ROUGH_STARTS, ALIGNED_STARTS).anyMatch(log::startsWith);
  }

  List<Flow> increments(List<Row> totals, SiteStore store) throws IOException {
    EqualRows choice = notes.getEqualRows();
    totals.forEach(total -> counted.putIfAbsent(Tuple.of((Flow) total), new TreeMap<>()));
    readStored(totals, store);
    List<Flow> increments = new ArrayList<>();
    Set<List<Object>> begunHere = new HashSet<>();
    for (Row row : totals) {
      Flow total = (Flow) row;
      // The decoder has told apart the flows of one batch.
      Stream<Flow> near =
          partsOf(total).stream()
              .filter(part -> apart(part, total) == 0 || !begunHere.contains(identity(part)))
              .sorted(Comparator.comparingLong(part -> apart(part, total)));
      List<Flow> parts = settle((isExact() ? near.limit(1) : near).toList(), total, choice);
      if (parts.isEmpty() && isLeftOutAsRerouted(total, choice)) {
        continue;
      }
      Flow added = parts.isEmpty() ? total : total.startingAt(parts.getFirst().timeMillis());
      if (choice == EqualRows.REFUSE && !parts.isEmpty() && isAmbiguous(parts.getFirst(), total)) {
        ambiguous++;
      }
      for (Flow part : parts) {
        added =
            added.withCounts(
                Math.max(0, added.packets() - part.packets()),
                Math.max(0, added.bytes() - part.bytes()));
      }
      if (parts.isEmpty()) {
        begunHere.add(identity(total));
      }
      if (parts.isEmpty() || added.packets() > 0 || added.bytes() > 0) {
        increments.add(added);
        count(added);
      }
    }
    return increments;
  }

  private void readStored(List<Row> totals, SiteStore store) throws IOException {
    EarlierRows stored = EarlierRows.oldOrOfKind(store, log);
    ListMultimap<Long, Flow> byBatch = ArrayListMultimap.create();
    stored.findWithin(reachMillis(), totals, (row, batch) -> byBatch.put(batch, (Flow) row));
    for (var batch : stored.batches(byBatch.keySet()).entrySet()) {
      Bookmark theirs = batch.getValue().bookmark();
      List<Flow> rows = byBatch.get(batch.getKey());
      List<Long> starts = rows.stream().map(Flow::timeMillis).toList();
      if (theirs == null) {
        rows.forEach(this::count);
        oldStarts.addAll(starts);
        continue;
      }
      Progress its = progressOf(theirs);
      boolean ofOtherCommand = its.getCommand() != progress.getCommand();
      if (theirs.source().equals(log)) {
        rows.forEach(this::count);
        openStarts.addAll(mayShareOpenFlows(its) ? starts : List.of());
        startsOfOtherCommands.addAll(ofOtherCommand ? starts : List.of());
      } else if (its.getVantage() == 0 && theirs.source().equals(notes.getUndividedLog())) {
        rows.forEach(this::count);
        undividedStarts.addAll(starts);
      } else if (ofOtherCommand && its.getVantage() == progress.getVantage()) {
        for (Flow row : rows) {
          elsewhere
              .computeIfAbsent(Tuple.of(row), _ -> ArrayListMultimap.create())
              .put(theirs.source(), row);
        }
      }
    }
  }

  /**
   * A flow whose input interface has changed between two commands has its rows in another log.
   * Within a command, the decoder has followed it.
   */
  private boolean isLeftOutAsRerouted(Flow total, EqualRows choice) {
    ListMultimap<String, Flow> logs = elsewhere.get(Tuple.of(total));
    if (choice == EqualRows.STORE
        || logs == null
        || logs.asMap().values().stream().noneMatch(rows -> mayBeRerouted(rows, total))) {
      return false;
    }
    if (choice == EqualRows.SKIP) {
      ambiguous++;
      return true;
    }
    throw new OverlapException(
        "The import was stopped, since a running total may go on from a stored one that has another"
            + " input interface. If it is the same flow, name the earlier files and these in"
            + " one command, in the order in which they were imported, or leave the flow out with"
            + " --equal-rows skip. If it is another, run it again with --equal-rows store.");
  }

  /** The first reports of a connection that comes in on two interfaces end at about one time. */
  private boolean mayBeRerouted(Collection<Flow> rows, Flow total) {
    List<Flow> same =
        rows.stream()
            .filter(
                row -> apart(row, total) <= JITTER_MILLIS || (!isExact() && areOneFlow(row, total)))
            .toList();
    return same.size() > 1
        || same.stream().anyMatch(row -> Math.abs(end(row) - end(total)) > LONGEST_ROUND_MILLIS);
  }

  private boolean isExact() {
    return log.startsWith(EXACT_STARTS);
  }

  /** Returns the batch's bookmark, with what the import should tell the operator. */
  Bookmark bookmark() {
    Bookmark noted = KnownLog.UNNAMED.movedTo(progress.toBuilder().setAmbiguous(ambiguous).build());
    return new Bookmark(log, noted.position(), bookmark.replaces());
  }

  private static Progress progressOf(Bookmark bookmark) throws IOException {
    return new KnownLog(bookmark.source(), bookmark.position()).progress();
  }

  private boolean mayShareOpenFlows(Progress theirs) {
    return theirs.getFirstReport() != progress.getFirstReport()
        && (theirs.getHasOpenFlows() || progress.getHasOpenFlows());
  }

  private boolean isAmbiguous(Flow part, Flow total) {
    return !areOneFlow(part, total)
        || undividedStarts.contains(part.timeMillis())
        || (notes.getMixed() && isExact() && apart(part, total) > 0);
  }

  /** Keeps those parts, of which the nearest is first, that are sure or that the operator wants. */
  private List<Flow> settle(List<Flow> parts, Flow total, EqualRows choice) {
    List<Flow> sure = parts.stream().filter(part -> !mayBeAnother(part, total)).toList();
    if (!sure.isEmpty() || parts.isEmpty() || choice == EqualRows.STORE) {
      return sure;
    }
    if (choice == EqualRows.SKIP) {
      return parts;
    }
    throw new OverlapException(
        "The import was stopped, since a running total is much like a stored one, but has another"
            + " start. If it is the same flow, run it again with --equal-rows skip. If it is another"
            + " interface's or the next on those ports, run it again with --equal-rows store.");
  }

  /**
   * Two interfaces may each report a flow, with stated starts and ends that hardly differ. A rough
   * start that has moved far may be that of the next flow.
   */
  private boolean mayBeAnother(Flow part, Flow total) {
    return isExact()
        ? apart(part, total) > 0
            && !continued.contains(identity(part))
            && Math.abs(end(part) - end(total)) <= JITTER_MILLIS
        : apart(part, total) > USUAL_IDLE_MILLIS || (notes.getMixed() && hasMoved(part, total));
  }

  /** Returns whether a long flow of another command began at nearly, but not quite, this uptime. */
  private boolean hasMoved(Flow part, Flow total) {
    return log.startsWith(ALIGNED_STARTS)
        && startsOfOtherCommands.contains(part.timeMillis())
        && apart(part, total) % 1_000 != 0
        && apart(part, total) <= 2 * JITTER_MILLIS
        && lasts(part)
        && lasts(total);
  }

  private static List<Object> identity(Flow flow) {
    return List.of(Tuple.of(flow), flow.timeMillis());
  }

  private void count(Flow flow) {
    NavigableMap<Long, Flow> starts = counted.get(Tuple.of(flow));
    if (starts != null) {
      if (starts.containsKey(flow.timeMillis())) {
        continued.add(identity(flow));
      }
      starts.merge(
          flow.timeMillis(),
          flow,
          (one, other) -> (duration(one) > duration(other) ? one.plus(other) : other.plus(one)));
    }
  }

  /** A rough start is late by as long as the flow had been idle when it was reported. */
  private long reachMillis() {
    return isExact() ? JITTER_MILLIS : TotalReport.LONGEST_PAUSE_MILLIS;
  }

  private List<Flow> partsOf(Flow total) {
    long start = total.timeMillis();
    long reach = reachMillis();
    Collection<Flow> near =
        counted
            .getOrDefault(Tuple.of(total), new TreeMap<>())
            .subMap(start - reach, true, start + reach, true)
            .values();
    List<Flow> parts = near.stream().filter(part -> areOneFlow(part, total)).toList();
    return parts.isEmpty()
        ? near.stream()
            .filter(part -> openStarts.contains(part.timeMillis()) || hasMoved(part, total))
            .filter(part -> mayGrowInto(part, total) || mayGrowInto(total, part))
            .toList()
        : parts;
  }

  private static boolean mayGrowInto(Flow one, Flow other) {
    return one.bytes() <= other.bytes() && duration(one) <= duration(other);
  }

  /** One exporter does not have two such flows at once, but short ones may follow each other. */
  private boolean areOneFlow(Flow one, Flow other) {
    long apart = apart(one, other);
    if (isExact()) {
      return apart == 0 || (lasts(one) && lasts(other));
    }
    if (log.startsWith(ALIGNED_STARTS)
        && apart % 1_000 != 0
        && !oldStarts.contains(one.timeMillis())) {
      return false;
    }
    Flow first = one.timeMillis() < other.timeMillis() ? one : other;
    boolean anyLasts = Math.max(duration(one), duration(other)) > 2 * JITTER_MILLIS;
    return apart == 0
        || (apart <= JITTER_MILLIS && anyLasts)
        || (first.durationMillis() != null && duration(first) > apart + JITTER_MILLIS);
  }

  private static long apart(Flow one, Flow other) {
    return Math.abs(one.timeMillis() - other.timeMillis());
  }

  private static long end(Flow flow) {
    return flow.timeMillis() + duration(flow);
  }

  private static boolean lasts(Flow flow) {
    return flow.durationMillis() != null && duration(flow) > 2 * JITTER_MILLIS;
  }

  private static long duration(Flow flow) {
    return requireNonNullElse(flow.durationMillis(), Integer.MAX_VALUE);
  }
}
