package org.muster.ingest.files;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.progress.FormerLog;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;

/** Reads a file ahead of its import, as far as a {@link FormerLog} may have stored it. */
final class FormerImport implements RecordSink {
  /** Ends the reading, which for most files is at their first row. */
  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final KnownLog.Finder site;
  private final String kind;
  private String record = "";
  private @Nullable FormerLog log;

  private FormerImport(KnownLog.Finder site, String kind) {
    this.site = site;
    this.kind = kind;
  }

  /** Returns the log that begins as the file does, once the two have been compared. */
  static Optional<FormerLog> find(KnownLog.Finder site, String kind, Consumer<RecordSink> reading) {
    FormerImport sink = new FormerImport(site, kind);
    try {
      reading.accept(sink);
      return Optional.empty();
    } catch (Enough _) {
      return Optional.ofNullable(sink.log);
    }
  }

  @Override
  public void begin(Supplier<String> text) {
    record = text.get();
  }

  @Override
  public void row(Row row) {
    if (!kind.equals(Importer.SUPPLEMENTS)) {
      add(row);
    }
  }

  /** An import brings withdrawn rows back, where a follower goes on after them. */
  private Map<String, String> intactParts(Collection<String> names) throws IOException {
    Map<String, String> asked = Maps.uniqueIndex(names, Bookmark::intactPartOf);
    return site.positions(asked.keySet()).entrySet().stream()
        .collect(toMap(found -> asked.get(found.getKey()), Map.Entry::getValue));
  }

  private void add(Row row) {
    try {
      log =
          log != null
              ? log
              : FormerLog.find(this::intactParts, kind, record).orElseThrow(Enough::new);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    log.add(record, row);
    if (log.isAtItsEnd()) {
      throw new Enough();
    }
  }

  @Override
  public void remark(Remark remark) {
    if (remark instanceof HeldRecord held) {
      held.rows().forEach(this::row);
    }
  }

  @Override
  public void supplement(Row row) {
    if (kind.equals(Importer.SUPPLEMENTS)) {
      add(row);
    }
  }

  @Override
  public void runningTotal(RunningTotal total) {}

  @Override
  public void skipped() {}

  @Override
  public void malformed(String place, MalformedException problem) {}
}
