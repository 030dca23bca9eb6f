package org.muster.ingest;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import org.muster.core.plan.Table;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.Replacement;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.BlocklistNotes;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.progress.ListEndings;
import org.muster.ingest.progress.RecordBatch;
import org.muster.ingest.progress.RecordIntake;
import org.muster.ingest.progress.ReplacementIntake;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;

/** Takes an import's batches as a peer does, without HTTP. */
public record LocalSite(SiteStore store) implements Importer.Site {
  @Override
  public Map<String, String> positions(Collection<String> names) throws IOException {
    return ListEndings.positionsIn(store)
        .positions(names.stream().filter(ImportedRecords::mayAskFor).toList());
  }

  @Override
  public Admitted send(RecordBatch batch) throws IOException {
    return new RecordIntake(store).take(ImportedRecords.of(batch));
  }

  @Override
  public Admitted replace(Path request) throws IOException {
    return ReplacementIntake.take(store, ByteSource.wrap(Files.readAllBytes(request)));
  }

  @Override
  public void replaceBlocklist(byte[] csv, BlocklistNotes notes) throws IOException {
    store.append(
        ListEndings.withNotes(LogBatch.ofCsv(Table.BLOCKLIST, ByteSource.wrap(csv)), notes));
  }

  /** Does what {@code muster import --replace} does. */
  public static Importer replacing(Importer importer, LineOptions options, Path... files)
      throws IOException {
    try (Replacement replacement = new Replacement()) {
      importer.gatherIn(replacement);
      for (Path file : files) {
        importer.read(file, options);
      }
      importer.finish();
      return importer;
    }
  }

  /** Leaves the store as an upgrade from state format 2 does, if its rows were imported. */
  public void forgetWhatFormat2DidNotKeep(Duration upgradedAfter) throws IOException, SQLException {
    rewriteLedger("NULL", "NULL", upgradedAfter);
  }

  /** Likewise, if they were followed. */
  public void forgetWhatFormat2DidNotKeep(Bookmark kept) throws IOException, SQLException {
    rewriteLedger("'" + kept.source() + "'", "'" + kept.position() + "'", Duration.ZERO);
  }

  private void rewriteLedger(String source, String position, Duration upgradedAfter)
      throws IOException, SQLException {
    try (Snapshot snapshot = SampleRows.pinInDatabase(store);
        Statement statement = snapshot.connection().createStatement()) {
      statement.execute(
          """
          UPDATE ledger SET newest_timely = NULL, source = %s, position = %s;
          DELETE FROM record_hashes;
          DELETE FROM upgrade;
          INSERT INTO upgrade VALUES (%d, %d)"""
              .formatted(
                  source,
                  position,
                  store.head().sequence(),
                  store.head().times().newestMillis() + upgradedAfter.toMillis()));
    }
  }
}
