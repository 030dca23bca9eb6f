package org.muster.ingest.files;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.ingest.RecordTally;
import org.muster.ingest.progress.ImportNotes;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.Opening;
import org.muster.ingest.progress.Progress;
import org.muster.ingest.progress.RowKey;
import org.muster.ingest.progress.StoredRows;
import org.muster.ingest.progress.Trail;
import org.muster.store.Bookmark;

/**
 * The rows of one file that is being imported. Those that the site has already are passed over, and
 * must come from the very records that they came from before. The rest are sent.
 */
final class ImportedLog {
  private static final ImmutableList<Table> TABLES = ImmutableList.of(Table.FLOWS, Table.FIREWALL);
  private static final int ROWS_REMEMBERED = 200_000;
  private static final String CHANGED =
      "other records give rows now, so the file or the options have changed";

  /**
   * The record that a row came from.
   *
   * @param afterPiece if it began with a piece of another, the line that follows that
   */
  record Origin(String text, long hash, boolean unterminated, @Nullable String afterPiece) {
    static Origin of(String text, boolean unterminated) {
      return new Origin(text, Trail.hash(text), unterminated, null);
    }

    Origin withLineAfterPiece(String line) {
      return new Origin(text, hash, unterminated, line);
    }
  }

  private record Early(Origin origin, Row row) {}

  private final Path file;
  private final Importer.Site site;
  private final RecordTally tally;
  private final ImportNotes notes;
  private final Opening opening;
  private final Trail trail = new Trail(Progress.getDefaultInstance());
  private final Map<Table, Upload> uploads = new EnumMap<>(Table.class);

  /** The rows that wait until there are enough to tell which log this is. */
  private final List<Early> early = new ArrayList<>();

  /** How often each of the latest rows has come, by its key. Equal rows lie close together. */
  private final Map<Long, Integer> repeats =
      new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Integer> eldest) {
          return size() > ROWS_REMEMBERED;
        }
      };

  private KnownLog log = KnownLog.UNNAMED;

  /** What the site had before this import. */
  private Progress before = Progress.getDefaultInstance();

  private Trail trailBefore = new Trail(before);

  /** The rows that the site has, as this file gives them. */
  private final Trail repeated = new Trail(before);

  /** What it has now. */
  private Progress stored = before;

  ImportedLog(Path file, String kind, Importer.Site site, RecordTally tally, ImportNotes notes) {
    this.notes = notes;
    this.file = file;
    this.site = site;
    this.tally = tally;
    opening = new Opening(kind);
  }

  void addRecord(long hash) {
    opening.addRecord(hash);
  }

  void addRow(Origin origin, Row row) throws IOException {
    if (opening.isFull()) {
      take(origin, row);
      return;
    }
    opening.addRow(origin.text(), origin.hash(), row);
    early.add(new Early(origin, row));
    if (opening.isFull()) {
      identify();
    }
  }

  /** Sends the rest. The last batch tells the site that nothing more is to come. */
  void finish() throws IOException {
    if (!early.isEmpty()) {
      identify();
    }
    if (isBehind()) {
      throw refusal("it gives fewer rows than were stored then");
    }
    List<Table> waiting =
        uploads.keySet().stream().filter(table -> !upload(table).isEmpty()).toList();
    for (Table table : waiting) {
      send(table, table != waiting.getLast());
    }
    if (stored.getUnfinished()) {
      Bookmark bookmark = log.movedTo(trail.toProgress().setFollower(before.getFollower()).build());
      upload(Table.FLOWS).send(bookmark);
    }
  }

  private void identify() throws IOException {
    log = opening.identify(site);
    before = log.progress();
    stored = before;
    trailBefore = new Trail(before);
    for (Early waiting : early) {
      take(waiting.origin(), waiting.row());
    }
    early.clear();
  }

  private void take(Origin origin, Row row) throws IOException {
    Table table = row.table();
    trail.add(origin.hash(), row);
    if (origin.afterPiece() != null) {
      trail.afterPiece(origin.afterPiece());
    }
    int equalBefore = repeats.merge(RowKey.of(row), 1, Integer::sum) - 1;
    if (origin.unterminated()) {
      trail.cutAt(origin.text().length());
    }
    StoredRows had = storedBefore(table);
    if (trail.of(table).getCount() > had.getCount()) {
      if (!before.getUnfinished() && isBehind()) {
        throw refusal(CHANGED);
      }
      Upload upload = upload(table);
      upload.add(row, origin.hash(), equalBefore);
      upload.number(trail.rows() - 1);
      if (upload.isFull()) {
        send(table, true);
      }
      return;
    }
    repeated.add(trailBefore.hashAsStored(origin.text(), origin.hash()), row);
    StoredRows read = repeated.of(table);
    if (read.getCount() == had.getCount()) {
      if (!read.equals(had)) {
        throw refusal(CHANGED);
      }
      // From now on, a last line that has grown is known in full.
      stored = stored.toBuilder().putTables(table.getNumber(), trail.of(table)).build();
    }
    tally.addAlreadyStored(1);
  }

  private void send(Table table, boolean unfinished) throws IOException {
    stored =
        trail
            .toProgress()
            .clearTables()
            .putAllTables(stored.getTablesMap())
            .putTables(table.getNumber(), trail.of(table))
            .setUnfinished(unfinished)
            .setFollower(before.getFollower())
            .build();
    Bookmark bookmark = log.movedTo(stored);
    upload(table).send(bookmark);
    log = new KnownLog(log.name(), bookmark.position());
  }

  /** Returns whether the site has rows of this log that the file has not given yet. */
  private boolean isBehind() {
    return TABLES.stream()
        .anyMatch(table -> trail.of(table).getCount() < storedBefore(table).getCount());
  }

  private StoredRows storedBefore(Table table) {
    return before.getTablesOrDefault(table.getNumber(), StoredRows.getDefaultInstance());
  }

  private Upload upload(Table table) {
    return uploads.computeIfAbsent(table, _ -> new Upload(table, site, tally, notes));
  }

  private IOException refusal(String why) {
    return new IOException(
        ("The site has stored %s before, but %s. The import was stopped, so that no row counts"
                + " twice. Put the records that are still missing, and a header if the format has"
                + " one, into a file of their own, and import that.")
            .formatted(file, why));
  }
}
