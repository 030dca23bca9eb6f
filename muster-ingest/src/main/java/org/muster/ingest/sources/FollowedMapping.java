package org.muster.ingest.sources;

import java.util.List;
import java.util.Map;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.FileRecord;
import org.muster.store.SiteStore;
import org.muster.store.errors.StoreException;

/** Judges a followed source's map by the records of all its files. One thread uses it. */
final class FollowedMapping {
  private final SourceStatus status;
  private final UnmappedRecords unmapped;
  private boolean allHaveMatched;

  FollowedMapping(SourceStatus ofSource, LineOptions options) {
    status = ofSource;
    unmapped = new UnmappedRecords(ofSource.name(), options.columns());
  }

  /**
   * Returns the records, which are held if no record so far has had one of the map's fields. Those
   * that waited for it are released first, so that a crash cannot lose the evidence.
   */
  List<FileRecord> judge(List<FileRecord> records, Map<String, Boolean> matches, SiteStore store)
      throws StoreException {
    if (matches.isEmpty() || records.stream().allMatch(record -> record.rows().isEmpty())) {
      return records;
    }
    status.mapped(status.name(), matches);
    List<String> unmatched =
        matches.keySet().stream()
            .filter(mapping -> !status.hasMatched(status.name(), mapping))
            .toList();
    if (unmatched.isEmpty() && !allHaveMatched) {
      unmapped.release(store, status);
    }
    allHaveMatched = unmatched.isEmpty();
    return records.stream().map(unmapped.holding(unmatched)).toList();
  }
}
