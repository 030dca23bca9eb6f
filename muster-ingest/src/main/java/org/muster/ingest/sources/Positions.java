package org.muster.ingest.sources;

import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.Bookmark;
import org.muster.store.LogBatch;
import org.muster.store.SiteStore;

/** Keeps a {@link FileFollower}'s position in the store, in one transaction with its rows. */
record Positions(Path live, Rotations rotations, SiteStore store, SourceStatus status) {
  private static final int FINISHED_FILES_REMEMBERED = 8;

  /**
   * Marks the current file as finished. Files that are dropped from the list fall behind the
   * horizon, so they are still never read again.
   */
  Position finished(Position position) throws IOException {
    List<Fingerprint> finished = new ArrayList<>(position.getFinishedList());
    finished.add(position.getFile());
    long horizon = position.getHorizonMillis();
    if (finished.size() > FINISHED_FILES_REMEMBERED) {
      Optional<Rotations.Rotated> forgotten = rotations.find(finished.removeFirst());
      horizon = Math.max(horizon, forgotten.map(file -> file.modifiedMillis() + 1).orElse(0L));
    }
    return Position.newBuilder().addAllFinished(finished).setHorizonMillis(horizon).build();
  }

  Position committed() throws IOException {
    Optional<String> saved = store.position(sourceName());
    if (saved.isPresent()) {
      return Position.parseFrom(Base64.getDecoder().decode(saved.get()));
    }
    Position first = Position.newBuilder().setHorizonMillis(rotations.horizonMillis()).build();
    commit(new RowList(status), first);
    return first;
  }

  void commit(RowList batch, Position position) throws IOException {
    List<LogBatch> batches = new ArrayList<>();
    Multimaps.index(batch.rows, Row::table)
        .asMap()
        .forEach((table, rows) -> batches.add(LogBatch.of(table, rows)));
    LogBatch last = batches.isEmpty() ? LogBatch.of(Table.FLOWS, List.of()) : batches.removeLast();
    String text = Base64.getEncoder().encodeToString(position.toByteArray());
    batches.add(last.withBookmark(new Bookmark(sourceName(), text)));
    store.appendTogether(batches);
    status.stored(batch.rows.size());
  }

  private String sourceName() {
    return "file " + live;
  }
}
