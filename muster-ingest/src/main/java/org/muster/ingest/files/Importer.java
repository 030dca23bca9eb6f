package org.muster.ingest.files;

import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.RecordTally;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.BadRowException;

/** Decodes files where they lie, and sends their rows to a peer. */
public final class Importer implements RecordSink {
  private static final int PROBLEMS_SHOWN_FOR_A_REASON = 10;

  private final LogFormat format;
  private final Upload.Destination destination;
  private final Consumer<String> problems;
  private final LogFiles reader;
  private final Map<Table, Upload> uploads = new EnumMap<>(Table.class);
  private final RecordTally tally = new RecordTally();
  private volatile CountingInputStream file =
      new CountingInputStream(InputStream.nullInputStream());
  private volatile long bytesOfEarlierFiles;
  private long rowsRead;

  /**
   * @param problems hears of the first few malformed records of each reason, and of logs that give
   *     no row
   */
  public Importer(LogFormat format, Upload.Destination destination, Consumer<String> problems) {
    this.format = format;
    this.destination = destination;
    this.problems = problems;
    reader = new LogFiles(format, this);
  }

  /** Returns the counts so far. They may be read while the import runs. */
  public RecordTally tally() {
    return tally;
  }

  /**
   * Returns roughly how many bytes of the files have been read, before decompression. It may be
   * called while the import runs.
   */
  public long bytesRead() {
    return bytesOfEarlierFiles + file.getCount();
  }

  public void read(Path path, LineOptions options) throws IOException {
    long rowsBefore = rowsRead;
    long malformedBefore = tally.malformedInAll();
    bytesOfEarlierFiles = bytesRead();
    try (InputStream in = Files.newInputStream(path)) {
      file = new CountingInputStream(in);
      readOpen(path, options);
    }
    if (format == LogFormat.BLOCKLIST
        && rowsRead == rowsBefore
        && tally.malformedInAll() > malformedBefore) {
      throw new IOException(path + " is no blocklist, so the site's own has been left as it was.");
    }
    if (format.isLineLog() && rowsRead == rowsBefore) {
      problems.accept(path + ": no line of it gave a row");
    }
    finishLogs();
  }

  /** Replaces the blocklist, if the files held one, with the union of them all. */
  public void finish() throws IOException {
    reader.finish();
    if (format == LogFormat.BLOCKLIST || uploads.containsKey(Table.BLOCKLIST)) {
      upload(Table.BLOCKLIST).finish();
    }
  }

  @Override
  public void row(Row row) {
    rowsRead++;
    try {
      upload(row.table()).add(row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void skipped() {
    tally.addSkipped();
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    if (tally.addMalformed(place, problem) <= PROBLEMS_SHOWN_FOR_A_REASON) {
      problems.accept(RecordTally.describe(place, problem));
    }
  }

  /**
   * Reads one file. The unsent rows of a broken file are held back, so that a mended copy gives the
   * same batches.
   */
  private void readOpen(Path path, LineOptions options) throws IOException {
    try {
      reader.read(path, file, options);
    } catch (IOException | BadRowException e) {
      throw new IOException(
          "Cannot read %s to its end: %s. Mend it and import it again; no row will count twice."
              .formatted(path, e.getMessage() == null ? "it is cut short" : e.getMessage()),
          e);
    }
  }

  private void finishLogs() throws IOException {
    for (Map.Entry<Table, Upload> upload : uploads.entrySet()) {
      if (upload.getKey() != Table.BLOCKLIST) {
        upload.getValue().finish();
      }
    }
  }

  private Upload upload(Table table) {
    return uploads.computeIfAbsent(table, _ -> new Upload(table, destination, tally));
  }
}
