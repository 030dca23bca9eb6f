package org.muster.peer.verification;

import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.muster.core.attestation.Claim;
import org.muster.core.query.Attestation;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Manifest;
import org.muster.core.query.Receipt;
import org.muster.core.query.Terms;
import org.muster.peer.audit.AuditEntry;
import org.muster.peer.audit.AuditFiles;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.verification.ManifestRules;
import org.muster.protocol.verification.SignedAnswer;

/** Looks for everything that is wrong with one answer. */
public final class Verifier {
  private final ByteString text;
  private final SignedAnswer answer;
  private final Manifest manifest;
  private final SetMultimap<String, ByteString> keys;

  /**
   * @param keys those that the sites have or had, from a source that the reader trusts
   */
  public Verifier(ByteString text, SetMultimap<String, ByteString> keys) throws IOException {
    this.text = text;
    this.answer = SignedAnswer.parse(text);
    this.manifest = answer.manifest();
    this.keys = keys;
  }

  public SignedAnswer answer() {
    return answer;
  }

  /**
   * Returns one sentence for each problem. The list is empty if the answer is valid.
   *
   * @param members sites that are known to have been members when the question was asked
   * @param cellSize as in the pact's charter
   * @param terms what the reader demands of it; an answer does not record what its asker did
   */
  public List<String> problems(Collection<String> members, int cellSize, Terms terms) {
    List<String> problems = new ArrayList<>();
    if (AnswerCodec.provenId(text).isEmpty()) {
      problems.add("The text has been changed: its hash is not its ID.");
    }
    problems.addAll(
        ManifestRules.problems(
            answer,
            keys::containsEntry,
            Claim::isSigned,
            Cells.plausibleBits(answer.sites().size(), cellSize).lowerEndpoint(),
            members.stream()));
    problems.addAll(
        ManifestRules.problemsOfFinished(answer, text, keys::containsEntry, Claim::isSigned));
    problems.addAll(ManifestRules.unmetTerms(answer, terms));
    return problems;
  }

  /**
   * How many sites' own signatures this aggregator can show for its seals; 0 if it made none.
   *
   * @throws IOException if it made one, and its audit log does not bear that out
   */
  public int receiptsHeldBy(String aggregator, AuditFiles audit) throws IOException {
    List<Attestation> seals =
        manifest.getSealsList().stream().filter(seal -> seal.getSite().equals(aggregator)).toList();
    String query = HexFormat.of().toHexDigits(answer.subject().key());
    List<AuditEntry> entries = new ArrayList<>();
    audit.read(
        Instant.EPOCH,
        entry -> {
          if (entry.receipts() != null && entry.asked().query().equals(query)) {
            entries.add(entry);
          }
        });
    int held = 0;
    for (Attestation seal : seals) {
      held += receiptsBehind(seal, entries);
    }
    return held;
  }

  private int receiptsBehind(Attestation seal, List<AuditEntry> entries) throws IOException {
    for (AuditEntry entry : entries) {
      List<Receipt> receipts = new ArrayList<>();
      for (byte[] encoded : Objects.requireNonNull(entry.receipts())) {
        receipts.add(Receipt.parseFrom(encoded));
      }
      if (bearsOut(receipts, seal)) {
        return receipts.size();
      }
    }
    throw new IOException(seal.getSite() + "'s audit log lacks the signatures behind its seal.");
  }

  /** Each site's signature must hold for its line as the answer has it. */
  private boolean bearsOut(List<Receipt> receipts, Attestation seal) {
    return Claim.evidenceOf(receipts).equals(seal.getEvidence())
        && answer.coveredBy(seal).stream()
            .allMatch(line -> receipts.stream().anyMatch(receipt -> isSigned(line, receipt)));
  }

  private boolean isSigned(CoveredSite line, Receipt receipt) {
    Claim claim = Claim.ofContribution(answer.subject(), line, receipt.getRowsDigest());
    return receipt.getSnapshot().getSite().equals(line.getSite())
        && keys.get(line.getSite()).stream()
            .anyMatch(key -> claim.isSigned(key, receipt.getSignature()));
  }
}
