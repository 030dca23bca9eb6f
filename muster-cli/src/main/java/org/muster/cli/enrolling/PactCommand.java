package org.muster.cli.enrolling;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.PeerOptions;
import org.muster.core.files.DurableFiles;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.RecordSet;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.Stewards;
import org.muster.peer.enrolment.PublicFiles;
import org.muster.peer.enrolment.RecordText;
import org.muster.peer.enrolment.Stewardship;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "pact",
    description = "Found and open a pact, read its papers, and publish records.")
public final class PactCommand {
  @Spec private CommandSpec spec;

  @Command(description = "Write a new pact's charter, as ./charter.")
  void found(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--steward",
              required = true,
              paramLabel = "FILE",
              description = "From `muster steward init`; one for each steward.")
          List<Path> stewards,
      @Option(
              names = "--signatures",
              required = true,
              paramLabel = "M",
              description = "How many stewards must sign an admission or an expulsion.")
          int signatures,
      @Option(
              names = "--founder",
              required = true,
              paramLabel = "FILE",
              description = "From `muster site init`; one for each founding site.")
          List<Path> founders)
      throws IOException {
    Charter.Builder draft =
        Charter.newBuilder()
            .setVersion(CharterRules.VERSION)
            .setName(name)
            .setSignaturesNeeded(signatures);
    for (Path steward : stewards) {
      draft.addStewards(PublicFiles.steward(steward));
    }
    for (Path founder : founders) {
      draft.addFounders(PublicFiles.site(founder));
    }
    Charter charter = Roster.founding(draft.build()).charter();
    DurableFiles.create(Path.of("charter"), charter.toByteString());
    out().println(RecordText.of(charter, Stewards.of(charter)));
  }

  @Command(
      description =
          "Tell a running peer that this is the pact's first start, or that it is still alone.")
  void open(@Mixin PeerOptions peer) throws IOException {
    peer.client().openPact();
    out().println("Opened. The site takes the members that it knows for the whole pact.");
  }

  @Command(description = "Say what a record means, or without one, what the charter does.")
  void show(
      @Option(names = "--charter", defaultValue = "charter", description = "Default: ./charter.")
          Path charterFile,
      @Parameters(paramLabel = "RECORD", arity = "0..1") @Nullable Path file)
      throws IOException {
    Roster roster = Stewardship.amended(charterFile);
    if (file == null) {
      out().println(RecordText.of(roster.charter(), roster.stewards()));
      return;
    }
    List<SignedRecord> records =
        PublicFiles.allRecords(file).stream()
            .flatMap(site -> site.getRecordsList().stream())
            .toList();
    out().println(RecordText.of(records, roster.charter()));
  }

  @Command(description = "Save a peer's roster as ./pact.roster, for the stewards.")
  void export(@Mixin PeerOptions peer) throws IOException {
    Path file = Path.of(Stewardship.EXPORT);
    byte[] records = peer.client().get("/v1/roster/records").path("records").binaryValue();
    DurableFiles.replace(file, ByteString.copyFrom(records));
    out().println("Wrote " + file + ". Stewards keep the latest one beside the charter.");
  }

  @Command(description = "Have a peer spread a signed record, such as an expulsion.")
  void publish(
      @Mixin PeerOptions peer,
      // Saves waiting for a handover, which a hostile site can drag out. It is off because answers
      // can be lost. Turn it on to expel a site that has been broken into. The gain was not
      // measured. See journal/bugs/departing-sites-took-the-last-copies.md.
      @Option(
              names = "--skip-handover",
              description =
                  "Remove sites at once, though they may have the last copies of answers.")
          boolean skipHandover,
      @Parameters(paramLabel = "RECORD") Path file)
      throws IOException {
    byte[] records =
        RecordSet.newBuilder().addAllSites(PublicFiles.allRecords(file)).build().toByteArray();
    String path = skipHandover ? "/v1/roster?handover=skip" : "/v1/roster";
    JsonNode reply = peer.client().call("POST", path, BodyPublishers.ofByteArray(records));
    List<String> effects = new ArrayList<>();
    for (JsonNode site : reply.path("sites")) {
      String absence =
          site.path("unknown").asBoolean()
              ? " is barred, but no site of that name is known"
              : " is no longer a member";
      effects.add(
          site.path("site").asText()
              + (site.path("member").asBoolean() ? " is a member" : absence));
    }
    if (effects.isEmpty()) {
      effects.add(
          "The stewards are "
              + String.join(
                  ", ", reply.path("stewards").valueStream().map(JsonNode::asText).toList()));
    }
    out()
        .printf(
            "Published. %s; members: %d.%n",
            String.join("; ", effects), reply.path("members").asInt());
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
