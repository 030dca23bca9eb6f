package org.muster.ingest;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.ingest.files.LogFiles;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Settlement;

/** A sink that keeps everything. */
public final class Findings implements RecordSink {
  public static final Path SAMPLES = Path.of("muster-ingest/src/test/resources/samples");
  public static final LineOptions OPTIONS =
      new LineOptions(Clock.fixed(Instant.parse("2027-01-04T12:00:00Z"), ZoneOffset.UTC), "drop");

  public final List<Row> rows = new ArrayList<>();
  public final List<Remark> remarks = new ArrayList<>();
  public final List<String> problems = new ArrayList<>();
  public final List<RunningTotal> totals = new ArrayList<>();
  public final List<Flow> open = new ArrayList<>();
  public final Set<Setting> lacked = EnumSet.noneOf(Setting.class);
  public int skipped;

  /** The records that are still held. The rows of released ones are among the others. */
  public final List<HeldRecord> held = new ArrayList<>();

  /**
   * The settings of all exporters, as an operator writes them: {@code sampling=10 times=export}.
   */
  public static SenderSettings stating(String settings) {
    Map<String, String> values =
        Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(settings);
    String oneDevice = values.get("one_device");
    return new SenderSettings(
        SenderSettings.LateLines.STORED,
        values.get("header"),
        Map.of(
            "",
            ExporterSettings.parse(
                values.get("out_counters"),
                values.get("sampling"),
                oneDevice == null ? null : Boolean.valueOf(oneDevice),
                values.get("times"),
                values.containsKey("exact_starts"))));
  }

  /** Reads files in order; relative paths are among the samples. */
  public static Findings of(LogFormat format, String... files) throws IOException {
    return of(format, OPTIONS, files);
  }

  public static Findings of(LogFormat format, LineOptions options, String... files)
      throws IOException {
    Findings findings = new Findings();
    LogFiles reader = new LogFiles(format, findings);
    for (String name : files) {
      Path file = SAMPLES.resolve(name);
      try (InputStream in = Files.newInputStream(file)) {
        reader.read(file.getFileName(), in, options);
      }
    }
    reader.finish();
    return findings;
  }

  @Override
  public void row(Row row) {
    rows.add(row);
  }

  @Override
  public void remark(Remark remark) {
    remarks.add(remark);
    if (remark instanceof HeldRecord record) {
      held.add(record);
    } else if (remark instanceof Settlement evidence) {
      Predicate<HeldRecord> settled =
          record ->
              record.cause() == evidence.cause() && record.subject().equals(evidence.subject());
      if (evidence.stores()) {
        held.stream().filter(settled).forEach(record -> rows.addAll(record.rows()));
      }
      held.removeIf(settled);
    }
  }

  /** Its rows are those of a flow's only report. */
  @Override
  public void runningTotal(RunningTotal total) {
    totals.add(total);
    rows.addAll(total.rows());
  }

  @Override
  public void openFlow(Flow report) {
    open.add(report);
  }

  @Override
  public void lacks(String sender, Setting setting) {
    lacked.add(setting);
  }

  /** The cause of each gap and doubt. */
  public List<GapCause> gaps() {
    return remarks.stream().filter(Gap.class::isInstance).map(gap -> ((Gap) gap).cause()).toList();
  }

  @Override
  public void skipped() {
    skipped++;
  }

  @Override
  public void malformed(String place, MalformedException problem) {
    problems.add(RecordTally.describe(place, problem));
  }

  /** Each row with its fields in the order of the schema. */
  public List<String> lines() {
    return rows.stream().map(row -> String.join(",", RowText.format(row))).toList();
  }

  public long sum(ToLongFunction<Flow> column) {
    return rows.stream()
        .filter(Flow.class::isInstance)
        .map(Flow.class::cast)
        .mapToLong(column)
        .sum();
  }
}
