package org.muster.ingest.files;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordTally;
import org.muster.ingest.TotalReport;
import org.muster.ingest.progress.CountedFlows;
import org.muster.ingest.progress.ImportNotes;
import org.muster.ingest.progress.ImportNotes.EqualRows;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.Progress;
import org.muster.ingest.progress.Trail;

/**
 * The rows of one import whose exporters send only running totals. They are sent as totals, since
 * the site alone knows what it has counted of each flow: see {@link CountedFlows}.
 */
final class ImportedTotals {
  private static final int ROWS_PER_BATCH = 20_000;
  private static final int FLOWS_REMEMBERED = 65_536;

  private record Key(String log, long startMillis, CountedFlows.Tuple tuple) {}

  /**
   * What the reports with one key add up to.
   *
   * @param file the number of the last report's file
   * @param records the hashes of the reports that were sent in the same second as the last
   */
  private record Sum(Flow flow, int file, long exportMillis, Set<Long> records) {}

  private final Importer.Site site;
  private final RecordTally tally;
  private final BiConsumer<String, MalformedException> problems;
  private final ListMultimap<String, Flow> waiting =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();

  /** Two flows may have one start, and a counter may begin again. The site is sent their sum. */
  private final Cache<Key, Sum> sums =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(FLOWS_REMEMBERED).build();

  /** For each log, how this import began it, and how far it has got. */
  private final Map<String, Progress.Builder> reports = new HashMap<>();

  private final Set<String> checked = new HashSet<>();

  /** The elusive flows that have not ended, by their logs. */
  private final SetMultimap<String, Key> open = HashMultimap.create();

  /** The logs in which flows may differ by something that the site does not store. */
  private final Set<String> mixed = new HashSet<>();

  /** For each log, the one in which earlier builds kept all of its exporter's totals. */
  private final Map<String, String> undividedLogs = new HashMap<>();

  private long command;
  private int file;
  private EqualRows equalRows = EqualRows.REFUSE;

  ImportedTotals(
      Importer.Site site, RecordTally tally, BiConsumer<String, MalformedException> problems) {
    this.problems = problems;
    this.site = site;
    this.tally = tally;
  }

  void add(TotalReport report, long record, Flow asDecoded, Flow added, EqualRows choice)
      throws IOException {
    String log = CountedFlows.logOf(report);
    equalRows = choice;
    command = reports.isEmpty() ? record : command;
    undividedLogs.computeIfAbsent(log, _ -> CountedFlows.undividedLogOf(report));
    Progress.Builder mine =
        reports.computeIfAbsent(
            log, _ -> Progress.newBuilder().setFirstReport(record).setVantage(report.vantage()));
    if (report.start() == TotalReport.Start.UNKNOWN && checked.add(log)) {
      checkStandsAlone(log, mine, report.exportMillis());
    }
    mine.setReportedMillis(Math.max(mine.getReportedMillis(), report.exportMillis()));
    Flow total = CountedFlows.aligned(asDecoded, report);
    Key key = new Key(log, total.timeMillis(), CountedFlows.Tuple.of(total));
    Sum before = sums.getIfPresent(key);
    Flow sum = total;
    Set<Long> records = new HashSet<>();
    if (before != null) {
      boolean sameSecond = before.exportMillis() == report.exportMillis();
      // Another file may repeat this one. But a second's reports may also lie in two files.
      if (before.file() == file || (sameSecond && !before.records().contains(record))) {
        sum = total.withCounts(added.packets(), added.bytes()).plus(before.flow());
        records = sameSecond ? before.records() : records;
      }
    }
    records.add(record);
    sums.put(key, new Sum(sum, file, report.exportMillis(), records));
    waiting.put(log, sum);
    note(report, total);
    if (waiting.size() >= ROWS_PER_BATCH) {
      send();
    }
  }

  /** Notes a report, whether or not it adds anything. */
  void note(TotalReport report, Flow flow) {
    String log = CountedFlows.logOf(report);
    if (!report.singlesOut()) {
      mixed.add(log);
    }
    // Once the set is full it stays so, since it no longer has every open flow.
    Set<Key> flows = open.get(log);
    if (flows.size() == FLOWS_REMEMBERED) {
      return;
    }
    Key key = new Key(log, flow.timeMillis(), CountedFlows.Tuple.of(flow));
    if (report.elusive()) {
      flows.add(key);
    } else if (flows.remove(key)
        && report.start() == TotalReport.Start.UNKNOWN
        && !waiting.containsKey(log)) {
      // This adds nothing, but takes the news to the log's bookmark.
      waiting.put(log, flow.withCounts(0, 0));
    }
  }

  void finishFile() throws IOException {
    send();
    file++;
  }

  /**
   * A flow without a start gets the time of its first report. So the site can find what it has
   * counted of it only if this import begins where the last one did. Otherwise it must begin well
   * after that one, whose flows must have ended.
   */
  private void checkStandsAlone(String log, Progress.Builder mine, long exportMillis)
      throws IOException {
    Progress last = known(log).progress();
    long first = mine.getFirstReport();
    if (last.getReportedMillis() == 0) {
      Progress undivided = known(requireNonNull(undividedLogs.get(log))).progress();
      last = undivided.getVantage() == 0 ? undivided : last;
      first = command;
    }
    if (last.getFirstReport() == first || last.getReportedMillis() == 0) {
      return;
    }
    if (equalRows != EqualRows.STORE
        && (last.getHasOpenFlows()
            || exportMillis <= last.getReportedMillis() + TotalReport.LONGEST_PAUSE_MILLIS)) {
      throw new IOException(
          "The import was stopped, so that no byte counts twice. An exporter sends running totals"
              + " without a start, which may go on from those of an earlier import. Name the files"
              + " of that import again, and then the later ones, in order and in one command. If"
              + " the files have no flow in common with it, add --equal-rows store.");
    }
    mine.setHasOpenFlows(last.getHasOpenFlows());
  }

  private KnownLog known(String name) throws IOException {
    return new KnownLog(name, site.positions(List.of(name)).getOrDefault(name, ""));
  }

  /** A bookmark tells the site whose rows they are, and keeps two imports from counting at once. */
  private void send() throws IOException {
    for (String name : waiting.keySet()) {
      KnownLog log = known(name);
      Trail trail = new Trail(log.progress());
      Upload upload =
          new Upload(
              Table.FLOWS,
              site,
              tally,
              ImportNotes.newBuilder()
                  .setEqualRows(equalRows)
                  .setMixed(mixed.contains(name))
                  .setUndividedLog(requireNonNull(undividedLogs.get(name)))
                  .build());
      for (Flow total : waiting.get(name)) {
        trail.add(0, total);
        upload.add(total);
      }
      Progress.Builder mine = requireNonNull(reports.get(name));
      long newest = Math.max(mine.getReportedMillis(), log.progress().getReportedMillis());
      upload.send(
          log.movedTo(
              trail
                  .toProgress()
                  .setFirstReport(mine.getFirstReport())
                  .setCommand(command)
                  .setVantage(mine.getVantage())
                  .setReportedMillis(newest)
                  .setHasOpenFlows(
                      mine.getHasOpenFlows()
                          || open.containsKey(name)
                          || (newest > mine.getReportedMillis()
                              && log.progress().getHasOpenFlows()))
                  .build()));
      reportAmbiguous(known(name).progress().getAmbiguous());
    }
    waiting.clear();
  }

  private void reportAmbiguous(int count) {
    for (int i = 0; i < count; i++) {
      problems.accept(
          "a running total",
          new MalformedException(
              DropReason.AMBIGUOUS,
              "it may be another flow than a stored one, and only what it adds to that was stored"));
    }
  }
}
