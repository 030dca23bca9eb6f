package org.muster.ingest.totals;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.muster.store.errors.NotReplacedException;
import org.muster.store.repeats.ImportedReports;
import org.muster.store.repeats.ImportedReports.Counted;
import org.muster.store.writing.Transaction;

/** Finds the batches in which earlier imports have counted a replacement's running totals. */
public final class ReplacedTotals {
  private final ImportedReports site;
  private final LongStream.Builder records = LongStream.builder();
  private final Set<Long> batches = new TreeSet<>();

  public ReplacedTotals(Transaction transaction) throws SQLException {
    site = new ImportedReports(transaction);
  }

  public void add(TotalsBatch totals) throws SQLException {
    List<Report> reports = totals.reports();
    if (reports.isEmpty()) {
      return;
    }
    ListMultimap<Long, Counted> byWording =
        Multimaps.index(
            site.withWordings(Lists.transform(reports, Report::getWording)), Counted::wording);
    for (Report report : reports) {
      for (Counted original : originalsOf(report, byWording.get(report.getWording()))) {
        records.add(original.record());
        batches.add(original.batch());
      }
    }
  }

  /** Throws unless the reports that were added can stand in for all that the batches counted. */
  public Set<Long> batches() throws SQLException {
    long[] given = records.build().sorted().toArray();
    for (long batch : batches) {
      if (site.in(batch).stream().anyMatch(old -> Arrays.binarySearch(given, old.record()) < 0)) {
        throw new NotReplacedException(
            "batch %d also has running totals that these files do not give. Import the whole file."
                .formatted(batch));
      }
    }
    Optional<String> later = site.sourceThatGoesOnFrom(batches);
    if (later.isPresent()) {
      throw new NotReplacedException(
          "the running totals of %s go on from those of these files. Name the later files too, or withdraw their batches first."
              .formatted(later.get()));
    }
    return batches;
  }

  private static List<Counted> originalsOf(Report report, List<Counted> alike) {
    List<Counted> ofItsExporter =
        alike.stream().filter(old -> old.record() == report.getRecord()).toList();
    if (!ofItsExporter.isEmpty()) {
      return ofItsExporter;
    }
    if (alike.stream().map(Counted::record).distinct().count() > 1) {
      throw new NotReplacedException(
          "the site has these running totals under several other exporters. Undo the wrong import: see muster imports list.");
    }
    return alike;
  }
}
