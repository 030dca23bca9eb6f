package org.muster.cli.asking;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.PeerOptions;
import org.muster.client.display.TextTable;
import org.muster.core.query.Manifest;
import org.muster.core.roster.Charter;
import org.muster.site.audit.AuditFiles;
import org.muster.site.configuration.ConfigurationFile;
import org.muster.site.configuration.SiteConfiguration;
import org.muster.site.verification.Verifier;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = {
      "Check an answer's hash and its manifest's signatures. Exits with 1 if anything is wrong.",
      "With --file, and --keys or --charter, it needs no peer."
    })
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Parameters(paramLabel = "ID", arity = "0..1", description = "The answer's ID.")
  private @Nullable String id;

  @Option(names = "--file", description = "The answer, saved with `muster fetch --format json`.")
  private @Nullable Path file;

  @Option(names = "--keys", description = "The sites' keys, saved with --save-keys.")
  private @Nullable Path keysFile;

  @Option(names = "--charter", description = "The pact's charter, for its founders' keys.")
  private @Nullable Path charter;

  @Option(names = "--save-keys", description = "Save the keys that the peer knows to this file.")
  private @Nullable Path savedKeys;

  @Option(
      names = "--config",
      description = "A site's configuration. If it sealed a cell, check the signatures it kept.")
  private @Nullable Path configuration;

  @Override
  public Integer call() throws IOException {
    Verifier verifier = new Verifier(ByteString.copyFromUtf8(text().stripTrailing()), keys());
    List<String> problems = new ArrayList<>(verifier.problems());
    if (id != null && !id.equals(verifier.answer().id())) {
      problems.add("This is answer " + verifier.answer().id() + ", not " + id + ".");
    }
    if (!problems.isEmpty()) {
      problems.forEach(problem -> spec.commandLine().getErr().println(TextTable.harmless(problem)));
      return ExitCode.SOFTWARE;
    }
    PrintWriter out = spec.commandLine().getOut();
    Manifest manifest = verifier.answer().manifest();
    out.printf(
        "Answer %s is sound: its hash is its ID, %s signed its rows, and %d custodians signed for"
            + " its %,d covered sites.%n",
        verifier.answer().id(),
        manifest.getRoot().getSite(),
        manifest.getSealsCount(),
        manifest.getCoveredCount());
    if (configuration != null) {
      SiteConfiguration site = ConfigurationFile.read(configuration);
      int receipts = verifier.receiptsHeldBy(site.site(), AuditFiles.under(site.stateDir()));
      out.printf("%s holds the signatures of %d sites that it sealed.%n", site.site(), receipts);
    }
    return ExitCode.OK;
  }

  private String text() throws IOException {
    if (file != null) {
      return Files.readString(file);
    }
    if (id == null) {
      throw new ParameterException(spec.commandLine(), "Give an answer's ID, or --file.");
    }
    return peer.client().fetch(id).json();
  }

  private Map<String, ByteString> keys() throws IOException {
    Map<String, ByteString> keys = new HashMap<>();
    if (charter != null) {
      Charter.parseFrom(Files.readAllBytes(charter))
          .getFoundersList()
          .forEach(founder -> keys.put(founder.getSite(), founder.getPublicKey()));
    }
    if (keysFile != null) {
      add(new ObjectMapper().readTree(Files.readString(keysFile)), keys);
    } else if (charter == null) {
      JsonNode known = peer.client().get("/v1/keys");
      add(known, keys);
      if (savedKeys != null) {
        Files.writeString(savedKeys, known.toPrettyString() + "\n");
      }
    }
    return keys;
  }

  private static void add(JsonNode json, Map<String, ByteString> keys) throws IOException {
    for (Map.Entry<String, JsonNode> site : json.path("keys").properties()) {
      if (site.getValue().isTextual()) {
        keys.put(site.getKey(), ByteString.copyFrom(site.getValue().binaryValue()));
      }
    }
  }
}
