package org.muster.cli.operating;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.MusterClient;
import org.muster.client.display.StatusLine;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Schema;
import org.muster.ingest.DropReason;
import org.muster.ingest.RecordTally;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.ImportNotes.EqualRows;
import org.muster.store.Bookmark;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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

  @Option(
      names = "--format",
      required = true,
      description =
          "zeek, suricata, netfilter (also ufw), pf, asa, fortigate, mikrotik, proxmox, netflow"
              + " (also ipfix), sflow, nfdump, aws-vpc, csv, jsonl, parquet, or"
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

  // It lets an import through that the site would refuse; how often that happens was not measured.
  // It is off because a wrong choice loses rows or stores them twice, for good. Turn it on when a
  // refusal advises it, and you know whether the files overlap.
  // See journal/bugs/overlapping-imports-stored-twice.md.
  @Option(
      names = "--equal-rows",
      paramLabel = "skip|store",
      description =
          "For rows that equal those of another file, if the site cannot tell why: skip them if"
              + " the files overlap, or store them if they are another device's. Default: refuse.")
  private String equalRows = "refuse";

  @Option(
      names = "--exporter",
      paramLabel = "ADDRESS",
      description =
          "For raw NetFlow messages: the router that sent them, so that its running totals are"
              + " kept apart from those of others. Use it for all of a router's files, or for none.")
  private @Nullable String exporter;

  @Parameters(paramLabel = "FILE", arity = "1..*")
  private List<Path> files;

  private record RemoteSite(MusterClient client) implements Importer.Site {
    @Override
    public Map<String, String> positions(Collection<String> names) throws IOException {
      return client.importProgress(names);
    }

    @Override
    public Importer.Stored send(Table table, byte[] body, String key, @Nullable Bookmark bookmark)
        throws IOException {
      Optional<String> progress =
          Optional.ofNullable(bookmark)
              .map(mark -> mark.source() + " " + mark.position() + " " + mark.replaces());
      MusterClient.Imported taken =
          client.importBatch(Schema.name(table), BodyPublishers.ofByteArray(body), key, progress);
      return new Importer.Stored(taken.rows(), taken.expiredRows());
    }
  }

  @Override
  public Integer call() throws IOException {
    LogFormat known = checkUsage();
    RecordTally tally = importAll(known);
    spec.commandLine().getOut().println(tally.summary());
    // An empty blocklist is a list too, and has replaced the site's.
    if (tally.stored() + tally.alreadyStored() > 0 || known == LogFormat.BLOCKLIST) {
      return ExitCode.OK;
    }
    spec.commandLine().getErr().printf("Nothing was stored: %s.%n", whyNothing(known, tally));
    return ExitCode.SOFTWARE;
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

  private RecordTally importAll(LogFormat known) throws IOException {
    long totalBytes = totalBytes();
    MusterClient client = peer.client();
    try (StatusLine status = new StatusLine(spec.commandLine().getErr(), StatusLine.isTerminal())) {
      Importer importer = new Importer(known, new RemoteSite(client), status::note);
      importer.treatEqualRows(EqualRows.valueOf(Ascii.toUpperCase(equalRows)));
      if (exporter != null) {
        importer.nameExporter(IpAddress.parse(exporter));
      }
      status.follow(() -> progress(importer, totalBytes));
      ZoneId localZone =
          requireNonNullElse(zone, known.isTable() ? ZoneOffset.UTC : ZoneId.systemDefault());
      for (Path file : files) {
        // No line is later than the file's last change, which gives a syslog line its year.
        Clock clock = Clock.fixed(Files.getLastModifiedTime(file).toInstant(), localZone);
        importer.read(
            file,
            new LineOptions(clock, defaultAction)
                .withColumns(ColumnMapping.of(columns))
                .withTwoWay(twoWay));
      }
      importer.finish();
      return importer.tally();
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
          List.of("refuse", "skip", "store").contains(equalRows),
          "--equal-rows must be skip or store");
      checkArgument(
          ColumnMapping.of(columns).isEmpty() || known.isTable(),
          "The format %s takes no --map",
          known);
      checkArgument(
          exporter == null || (known == LogFormat.NETFLOW && InetAddresses.isInetAddress(exporter)),
          "--exporter must be an address, and is only for the format netflow");
      return known;
    } catch (IllegalArgumentException unknown) {
      throw new ParameterException(spec.commandLine(), unknown.getMessage() + ".");
    }
  }
}
