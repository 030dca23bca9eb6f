package org.muster.ingest.sources;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.files.LogFiles;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.ListWording;
import org.muster.store.batches.Remark;

/** What reading one blocklist has shown. Its entries are handed on, and not kept. */
final class BlocklistFile implements RecordSink {
  /** A blocklist has neither times nor verdicts. */
  private static final LineOptions OPTIONS = new LineOptions(Clock.systemUTC(), null);

  private final Consumer<Row> entries;
  private final RecordSink counts;
  private final List<Remark> inDoubt = new ArrayList<>();
  private final ListWording wording = new ListWording();
  private boolean unterminated;
  private boolean isOfAFeed;

  private BlocklistFile(Consumer<Row> entries, @Nullable SourceStatus status) {
    this.entries = entries;
    counts = new RowList(status);
  }

  /** Reads the file, and counts nothing. A failure calls it by this name. */
  static BlocklistFile survey(Path file, String name, Consumer<IpNetwork> networks)
      throws IOException {
    Consumer<Row> entries = row -> networks.accept(((BlockedNetwork) row).network());
    return new BlocklistFile(entries, null).readFrom(file, name);
  }

  static BlocklistFile read(
      Path file, boolean isOfAFeed, Consumer<Row> entries, SourceStatus status) throws IOException {
    BlocklistFile found = new BlocklistFile(entries, status);
    found.isOfAFeed = isOfAFeed;
    return found.readFrom(file, file.toString());
  }

  private BlocklistFile readFrom(Path file, String name) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      new LogFiles(LogFormat.BLOCKLIST, this).read(file, in, OPTIONS);
      return this;
    } catch (IOException e) {
      throw new IOException(
          "%s cannot be read, so the last list stays in force: %s".formatted(name, e.getMessage()),
          e);
    }
  }

  ListWording wording() {
    return wording;
  }

  boolean isUnterminated() {
    return unterminated;
  }

  /** Returns the last entry, if that may be cut. */
  List<Remark> inDoubt() {
    return inDoubt;
  }

  @Override
  public void begin(Supplier<String> record) {
    wording.begin(record.get());
  }

  @Override
  public void unterminated() {
    unterminated = true;
    wording.unterminated();
  }

  @Override
  public void row(Row row) {
    Interruption.check();
    wording.entry();
    entries.accept(row);
  }

  @Override
  public void remark(Remark remark) {
    wording.held(remark);
    inDoubt.add(remark);
  }

  @Override
  public void skipped() {
    Interruption.check();
    counts.skipped();
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    Interruption.check();
    wording.malformed(problem);
    // A feed's line may repeat its key.
    counts.malformed(place, isOfAFeed ? problem.withoutDetail() : problem);
  }
}
