package org.muster.protocol.query.checker;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Digests;
import org.muster.core.attestation.Subject;
import org.muster.core.query.Attestation;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.wire.Exhibit;
import org.muster.protocol.query.wire.Seal;
import org.muster.protocol.query.wire.Step;
import org.muster.protocol.query.wire.Topology;

/**
 * A step as its holder has shown it. Nothing in it is trusted until the methods here have passed
 * it.
 */
record ShownStep(Context context, Query query, String holder, Exhibit exhibit) {
  Attestation attestation() {
    return exhibit.getStep().getAttestation();
  }

  /** Stage 0 stands for a seal. */
  int stage() {
    return attestation().getStage();
  }

  boolean isLast() {
    return stage() == query.getPlan().getStagesCount() - 1;
  }

  List<CoveredSite> covered() {
    return stage() == 0 ? Lists.transform(receipts(), Receipt::getSnapshot) : List.of();
  }

  Claim claim() {
    return Claim.ofEither(Subject.of(query), covered(), attestation());
  }

  /** Whether the plan has such a step. */
  boolean isPossible() {
    int partitions = exhibit.getLayout().getPartitions();
    return partitions >= 1
        && partitions <= Topology.MOST_PARTITIONS
        && stage() >= 0
        && stage() < query.getPlan().getStagesCount();
  }

  /** Whether it is possible, and the holder has signed it. */
  boolean isSigned() {
    Step step = exhibit.getStep();
    if (!isPossible()) {
      return false;
    }
    if (stage() > 0) {
      return context.attestations().isSignedBy(holder, query, step);
    }
    Seal seal =
        Seal.newBuilder()
            .addAllCovered(covered())
            .setLayout(exhibit.getLayout())
            .setStep(step)
            .build();
    return context.attestations().isSignedBy(holder, query, seal);
  }

  /**
   * Whether inputs with these digests are what the holder signed for, and each site of a seal too.
   */
  boolean hasRead(List<ByteString> digests) {
    if (stage() == 0) {
      List<Receipt> receipts = receipts();
      return Claim.evidenceOf(receipts).equals(attestation().getEvidence())
          && IntStream.range(0, receipts.size())
              .allMatch(place -> isGenuine(receipts.get(place), digests.get(place)));
    }
    List<ByteString> read =
        IntStream.range(0, digests.size())
            .mapToObj(
                place ->
                    Digests.ofBlock(
                        exhibit.getInputs(place).getName(),
                        attestation().getPartition(),
                        digests.get(place)))
            .toList();
    return Digests.ofBasis(
            query.getPlan(), exhibit.getLayout(), read, exhibit.getStep().getOutputsList())
        .equals(attestation().getBasis());
  }

  /** Whether blocks with these digests are those that the holder signed for. */
  boolean hasWritten(List<ByteString> digests) {
    return Digests.ofBlocks(exhibit.getName(), digests).equals(exhibit.getStep().getOutputsList());
  }

  /** The same, for the rows of the last stage. */
  boolean hasWritten(ByteString rows) {
    return List.of(Digests.ofResult(rows)).equals(exhibit.getStep().getOutputsList());
  }

  private List<Receipt> receipts() {
    return Lists.transform(exhibit.getInputsList(), Exhibit.Part::getReceipt);
  }

  private boolean isGenuine(Receipt receipt, ByteString digest) {
    Contribution.Rows rows =
        Contribution.Rows.newBuilder()
            .setSnapshot(receipt.getSnapshot())
            .setSignature(receipt.getSignature())
            .build();
    return context
        .attestations()
        .receiptFor(query, receipt.getSnapshot().getSite(), rows, digest)
        .isPresent();
  }
}
