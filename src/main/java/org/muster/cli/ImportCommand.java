package org.muster.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.muster.client.MusterClient;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Schema;
import org.muster.data.ingest.RecordTally;
import org.muster.data.ingest.files.Importer;
import org.muster.data.ingest.files.LogFormat;
import org.muster.data.ingest.lines.LineOptions;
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
    footer = "%nAn import that was cut short can be run again: no row is stored twice.")
final class ImportCommand implements Callable<Integer> {
  private static final String ERASE_LINE = "\r\033[K";

  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Option(
      names = "--format",
      required = true,
      description =
          "zeek, suricata, netfilter (also ufw), pf, netflow (also ipfix), csv, parquet, or"
              + " blocklist, which replaces the site's list with the union of the files.")
  private String format;

  @Option(
      names = "--time-zone",
      description = "For syslog times that have none. Default: this machine's.")
  private ZoneId zone = ZoneId.systemDefault();

  @Option(
      names = "--default-action",
      description = "For netfilter lines whose prefix names no verdict. Default: drop.")
  private String defaultAction = LineOptions.USUAL_ACTION;

  @Parameters(paramLabel = "FILE", arity = "1..*")
  private List<Path> files;

  private final boolean terminal = Screen.isTerminal();

  @Override
  public Integer call() throws IOException {
    LogFormat known = checkUsage();
    long totalBytes = 0;
    for (Path file : files) {
      totalBytes += Files.size(file);
    }
    MusterClient client = peer.client();
    Importer importer =
        new Importer(
            known,
            (table, csv, key) ->
                client.ingest(Schema.name(table), BodyPublishers.ofByteArray(csv), key),
            problem -> notes().println(terminal ? ERASE_LINE + problem : problem));
    run(importer, totalBytes);
    RecordTally tally = importer.tally();
    spec.commandLine().getOut().println(summary(tally));
    return tally.stored() == 0 && tally.malformedInAll() > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private LogFormat checkUsage() {
    if (!FirewallEvent.ACTIONS.contains(defaultAction)) {
      throw new ParameterException(
          spec.commandLine(), "The default action must be one of " + FirewallEvent.ACTIONS + ".");
    }
    try {
      return LogFormat.named(format);
    } catch (IllegalArgumentException unknown) {
      throw new ParameterException(spec.commandLine(), unknown.getMessage() + ".");
    }
  }

  private void run(Importer importer, long totalBytes) throws IOException {
    long periodMillis = terminal ? 200 : 2_000;
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> showProgress(importer, totalBytes),
              periodMillis,
              periodMillis,
              TimeUnit.MILLISECONDS);
      for (Path file : files) {
        // No line is later than the file's last change, which gives a syslog line its year.
        Clock clock = Clock.fixed(Files.getLastModifiedTime(file).toInstant(), zone);
        importer.read(file, new LineOptions(clock, defaultAction));
      }
      importer.finish();
    } finally {
      notes().append(terminal ? ERASE_LINE : "").flush();
    }
  }

  private void showProgress(Importer importer, long totalBytes) {
    // A pipe has no size.
    String share =
        totalBytes == 0 ? "" : Math.min(100, 100 * importer.bytesRead() / totalBytes) + "%, ";
    String text =
        String.format(
            Locale.ROOT,
            "%s%,d MB read, %,d rows stored, %,d malformed",
            share,
            importer.bytesRead() >> 20,
            importer.tally().stored(),
            importer.tally().malformedInAll());
    notes().append(terminal ? ERASE_LINE + text : text + "\n").flush();
  }

  private static String summary(RecordTally tally) {
    String reasons =
        tally.malformed().entrySet().stream()
            .map(count -> count.getValue() + " " + count.getKey())
            .collect(joining(", ", " (", ")"));
    return String.format(
        Locale.ROOT,
        "%,d rows stored; %,d other records skipped; %,d malformed%s",
        tally.stored(),
        tally.skipped(),
        tally.malformedInAll(),
        tally.malformedInAll() > 0 ? reasons : "");
  }

  private PrintWriter notes() {
    return spec.commandLine().getErr();
  }
}
