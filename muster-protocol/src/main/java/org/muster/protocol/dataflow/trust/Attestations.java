package org.muster.protocol.dataflow.trust;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Subject;
import org.muster.core.identity.Notary;
import org.muster.core.query.Attestation;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.core.query.Snapshots;
import org.muster.protocol.dataflow.manifest.Choice;
import org.muster.protocol.dataflow.manifest.Sealed;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;

/** Signs what this peer does in each role, and checks what the role below it has signed. */
public final class Attestations {
  private final Overlay overlay;
  private final Notary notary;
  private BiConsumer<Query, List<Receipt>> receiptLog = (_, _) -> {};

  public Attestations(Overlay overlay, Notary notary) {
    this.overlay = overlay;
    this.notary = notary;
  }

  public void keepReceiptsWith(BiConsumer<Query, List<Receipt>> log) {
    receiptLog = log;
  }

  public Contribution signed(Query query, Contribution contribution) {
    if (!contribution.hasRows()) {
      return contribution;
    }
    Contribution.Rows rows = contribution.getRows();
    Claim claim =
        Claim.ofContribution(
            Subject.of(query), rows.getSnapshot(), Claim.digestOf(rows.getBundle()));
    return contribution.toBuilder()
        .setRows(rows.toBuilder().setSignature(claim.sign(notary)))
        .build();
  }

  /**
   * Empty unless that site signed these rows, in its own name, for this query and within its terms.
   */
  public Optional<Receipt> receiptFor(Query query, String site, Contribution.Rows rows) {
    ByteString digest = Claim.digestOf(rows.getBundle());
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

  /** A seal of the sites that gave these receipts. */
  public Seal.Builder seal(Query query, List<Receipt> receipts) {
    receiptLog.accept(query, List.copyOf(receipts));
    List<CoveredSite> covered = receipts.stream().map(Receipt::getSnapshot).toList();
    ByteString evidence = Claim.evidenceOf(receipts);
    return Seal.newBuilder()
        .addAllCovered(covered)
        .setAttestation(
            attest(Claim.ofSeal(Subject.of(query), covered, evidence)).setEvidence(evidence));
  }

  /**
   * Whether that aggregator signed the seal, and it says only what an aggregator of its cell may.
   */
  public boolean isSealedBy(String aggregator, Query query, Seal seal) {
    Attestation given = seal.getAttestation();
    return keepsToItsCell(aggregator, query, seal)
        && given.getEvidence().size() == Claim.EVIDENCE_BYTES
        && given.getSite().equals(aggregator)
        && given.getPublicKey().equals(overlay.keyOf(aggregator))
        && Claim.ofSeal(Subject.of(query), seal.getCoveredList(), given.getEvidence())
            .isSigned(notary, given.getPublicKey(), given.getSignature());
  }

  /** The choice's manifest, with its aggregators' signatures and the root's own. */
  public Manifest attested(Query query, Choice choice, ByteString rows) {
    Manifest manifest = choice.manifest();
    Map<String, Integer> places = HashMap.newHashMap(manifest.getCoveredCount());
    for (int place = 0; place < manifest.getCoveredCount(); place++) {
      places.put(manifest.getCovered(place).getSite(), place);
    }
    Manifest.Builder attested = manifest.toBuilder();
    for (Sealed held : choice.seals()) {
      List<Integer> covers =
          held.seal().getCoveredList().stream()
              .map(site -> places.get(site.getSite()))
              .sorted()
              .toList();
      attested.addSeals(
          held.seal().getAttestation().toBuilder().clearCovers().addAllCovers(covers));
    }
    return attested.setRoot(attest(Claim.ofAnswer(Subject.of(query), manifest, rows))).build();
  }

  private static boolean keepsToItsCell(String aggregator, Query query, Seal seal) {
    Set<String> named = new HashSet<>();
    return seal.getCoveredList().stream().allMatch(site -> Snapshots.isAcceptable(site, query))
        && Sealed.sitesOf(seal)
            .allMatch(
                site -> named.add(site) && Cells.areMates(site, aggregator, query.getCellBits()));
  }

  private Attestation.Builder attest(Claim claim) {
    return Attestation.newBuilder()
        .setSite(overlay.self())
        .setPublicKey(overlay.keyOf(overlay.self()))
        .setSignature(claim.sign(notary));
  }
}
