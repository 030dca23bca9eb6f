package org.muster.cli.operating;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.muster.peer.backup.Restoration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = "Put a site back from a backup, into an empty state folder.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "CONFIGURATION",
      description = "The site's file. It is restored too, if it is missing.")
  private Path configuration;

  @Parameters(index = "1", paramLabel = "ARCHIVE", description = "What `muster backup` wrote.")
  private Path archive;

  // Restores a site with an unusual layout on a bare machine. It is off because a forged archive
  // could then write anywhere. Turn it on for an archive that you know to be your own. The gain was
  // not measured. See journal/bugs/restore-wrote-anywhere.md.
  @Option(
      names = "--trust-paths",
      description = "If CONFIGURATION is missing, write wherever the one in ARCHIVE says.")
  private boolean trustPaths;

  @Override
  public Integer call() throws IOException {
    List<Path> siteFiles = Restoration.run(archive, configuration, trustPaths);
    PrintWriter out = spec.commandLine().getOut();
    siteFiles.forEach(file -> out.println("Restored " + file + "."));
    if (!siteFiles.isEmpty()) {
      out.println(
          "Repeat any change of policy, and any revocation of a token, that came after the backup.");
    }
    out.println(
        "Restored the state folder. Start the peer, and `muster status` will say whether other members know of logs or withdrawals that came after the backup.");
    return ExitCode.OK;
  }
}
