package org.muster.ingest.files;

import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.store.CsvRows;

/** Reads files of one format, in order. NetFlow templates carry over from one to the next. */
public final class LogFiles {
  private static final int LARGEST_NETFLOW_FILE_BYTES = 64 << 20;

  private final LogFormat format;
  private final RecordSink sink;
  private final NetflowDecoder netflow;
  private String name = "";

  public LogFiles(LogFormat format, RecordSink sink) {
    this.format = format;
    this.sink = sink;
    netflow = new NetflowDecoder(sink);
  }

  /** Reads the stream to its end. The file's name is used to say where a problem is. */
  public void read(Path file, InputStream raw, LineOptions options) throws IOException {
    name = file.toString();
    try (InputStream in = Compression.undo(raw)) {
      switch (format) {
        case NETFLOW -> readMessages(in);
        case CSV -> readCsv(in);
        case PARQUET -> readParquet(in);
        case ZEEK, SURICATA, NETFILTER, PF, BLOCKLIST ->
            readLines(in, format.newParser(String.valueOf(file.getFileName()), options));
      }
    }
  }

  /** Reports NetFlow data whose template was in none of the files. */
  public void finish() {
    netflow.giveUpWaiting(Long.MAX_VALUE);
  }

  private void readLines(InputStream in, LineParser parser) throws IOException {
    LineReader lines = new LineReader(in);
    long count = 0;
    for (String line = lines.nextOrRest(); line != null; line = lines.nextOrRest()) {
      long number = ++count;
      parser.accept(line, () -> name + ":" + number, sink);
    }
  }

  private void readMessages(InputStream in) throws IOException {
    byte[] bytes = ByteStreams.limit(in, LARGEST_NETFLOW_FILE_BYTES + 1L).readAllBytes();
    if (bytes.length > LARGEST_NETFLOW_FILE_BYTES) {
      throw new IOException("it is over 64 MB; send it to the site's collector instead");
    }
    netflow.decode("", name, ByteBuffer.wrap(bytes), 0);
  }

  private void readCsv(InputStream in) {
    CsvRows.tolerant(
            in,
            bad ->
                sink.malformed(
                    name + ":" + bad.line(),
                    new MalformedException(DropReason.BAD_VALUE, bad.problem())))
        .forEachRemaining(sink::row);
  }

  private void readParquet(InputStream in) throws IOException {
    Path scratch = Files.createTempDirectory("muster-import");
    try (InputStream csv = Compression.undo(Files.newInputStream(Parquet.toCsv(in, scratch)))) {
      readCsv(csv);
    } finally {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
