package org.muster.ingest.files;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Remark;

/** Parses files ahead of their import, since a later record may show what earlier ones mean. */
final class Lookahead {
  private static final class Discarding implements RecordSink {
    @Override
    public void row(Row row) {}

    @Override
    public void remark(Remark remark) {}

    @Override
    public void runningTotal(RunningTotal total) {}

    @Override
    public void skipped() {}

    @Override
    public void malformed(String place, MalformedException problem) {}
  }

  private final LogFormat format;
  private final LogFiles scout = new LogFiles(LogFormat.NETFLOW, new Discarding());

  Lookahead(LogFormat format) {
    this.format = format;
  }

  void nameExporter(String address) {
    scout.nameExporter(address);
  }

  /** Tells the reader what a NetFlow file shows only further on. */
  void teach(LogFiles reader, Path path, LineOptions options) {
    if (format == LogFormat.NETFLOW) {
      parse(path, options, scout);
      reader.learnFrom(scout);
    }
  }

  /** Returns each {@code column=field} whose field some record of the file has. */
  Set<String> matchedMappings(Path path, LineOptions options) {
    LogFiles parser = new LogFiles(format, new Discarding());
    parse(path, options, parser);
    return Maps.filterValues(parser.mappingMatches(), matched -> matched).keySet();
  }

  /** Reads the file only for the sake of the options, which hear of its times. */
  void read(Path path, LineOptions options) {
    read(path, options, new Discarding());
  }

  void read(Path path, LineOptions options, RecordSink sink) {
    LogFiles parser = new LogFiles(format, sink);
    parser.learnFrom(scout);
    parse(path, options, parser);
  }

  /** Leaves a pipe alone, since it can be read only once. */
  private static void parse(Path path, LineOptions options, LogFiles parser) {
    if (Files.isRegularFile(path)) {
      try (InputStream in = Files.newInputStream(path)) {
        parser.read(path, in, options);
      } catch (IOException brokenFile) {
        // The import meets the same fault, and reports it.
      }
    }
  }
}
