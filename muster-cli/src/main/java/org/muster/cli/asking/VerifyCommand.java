package org.muster.cli.asking;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.ListOptions;
import org.muster.cli.options.NamedFile;
import org.muster.cli.options.PeerOptions;
import org.muster.client.Answer;
import org.muster.client.display.TextTable;
import org.muster.client.lists.IndicatorFile;
import org.muster.core.attestation.Subject;
import org.muster.core.attestation.Subject.UsedList;
import org.muster.core.files.DurableFiles;
import org.muster.core.files.TextInput;
import org.muster.core.query.Attestation;
import org.muster.core.query.Audience;
import org.muster.core.query.Manifest;
import org.muster.core.query.Terms;
import org.muster.core.roster.Charter;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.verification.EarlierReadings;
import org.muster.peer.verification.Evidence;
import org.muster.peer.verification.Verifier;
import org.muster.protocol.answers.TextSignature;
import org.muster.sql.lists.AnswerReferences;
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
      "Check an answer's hash and its signatures. Exits with 1 if anything is wrong.",
      "With --file, and --keys or --charter, it needs no peer, unless terms must be checked on earlier answers that it read."
    })
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PeerOptions peer;

  @Parameters(paramLabel = "ID", arity = "0..1", description = "The answer's ID.")
  private @Nullable String id;

  @Option(names = "--file", description = "The answer, saved with `muster fetch --format json`.")
  private @Nullable Path file;

  @Option(
      names = "--evidence",
      description =
          "Check a file from a peer's folder `disputes` instead, and name the member at fault.")
  private @Nullable Path evidenceFile;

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

  @Option(names = "--sql", description = "Fail unless it answers this question.")
  private @Nullable String sql;

  @Option(
      names = "--table",
      paramLabel = "<name>=<file>",
      converter = NamedFile.Converter.class,
      description = "Fail unless the question read this file under this name.")
  private List<NamedFile> tables = new ArrayList<>();

  @Option(
      names = "--min-coverage",
      description = "Fail unless it covers this share of the members.")
  private double minCoverage;

  @Option(
      names = "--require-sites",
      paramLabel = "<site>",
      split = ",",
      description = "Fail unless it covers these sites.")
  private List<String> requiredSites = new ArrayList<>();

  // Catches a manifest that leaves out a site which joined later, or that a former key signed. It
  // is off because a sound old answer would fail too. Turn it on for a new answer. The gain was not
  // measured. See journal/bugs/verify-failed-after-a-signer-left.md.
  @Option(
      names = "--all-members",
      description =
          "Fail unless it names every site whose key is known, and not only the founders, and all its signers still have their keys. For a new answer, or keys that were saved with it.")
  private boolean allMembers;

  @Override
  public Integer call() throws IOException {
    if (evidenceFile != null) {
      return verifyEvidence(Evidence.parse(TextInput.read(evidenceFile)));
    }
    ByteString text = ByteString.copyFromUtf8(text().stripTrailing());
    JsonNode roster = roster();
    Map<String, ByteString> keys = keys(roster);
    SetMultimap<String, ByteString> accepted = HashMultimap.create(Multimaps.forMap(keys));
    if (!allMembers) {
      addFormerKeys(roster, accepted);
    }
    Verifier verifier = new Verifier(text, accepted);
    Audience audience = verifier.answer().subject().audience();
    Predicate<String> wasAsked = addressedBy(audience, roster);
    Collection<String> members =
        allMembers
            ? keys.keySet()
            : roster.path("founders").valueStream().map(JsonNode::asText).toList();
    List<String> problems =
        new ArrayList<>(
            verifier.problems(
                members.stream().filter(wasAsked).toList(),
                roster.path("cell_size").asInt(),
                terms()));
    if (sql != null && !sql.strip().equals(verifier.answer().subject().sql().strip())) {
      problems.add("It answers another question: " + verifier.answer().subject().sql());
    }
    List<UsedList> lists = verifier.answer().subject().lists();
    for (Map.Entry<String, Path> table : NamedFile.byName(tables).entrySet()) {
      if (!lists.contains(
          ListOptions.identify(table.getKey(), IndicatorFile.read(table.getValue()).table()))) {
        problems.add("It did not read " + table.getValue() + " as " + table.getKey() + ".");
      }
    }
    if (id != null && !id.equals(verifier.answer().id())) {
      problems.add("This is answer " + verifier.answer().id() + ", not " + id + ".");
    }
    boolean looksBeneath =
        file == null
            || (keysFile == null && charter == null)
            || minCoverage > 0
            || !requiredSites.isEmpty();
    if (looksBeneath) {
      problems.addAll(
          EarlierReadings.problems(
              verifier.answer(), terms(), each -> peer.client().fetch(each).json()));
    }
    if (!problems.isEmpty()) {
      problems.forEach(problem -> spec.commandLine().getErr().println(TextTable.harmless(problem)));
      return ExitCode.SOFTWARE;
    }
    PrintWriter out = spec.commandLine().getOut();
    Manifest manifest = verifier.answer().manifest();
    out.printf(
        "Answer %s is sound: its hash is its ID, %s signed its rows, and %d aggregators signed for"
            + " its %,d covered sites. The digests of %d reducers' steps lead from those seals to the rows.%n",
        verifier.answer().id(),
        manifest.getRoot().getSite(),
        manifest.getSealsList().stream().map(Attestation::getSite).distinct().count(),
        manifest.getCoveredCount(),
        manifest.getStepsCount());
    out.println(
        verifier
            .answer()
            .checked()
            .map(
                checked ->
                    "Other members did %d of %d steps again, and confirmed them."
                        .formatted(checked.steps(), checked.of()))
            .orElse("It is from a release that did not have other members check its steps."));
    Subject subject = verifier.answer().subject();
    out.println(
        subject.isWhollySigned()
            ? TextTable.harmless(subject.askingSite() + ", which asked, signed its whole text.")
            : "It is from a release before 0.5.0, so nobody signed its columns' names and types, its warnings, its late records, or the rules and amounts of declines. Only its ID vouches for those, if that came from the asking site.");
    if (!looksBeneath && !AnswerReferences.idsIn(subject).isEmpty()) {
      out.println(
          "It says that it read earlier answers. Without a peer, their rows were not compared with its lists.");
    }
    for (Answer.Warning warning : Answer.parse(text.toStringUtf8()).warnings()) {
      out.println(TextTable.harmless("Warning: " + warning.message()));
    }
    List<String> formerSigners =
        Streams.concat(
                Stream.of(manifest.getRoot()),
                TextSignature.of(text).stream()
                    .map(
                        signed ->
                            Attestation.newBuilder()
                                .setSite(subject.askingSite())
                                .setPublicKey(signed.publicKey())
                                .build()),
                manifest.getSealsList().stream(),
                manifest.getStepsList().stream())
            .flatMap(signer -> Stream.concat(Stream.of(signer), signer.getChecksList().stream()))
            .filter(signer -> !signer.getPublicKey().equals(keys.get(signer.getSite())))
            .map(Attestation::getSite)
            .distinct()
            .toList();
    if (!formerSigners.isEmpty()) {
      out.printf(
          "These signers have left or changed their keys: %s. That is right only if they did so after it was asked.%n",
          String.join(", ", formerSigners));
    }
    if (!audience.isAll()) {
      out.println(
          TextTable.harmless(
              "It asked only some sites, and its coverage is of those: " + audience + "."));
    }
    for (UsedList list : lists) {
      out.printf(
          "It read the list %s, of %,d rows, with the SHA-256 %s.%n",
          TextTable.harmless(list.name()), list.rows(), TextTable.harmless(list.sha256()));
    }
    Set<String> named = new HashSet<>(verifier.answer().sites());
    long unnamed =
        roster
            .path("keys")
            .propertyStream()
            .filter(site -> wasAsked.test(site.getKey()) && !named.contains(site.getKey()))
            .count();
    if (unnamed > 0) {
      out.printf(
          "It does not name %,d of the present members. That is right only if they joined after it was asked.%n",
          unnamed);
    }
    if (configuration != null) {
      SiteConfiguration site = ConfigurationFile.read(configuration);
      int receipts = verifier.receiptsHeldBy(site.site(), AuditFiles.under(site.stateDir()));
      out.printf("%s holds the signatures of %d sites that it sealed.%n", site.site(), receipts);
    }
    return ExitCode.OK;
  }

  private int verifyEvidence(Evidence evidence) throws IOException {
    JsonNode roster = roster();
    SetMultimap<String, ByteString> accepted = HashMultimap.create(Multimaps.forMap(keys(roster)));
    addFormerKeys(roster, accepted);
    PrintWriter err = spec.commandLine().getErr();
    if (!evidence.isGenuine(accepted)) {
      err.println(
          "The evidence has a signature that is false, or whose key is not known as its signer's.");
      return ExitCode.SOFTWARE;
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(TextTable.harmless(evidence.describe()));
    if (evidence.culprits().isEmpty()) {
      err.println("The signatures are true, but no majority settles who is at fault.");
      return ExitCode.SOFTWARE;
    }
    out.println(
        TextTable.harmless(
            "The signatures are true. At fault: " + String.join(", ", evidence.culprits()) + "."));
    return ExitCode.OK;
  }

  private static Predicate<String> addressedBy(Audience audience, JsonNode roster) {
    Set<String> addressed =
        roster
            .path("members")
            .valueStream()
            .filter(
                member ->
                    audience.includes(
                        member.path("site").asText(),
                        member.path("kind").asText(),
                        member.path("region").asText()))
            .map(member -> member.path("site").asText())
            .collect(Collectors.toSet());
    return site -> audience.isAll() || addressed.contains(site);
  }

  private Terms terms() {
    return Terms.newBuilder().setMinCoverage(minCoverage).addAllRequireSites(requiredSites).build();
  }

  private String text() throws IOException {
    if (file != null) {
      return TextInput.read(file);
    }
    if (id == null) {
      throw new ParameterException(spec.commandLine(), "Give an answer's ID, or --file.");
    }
    return peer.client().fetch(id).json();
  }

  /**
   * Fetches the members' keys and the founders' names from a peer. If only a charter was given, the
   * result has only its size of cells.
   */
  private JsonNode roster() throws IOException {
    if (keysFile != null) {
      return new ObjectMapper().readTree(TextInput.read(keysFile));
    }
    if (charter != null) {
      return new ObjectMapper()
          .createObjectNode()
          .put("cell_size", Charter.parseFrom(Files.readAllBytes(charter)).getCellSize());
    }
    JsonNode known = peer.client().get("/v1/keys");
    if (savedKeys != null) {
      DurableFiles.overwrite(savedKeys, known.toPrettyString() + "\n");
    }
    return known;
  }

  private static void addFormerKeys(JsonNode roster, SetMultimap<String, ByteString> keys)
      throws IOException {
    for (Map.Entry<String, JsonNode> site : roster.path("former_keys").properties()) {
      for (JsonNode key : site.getValue()) {
        if (key.isTextual()) {
          keys.put(site.getKey(), ByteString.copyFrom(key.binaryValue()));
        }
      }
    }
  }

  private Map<String, ByteString> keys(JsonNode roster) throws IOException {
    Map<String, ByteString> keys = new HashMap<>();
    if (charter != null) {
      Charter.parseFrom(Files.readAllBytes(charter))
          .getFoundersList()
          .forEach(founder -> keys.put(founder.getSite(), founder.getPublicKey()));
    }
    for (Map.Entry<String, JsonNode> site : roster.path("keys").properties()) {
      if (site.getValue().isTextual()) {
        keys.put(site.getKey(), ByteString.copyFrom(site.getValue().binaryValue()));
      }
    }
    return keys;
  }
}
