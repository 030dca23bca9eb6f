package org.muster.cli.enrolling;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.muster.cli.options.PeerOptions;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.SignedRecord;
import org.muster.peer.enrolment.PublicFiles;
import org.muster.peer.enrolment.RecordText;
import org.muster.peer.enrolment.SiteFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "site",
    description = "Set a site up, join a pact, change address or key, or resign.",
    subcommands = SiteInitCommand.class)
public final class SiteCommand {
  private static final String CONFIGURATION = "CONFIGURATION";

  @Spec private CommandSpec spec;

  @Command(description = "Write a request to join, for stewards to sign.")
  void request(
      @Parameters(paramLabel = CONFIGURATION) Path configuration,
      // Lets a site keep its name with another key. It is off because stewards must sign the new
      // key, and the pseudonyms change with it. Turn it on if the key is lost, stolen or old. The
      // gain was not measured. See journal/roster.md.
      @Option(names = "--new-key", description = "Make a key to replace one that is lost or old.")
          boolean newKey,
      @Option(
              names = "--after",
              paramLabel = "GENERATION",
              description = "Outrank the admission that `muster pact publish` has named.")
          long generation)
      throws IOException {
    SiteFolder folder = new SiteFolder(configuration);
    folder.supersede(generation);
    writeRequest(folder, newKey, out());
  }

  static void writeRequest(SiteFolder folder, boolean newKey, PrintWriter out) throws IOException {
    SignedRecord request = folder.request(newKey);
    Path file = Path.of(folder.site() + ".request");
    PublicFiles.write(file, Records.alone(request));
    out.println(RecordText.of(Records.statementOf(request).getAdmission().getDetails()));
    out.println("Send " + file + " to the stewards, and read them this key by another channel.");
  }

  @Command(description = "Take in the request that stewards have signed.")
  void join(
      @Parameters(paramLabel = CONFIGURATION) Path configuration,
      @Parameters(paramLabel = "REQUEST") Path request)
      throws IOException {
    Member member = new SiteFolder(configuration).join(PublicFiles.records(request));
    out().println(member.site() + " is admitted. Start its peer, or restart it, to tell the pact.");
  }

  @Command(
      description = "Move this site to a new address, or to this machine. It needs no steward.")
  void move(
      @Parameters(paramLabel = CONFIGURATION) Path configuration,
      @Parameters(paramLabel = "HOST:PORT") String address,
      @Option(names = "--link-megabits", description = "The link's capacity, if that changes too.")
          int megabits)
      throws IOException {
    new SiteFolder(configuration).move(address, megabits);
    out().println("Check that links.listen fits " + address + ", then restart the peer.");
  }

  @Command(description = "Sign this site's resignation. It takes effect once it is published.")
  void resign(@Parameters(paramLabel = CONFIGURATION) Path configuration) throws IOException {
    SiteFolder folder = new SiteFolder(configuration);
    Path file = Path.of(folder.site() + ".resignation");
    PublicFiles.write(file, folder.resignation());
    out().println("To leave the pact, run `muster pact publish " + file + "` at any member.");
  }

  @Command(name = "accept-loss", description = "Be counted again after this site's disk lost logs.")
  void acceptLoss(
      @Mixin PeerOptions peer,
      // Gets a site counted again that has lost its record of withdrawals. It is off because
      // withdrawn rows would be back in answers. Turn it on once they have been withdrawn again.
      // See journal/bugs/restore-brought-back-withdrawn-rows.md.
      @Option(
              names = "--withdrawals-too",
              description = "Go on although withdrawals or erasures were lost. Repeat them first.")
          boolean withdrawalsToo)
      throws IOException {
    peer.client().acceptLoss(withdrawalsToo);
    out().println("Accepted. The site is counted with the logs that it has now.");
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
