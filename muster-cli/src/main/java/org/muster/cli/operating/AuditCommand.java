package org.muster.cli.operating;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.client.display.TextTable;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.ConfigurationFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "audit", description = "Show who asked this site what, and what left it.")
public final class AuditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--config", required = true, description = "The site's configuration file.")
  private Path configuration;

  @Option(names = "--last", description = "How far back, as in 15m or 48h. Default: 24h.")
  private Duration last = Duration.ofHours(24);

  @Option(names = "--site", description = "Only this site's questions.")
  private @Nullable String site;

  // Gives a program every field to parse. It is off because a summary is easier to read. Turn it on
  // in scripts. See journal/off-by-default.md.
  @Option(names = "--json", description = "One line of JSON for each entry, with every field.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    AuditFiles.under(ConfigurationFile.read(configuration).stateDir())
        .read(
            Instant.now().minus(last),
            entry -> {
              if (site == null || site.equals(entry.asked().site())) {
                out.println(json ? AuditFiles.format(entry) : describe(entry));
              }
            });
    return ExitCode.OK;
  }

  private static String describe(AuditEntry entry) {
    AuditEntry.Asked asked = entry.asked();
    StringBuilder text = new StringBuilder();
    text.append(
        "%s  %s%s  %s"
            .formatted(
                entry.at(),
                asked.analyst().isEmpty() ? "" : oneLine(asked.analyst()) + " at ",
                asked.site(),
                Ascii.toLowerCase(entry.outcome().name())));
    if (entry.reason() != null) {
      text.append(": ").append(oneLine(entry.reason()));
    }
    if (entry.receipts() != null) {
      text.append(" the rows of %d sites".formatted(entry.receipts().size()));
    }
    AuditEntry.Release release = entry.release();
    if (release != null) {
      text.append(
          " %,d rows (%,d bytes) of snapshot %s"
              .formatted(release.rows(), release.bytes(), release.snapshot()));
    }
    if (entry.recipients() != null && !entry.recipients().isEmpty()) {
      text.append(" to ").append(String.join(", ", entry.recipients()));
    }
    text.append("\n    query ").append(asked.query());
    if (release != null && release.columns() != null) {
      text.append(", from ").append(release.columns());
    }
    if (entry.charged() != null) {
      text.append(", charged ").append(entry.charged());
    }
    return asked.sql().isEmpty() ? text.toString() : text + "\n    " + oneLine(entry.sql());
  }

  private static String oneLine(String foreignText) {
    return TextTable.harmless(CharMatcher.whitespace().trimAndCollapseFrom(foreignText, ' '));
  }
}
