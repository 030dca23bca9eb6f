package org.muster.protocol.query.trust;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Digests;
import org.muster.core.attestation.Subject;
import org.muster.core.identity.Notary;
import org.muster.core.query.Attestation;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Finding;
import org.muster.core.query.Layout;
import org.muster.core.query.Manifest;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.core.query.Snapshots;
import org.muster.core.query.Verdict;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.query.wire.Step;

/** Signs what this peer does in each role, and checks what the role below it has signed. */
public final class Attestations {
  private final Overlay overlay;
  private final Notary notary;
  private ReceiptLog receiptLog = (_, _, done) -> done.accept(true);

  public Attestations(Overlay overlay, Notary notary) {
    this.overlay = overlay;
    this.notary = notary;
  }

  public void keepReceiptsWith(ReceiptLog log) {
    receiptLog = log;
  }

  public Contribution.Rows signed(Query query, Contribution.Rows rows, ByteString digest) {
    Claim claim = Claim.ofContribution(Subject.of(query), rows.getSnapshot(), digest);
    return rows.toBuilder().setSignature(claim.sign(notary)).build();
  }

  /**
   * Empty unless that site signed these rows, in its own name, for this query and within its terms.
   */
  public Optional<Receipt> receiptFor(
      Query query, String site, Contribution.Rows rows, ByteString digest) {
    Claim claim = Claim.ofContribution(Subject.of(query), rows.getSnapshot(), digest);
    if (!rows.getSnapshot().getSite().equals(site)
        || !Snapshots.isAcceptable(rows.getSnapshot(), query)
        || !claim.isSigned(notary, overlay.keyOf(site), rows.getSignature())) {
      return Optional.empty();
    }
    return Optional.of(
        Receipt.newBuilder()
            .setSnapshot(rows.getSnapshot())
            .setRowsDigest(digest)
            .setSignature(rows.getSignature())
            .build());
  }

  /** Keeps the sites' signatures behind a new seal, and tells {@code done} whether that worked. */
  public void keep(Query query, List<Receipt> receipts, Consumer<Boolean> done) {
    receiptLog.keep(query, List.copyOf(receipts), done);
  }

  /**
   * The step of an aggregator that has partitioned a seal's rows into blocks with these digests.
   */
  public Step sealStep(
      Query query,
      List<CoveredSite> covered,
      ByteString evidence,
      Layout layout,
      List<ByteString> outputs) {
    var seal =
        Attestation.newBuilder()
            .setEvidence(evidence)
            .setOutputs(Digests.sum(outputs))
            .setBasis(Digests.ofBasis(query.getPlan(), layout, List.of(), outputs));
    return Step.newBuilder()
        .addAllOutputs(outputs)
        .setAttestation(sign(seal, Claim.ofSeal(Subject.of(query), covered, seal)))
        .build();
  }

  /** The step of a reducer that has run one stage. */
  public Step.Builder reducerStep(
      Query query,
      int stage,
      int partition,
      List<ByteString> inputs,
      List<ByteString> outputs,
      ByteString basis) {
    var step =
        Attestation.newBuilder()
            .setStage(stage)
            .setPartition(partition)
            .setBasis(basis)
            .setInputs(Digests.sum(inputs))
            .setOutputs(Digests.sum(outputs));
    return Step.newBuilder()
        .addAllInputs(inputs)
        .addAllOutputs(outputs)
        .setAttestation(sign(step, Claim.ofStep(Subject.of(query), step)));
  }

  /** Whether that aggregator has signed the seal's step. */
  public boolean isSignedBy(String aggregator, Query query, Seal seal) {
    Attestation given = seal.getStep().getAttestation();
    return given.getEvidence().size() == Claim.EVIDENCE_BYTES
        && given.getInputs().isEmpty()
        && given.getStage() == 0
        && given.getPartition() == 0
        && given
            .getBasis()
            .equals(
                Digests.ofBasis(
                    query.getPlan(), seal.getLayout(), List.of(), seal.getStep().getOutputsList()))
        && isSignedBy(
            aggregator,
            seal.getStep(),
            Claim.ofSeal(Subject.of(query), seal.getCoveredList(), given));
  }

  /** Whether that reducer has signed the step. */
  public boolean isSignedBy(String reducer, Query query, Step step) {
    Attestation given = step.getAttestation();
    return given.getEvidence().isEmpty()
        && given.getInputs().equals(Digests.sum(step.getInputsList()))
        && isSignedBy(reducer, step, Claim.ofStep(Subject.of(query), given));
  }

  /** This peer's finding on a step that it has done again. */
  public Verdict verdict(String holder, Claim step, Finding finding) {
    return Verdict.newBuilder()
        .setStep(step.digest())
        .setFinding(finding)
        .setChecker(sign(Attestation.newBuilder(), Claim.ofCheck(holder, step, finding)))
        .build();
  }

  /** Whether that checker has signed this verdict on the holder's step, and has added nothing. */
  public boolean isSignedBy(String checker, Verdict verdict, String holder, Claim step) {
    ByteString key = overlay.keyOf(checker);
    ByteString signature = verdict.getChecker().getSignature();
    return verdict
            .getChecker()
            .equals(
                Attestation.newBuilder()
                    .setSite(checker)
                    .setPublicKey(key)
                    .setSignature(signature)
                    .build())
        && Claim.ofCheck(holder, step, verdict.getFinding()).isSigned(notary, key, signature);
  }

  /** The manifest, with the signatures of its seals, of the reducers' steps, and of this root. */
  public Manifest attested(
      Query query, Manifest manifest, List<Seal> seals, List<Step> steps, ByteString rows) {
    Map<String, Integer> places = HashMap.newHashMap(manifest.getCoveredCount());
    for (int place = 0; place < manifest.getCoveredCount(); place++) {
      places.put(manifest.getCovered(place).getSite(), place);
    }
    Manifest.Builder attested = manifest.toBuilder();
    for (Seal seal : seals) {
      List<Integer> covers =
          seal.getCoveredList().stream().map(site -> places.get(site.getSite())).sorted().toList();
      attested.addSeals(
          seal.getStep().getAttestation().toBuilder().clearCovers().addAllCovers(covers));
    }
    steps.forEach(step -> attested.addSteps(step.getAttestation()));
    Claim whole = Claim.ofAnswer(Subject.of(query), manifest, rows);
    return attested.setRoot(sign(Attestation.newBuilder(), whole)).build();
  }

  private boolean isSignedBy(String site, Step step, Claim claim) {
    Attestation given = step.getAttestation();
    return given.getSite().equals(site)
        && given.getChecksCount() == 0
        && given.getPublicKey().equals(overlay.keyOf(site))
        && given.getOutputs().equals(Digests.sum(step.getOutputsList()))
        && claim.isSigned(notary, given.getPublicKey(), given.getSignature());
  }

  private Attestation.Builder sign(Attestation.Builder attestation, Claim claim) {
    // A site that has just heard of its own expulsion still names the key that it signs with.
    return attestation
        .setSite(overlay.self())
        .setPublicKey(overlay.roster().lastKeyOf(overlay.self()).orElse(ByteString.EMPTY))
        .setSignature(claim.sign(notary));
  }
}
