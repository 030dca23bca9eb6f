package org.muster.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.io.ByteStreams;
import com.google.common.io.CountingInputStream;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.TextInput;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.DelimitedText;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.LineReader;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.packets.PcapFile;
import org.muster.ingest.sflow.SflowDecoder;

/** Reads files of one format, in order. NetFlow templates carry over from one to the next. */
public final class LogFiles {
  private static final int LARGEST_RAW_FILE_BYTES = 64 << 20;
  private static final String PARQUET_MAGIC = "PAR1";

  private final LogFormat format;
  private final RecordSink sink;
  private final NetflowDecoder netflow;
  private final SenderMemory memory = new SenderMemory();
  private SflowDecoder sflow;
  private String name = "";

  /** The address of the router whose raw messages the files hold; empty if it is not known. */
  private String exporter = "";

  private @Nullable WholeLines table;
  private boolean mayBeRedated;
  private long fileMillis;

  private final Map<String, Boolean> mappingMatches = new LinkedHashMap<>();
  private @Nullable LineParser present;

  /** Serves NetFlow as its clock, by which data from an earlier file is late. */
  private long filesRead;

  public LogFiles(LogFormat format, RecordSink sink) {
    this.format = format;
    this.sink = sink;
    netflow = new NetflowDecoder(sink);
    sflow = new SflowDecoder(sink);
  }

  /** Reads the stream to its end. The file's name is used to say where a problem is. */
  public void read(Path file, InputStream raw, LineOptions options) throws IOException {
    name = file.toString();
    filesRead++;
    netflow.use(options.senders());
    table = null;
    fileMillis = options.clock().millis();
    mayBeRedated = !options.columns().timeFields().equals(ColumnMapping.NONE.timeFields());
    try (InputStream in = new BufferedInputStream(Compression.undo(raw))) {
      switch (format) {
        case NETFLOW, SFLOW -> {
          readDatagrams(in, options);
          netflow.endFile();
          sflow.reportGaps(Long.MAX_VALUE);
          sflow = new SflowDecoder(sink);
        }
        case CSV -> readCsv(in, options);
        case PARQUET -> readParquet(in, options);
        case AWS_VPC ->
            readVpcFlowLog(in, options.withColumns(options.columns().over(ColumnMapping.AWS_VPC)));
        case ZEEK, SURICATA, NETFILTER, PF, ASA, FORTIGATE, MIKROTIK, PROXMOX, PALOALTO ->
            readLines(new LineReader(TextInput.asUtf8(in)), file, options);
        case NFDUMP, JSONL ->
            readLines(LineReader.ofSavedText(TextInput.asUtf8(in)), file, options);
        case BLOCKLIST ->
            readLines(
                LineReader.ofSavedText(new WithoutZeros(TextInput.asUtf8(in))), file, options);
      }
    }
  }

  void learnFrom(LogFiles other) {
    netflow.learnFrom(other.netflow);
  }

  void nameExporter(String address) {
    exporter = address;
  }

  /** Returns whether the present file's times come from its date, or from a choice of fields. */
  boolean mayBeRedated() {
    return mayBeRedated;
  }

  long fileMillis() {
    return fileMillis;
  }

  /** Returns whether the last file was a table that may have been cut inside its last value. */
  boolean endsInAnOpenValue() {
    return table != null && table.endsInAnOpenValue();
  }

  /** Returns, for each {@code column=field}, whether any JSON record so far has had the field. */
  Map<String, Boolean> mappingMatches() {
    if (present != null) {
      present
          .mappingMatches()
          .forEach((mapping, has) -> mappingMatches.merge(mapping, has, Boolean::logicalOr));
    }
    return mappingMatches;
  }

  List<String> unmatchedMappings() {
    return List.copyOf(Maps.filterValues(mappingMatches(), matched -> !matched).keySet());
  }

  /** Reports NetFlow data whose template or options were in none of the files. */
  public void finish() {
    netflow.finish();
  }

  private void readLines(LineReader lines, Path file, LineOptions options) throws IOException {
    LineParser parser =
        format
            .newParser(String.valueOf(file.getFileName()), options)
            .knowing(memory.forTheNextFile());
    var _ = mappingMatches();
    present = parser;
    long count = 0;
    for (String line = lines.next(); line != null; line = lines.next()) {
      long number = ++count;
      parser.accept(line, () -> name + ":" + number, sink);
    }
    String rest = lines.rest();
    if (rest != null) {
      String place = name + ":" + (count + 1);
      sink.unterminated();
      parser.acceptUnterminated(rest, () -> place, sink);
    }
    if (parser.isInsideRecord()) {
      throw new IOException("it ends inside a record");
    }
  }

  private void readDatagrams(InputStream in, LineOptions options) throws IOException {
    if (PcapFile.starts(in)) {
      PcapFile.read(
          in,
          name,
          sink,
          (packet, place, payload, millis) ->
              decode(
                  packet.source().toString(),
                  requireNonNullElse(packet.sourcePort(), 0),
                  place,
                  payload,
                  millis));
      return;
    }
    byte[] bytes = ByteStreams.limit(in, LARGEST_RAW_FILE_BYTES + 1L).readAllBytes();
    if (bytes.length > LARGEST_RAW_FILE_BYTES) {
      throw new IOException("it is over 64 MB; send it to the site's collector instead");
    }
    mayBeRedated = format == LogFormat.SFLOW;
    decode(exporter, 0, name, ByteBuffer.wrap(bytes), options.clock().millis());
  }

  private void decode(
      String sender, int port, String place, ByteBuffer datagrams, long arrivalMillis) {
    if (format == LogFormat.SFLOW) {
      // The rows' time may be the file's, so they cannot stand for the datagrams.
      sink.begin(() -> SflowDecoder.textOf(datagrams));
      sflow.decode(sender, port, place, datagrams, arrivalMillis);
    } else {
      netflow.decode(sender, port, place, datagrams, filesRead);
    }
  }

  private void readVpcFlowLog(InputStream in, LineOptions options) throws IOException {
    in.mark(PARQUET_MAGIC.length());
    String start = new String(in.readNBytes(PARQUET_MAGIC.length()), UTF_8);
    in.reset();
    if (start.equals(PARQUET_MAGIC)) {
      readParquet(in, options);
    } else {
      readCsv(in, options);
    }
  }

  private void readCsv(InputStream text, LineOptions options) throws IOException {
    MalformedException cut =
        new MalformedException(
            DropReason.TRUNCATED, "the last line seems cut; end it if it is whole");
    CountingInputStream bytes = new CountingInputStream(text);
    table =
        new WholeLines(TextInput.asUtf8(bytes), bytes::getCount, () -> sink.malformed(name, cut));
    DelimitedText.read(new BufferedInputStream(table), name, options, sink);
  }

  private void readParquet(InputStream in, LineOptions options) throws IOException {
    Path scratch = Files.createTempDirectory("muster-import");
    try (InputStream csv = Compression.undo(Files.newInputStream(Parquet.toCsv(in, scratch)))) {
      readCsv(csv, options);
    } finally {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
