package org.muster.cli.operating;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.display.StatusLine;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.ingest.DropReason;
import org.muster.ingest.RecordTally;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.files.Replacement;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.BlocklistNotes;
import org.muster.ingest.progress.RecordBatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description = "Load log files or blocklists into a site. They may be compressed.",
    footer = "%nAn import can be run again, also on a file that has grown: no row is stored twice.")
public final class ImportCommand implements Callable<Integer> {

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;
  @Mixin private SenderOptions senders;

  @Option(
      names = "--format",
      required = true,
      description =
          "zeek, suricata, netfilter (also ufw), pf, asa, fortigate, mikrotik, proxmox, paloalto,"
              + " netflow (also ipfix), sflow, nfdump, aws-vpc, csv, jsonl, parquet, or"
              + " blocklist, which replaces the site's list with the union of the files.")
  private String format;

  @Option(
      names = "--time-zone",
      description =
          "For times that have none. Default: this machine's, but UTC for csv, jsonl and parquet.")
  private @Nullable ZoneId zone;

  @Option(
      names = "--map",
      split = ",",
      paramLabel = "COLUMN=FIELD",
      description =
          "For csv, jsonl and parquet: the field that holds a column, as in ts=start,src_ip=source.ip.")
  private Map<String, String> columns = new HashMap<>();

  @Option(
      names = "--default-action",
      description = "For firewall lines whose prefix names no verdict. Default: report them.")
  private @Nullable String defaultAction;

  // Keeps replies that are exactly as large as their requests. It is off because some exporters
  // repeat one direction, which would be counted twice. Turn it on for the output of nfdump -b. The
  // gain was not measured. See journal/bugs/nfdump-equal-reply-dropped.md.
  @Option(
      names = "--two-way",
      description =
          "For nfdump: \"out\" counters that equal the \"in\" counters are a reply, as with"
              + " nfdump -b. Default: report them, since some exporters give one direction twice.")
  private boolean twoWay;

  @Option(
      names = "--device",
      paramLabel = "NAME",
      description =
          "The device that wrote the files, if another writes the very same lines. Records of"
              + " different devices are never taken for copies. Use it for all of a device's files.")
  private String device = "";

  // Shows what a zone, a mapping or a format makes of the files before any answer has them, for the
  // price of reading them once more. It is off because an import is meant to store. Turn it on for
  // a new kind of file. See journal/record-hashes.md.
  @Option(names = "--dry-run", description = "Say what would be stored, and store nothing.")
  private boolean dryRun;

  // Corrects an earlier import in one transaction. It is off because it withdraws stored rows. Turn
  // it on once the zone or the mapping has been corrected. See journal/undoing-and-replacing.md.
  @Option(
      names = "--replace",
      description =
          "Replace the rows that these records gave under another --time-zone, --map, --default-action, --exporter or --sampling.")
  private boolean replace;

  @Option(
      names = "--exporter",
      paramLabel = "ADDRESS",
      description =
          "For raw NetFlow messages: the router that sent them, so that its running totals are"
              + " kept apart from those of others. Use it for all of a router's files, or for none.")
  private @Nullable String exporter;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      converter = FileOrInput.class,
      description = "A file, or - for standard input.")
  private List<Path> files;

  private static final class FileOrInput implements ITypeConverter<Path> {
    @Override
    public Path convert(String name) {
      return name.equals("-") ? Importer.STANDARD_INPUT : Path.of(name);
    }
  }

  private record RemoteSite(MusterClient client) implements Importer.Site {
    @Override
    public Map<String, String> positions(Collection<String> names) throws IOException {
      return client.importProgress(names);
    }

    @Override
    public Admitted send(RecordBatch batch) throws IOException {
      return Admitted.parseFrom(client.importRecords(batch.toByteArray()));
    }

    @Override
    public Admitted replace(Path request) throws IOException {
      return Admitted.parseFrom(client.importReplacement(request));
    }

    @Override
    public void replaceBlocklist(byte[] csv, BlocklistNotes notes) throws IOException {
      client.importBlocklist(
          BodyPublishers.ofByteArray(csv),
          "import-" + notes.getImportId(),
          Base64.getEncoder().encodeToString(notes.toByteArray()));
    }
  }

  @Override
  public Integer call() throws IOException {
    LogFormat known = checkUsage();
    PrintWriter out = spec.commandLine().getOut();
    Importer importer = importAll(known);
    if (replace) {
      out.printf(Locale.ROOT, "%,d old rows withdrawn%n", importer.withdrawnRows());
    }
    RecordTally tally = importer.tally();
    out.println((dryRun ? "A dry run, which changed nothing: " : "") + tally.summary());
    if (dryRun) {
      importer.firstRow().ifPresent(row -> out.println("The first row: " + describe(row)));
    } else if (tally.stored() + tally.held() > 0) {
      out.println("To undo this: muster imports undo " + importer.id());
    }
    List<String> faults = faults(known, importer);
    if (!dryRun && known != LogFormat.BLOCKLIST && !peer.client().endImport()) {
      faults.add(
          "The records are stored, but other members have not noted them, so their loss could go"
              + " unnoticed. Keep the files, and import them again once the site reaches its pact.");
    }
    faults.forEach(spec.commandLine().getErr()::println);
    return faults.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static List<String> faults(LogFormat known, Importer importer) {
    RecordTally tally = importer.tally();
    List<String> faults = new ArrayList<>();
    if (importer.changedRecords() > 0) {
      faults.add(
          String.format(
              Locale.ROOT,
              "The site has %,d of these records with other values, as from another --time-zone or --map or in another year, and has kept those. To correct them, add --replace. If they are other events, add --device.",
              importer.changedRecords()));
    }
    if (importer.doubtfulCopies() > 0) {
      faults.add(
          String.format(
              Locale.ROOT,
              "%,d rows were left out as a copy of a stored log, but the two differ further on. If this is another device's log, undo this import, and repeat it with --device.",
              importer.doubtfulCopies()));
    }
    if (importer.firstRow().isPresent()) {
      for (String mapping : importer.unmatchedMappings()) {
        faults.add(
            "No record has the field of --map "
                + mapping
                + ". Correct it, or if the field is only rare, add |: to it.");
      }
    }
    if (tally.held() > 0) {
      faults.add(
          "Held records are in no answer until you decide about them: see muster held list.");
    }
    // An empty blocklist is a list too, and has replaced the site's.
    if (known == LogFormat.BLOCKLIST) {
      if (tally.unreadable() > 0) {
        faults.add("The new blocklist lacks the entries of the malformed lines.");
      }
    } else if (tally.stored() + tally.alreadyStored() + tally.erased() + tally.held() == 0) {
      faults.add("Nothing was stored: " + whyNothing(known, tally) + ".");
    }
    return faults;
  }

  private static String describe(Row row) {
    String values =
        Streams.zip(
                RowText.header(row.table()).stream(),
                RowText.format(row).stream(),
                (name, value) -> name + "=" + value)
            .collect(joining(" "));
    return CharMatcher.javaIsoControl().replaceFrom(values, '?');
  }

  private static String whyNothing(LogFormat known, RecordTally tally) {
    if (tally.expired() > 0) {
      return "the site's retention has already dropped the logs of that time";
    }
    if (known.isLineLog() && tally.malformed().containsKey(DropReason.NO_VERDICT)) {
      return "the lines name no verdict. If they all had the same one, give it with --default-action";
    }
    return tally.skipped() + tally.malformedInAll() == 0
        ? "the files hold no records"
        : "no record is a flow or a firewall event in the format "
            + known
            + ". Check --format against docs/ingest.md";
  }

  private Importer importAll(LogFormat known) throws IOException {
    long totalBytes = totalBytes();
    MusterClient client = peer.client();
    try (StatusLine status = new StatusLine(spec.commandLine().getErr(), StatusLine.isTerminal());
        Replacement replacement = replace ? new Replacement() : null) {
      Importer importer = new Importer(known, new RemoteSite(client), status::note);
      importer.nameDevice(device);
      importer.willRead(files);
      if (replacement != null) {
        importer.gatherIn(replacement);
      }
      if (dryRun) {
        importer.onlyTry();
      }
      if (exporter != null) {
        importer.nameExporter(IpAddress.parse(exporter));
      }
      status.follow(() -> progress(importer, totalBytes));
      ZoneId localZone =
          requireNonNullElse(zone, known.isTable() ? ZoneOffset.UTC : ZoneId.systemDefault());
      for (Path file : files) {
        // No line is later than the file's last change, which gives a syslog line its year.
        Clock clock = Clock.fixed(Files.getLastModifiedTime(file).toInstant(), localZone);
        LateLines late =
            zone == null && known.isLineLog() && Files.isRegularFile(file)
                ? LateLines.IN_A_FILE
                : LateLines.STORED;
        importer.read(
            file,
            new LineOptions(clock, defaultAction)
                .withColumns(ColumnMapping.of(columns))
                .withTwoWay(twoWay)
                .withSenders(senders.settings(known, late)));
      }
      importer.finish();
      return importer;
    }
  }

  private long totalBytes() throws IOException {
    long total = 0;
    for (Path file : files) {
      total += Files.size(file);
    }
    return total;
  }

  private static String progress(Importer importer, long totalBytes) {
    // A pipe has no size.
    String share =
        totalBytes == 0 ? "" : Math.min(100, 100 * importer.bytesRead() / totalBytes) + "%, ";
    return String.format(
        Locale.ROOT,
        "%s%,d MB read, %,d rows stored, %,d malformed",
        share,
        importer.bytesRead() >> 20,
        importer.tally().stored(),
        importer.tally().malformedInAll());
  }

  private LogFormat checkUsage() {
    if (defaultAction != null && !FirewallEvent.ACTIONS.contains(defaultAction)) {
      throw new ParameterException(
          spec.commandLine(), "The default action must be one of " + FirewallEvent.ACTIONS + ".");
    }
    try {
      LogFormat known = LogFormat.named(format);
      checkArgument(
          !(replace && dryRun), "A --dry-run needs no --replace to say what that would do");
      checkArgument(!replace || known != LogFormat.BLOCKLIST, "A blocklist needs no --replace");
      checkArgument(
          !replace
              || files.stream()
                  .allMatch(file -> Files.isRegularFile(file) || Files.notExists(file)),
          "--replace reads the files twice, so it takes no pipe");
      checkArgument(
          ColumnMapping.of(columns).isEmpty() || known.isTable(),
          "The format %s takes no --map",
          known);
      checkArgument(
          exporter == null || (known == LogFormat.NETFLOW && InetAddresses.isInetAddress(exporter)),
          "--exporter must be an address, and is only for the format netflow");
      var _ = senders.settings(known, LateLines.STORED);
      return known;
    } catch (IllegalArgumentException unknown) {
      throw new ParameterException(spec.commandLine(), unknown.getMessage() + ".");
    }
  }
}
