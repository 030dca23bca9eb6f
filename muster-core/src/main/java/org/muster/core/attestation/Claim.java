package org.muster.core.attestation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import org.muster.core.identity.Notary;
import org.muster.core.identity.Signatures;
import org.muster.core.query.Attestation;
import org.muster.core.query.AttestationOrBuilder;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Finding;
import org.muster.core.query.Manifest;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Receipt;
import org.muster.core.runtime.SpilledBytes;

/**
 * Something that a site signs. Fields are hashed one by one, rather than as encoded messages, so
 * that an answer can be checked years later from its JSON alone.
 */
public record Claim(String purpose, ByteString digest) {
  /**
   * The length of the hash that stands for a seal's receipts. A signature fixes that hash, so it
   * only has to resist a second preimage, and 128 bits are enough for that.
   */
  public static final int EVIDENCE_BYTES = 16;

  /** Returns a site's claim that these rows are its snapshot's part of the question. */
  public static Claim ofContribution(Subject subject, CoveredSite snapshot, ByteString rowsDigest) {
    FieldHasher hasher = about(subject);
    put(hasher, snapshot, subject);
    put(hasher, rowsDigest);
    return new Claim("contribution", hasher.finish());
  }

  /** Returns a site's claim that the question fails on its logs. */
  public static Claim ofFailure(Subject subject, String message) {
    FieldHasher hasher = about(subject);
    put(hasher, message);
    return new Claim("failure", hasher.finish());
  }

  /** "I merged these sites' contributions into these outputs, and hold their signatures." */
  public static Claim ofSeal(
      Subject subject, List<CoveredSite> covered, AttestationOrBuilder seal) {
    FieldHasher hasher = about(subject);
    put(hasher, seal.getEvidence());
    covered.stream()
        .sorted(Comparator.comparing(CoveredSite::getSite))
        .forEach(snapshot -> put(hasher, snapshot, subject));
    if (seal.getOutputs().isEmpty()) {
      // Answers never expire, and seals were at first signed without their outputs.
      return new Claim("seal", hasher.finish());
    }
    put(hasher, seal.getOutputs());
    return withBasis("seal with outputs", hasher, seal);
  }

  /** "I ran this partition of this stage, from these inputs to these outputs." */
  public static Claim ofStep(Subject subject, AttestationOrBuilder step) {
    FieldHasher hasher = about(subject).putInt(step.getStage()).putInt(step.getPartition());
    put(hasher, step.getInputs());
    put(hasher, step.getOutputs());
    return withBasis("step", hasher, step);
  }

  /** The claim of a seal or of a step, whichever this is. Only a seal covers sites. */
  public static Claim ofEither(Subject subject, List<CoveredSite> covered, Attestation step) {
    return step.getEvidence().isEmpty() ? ofStep(subject, step) : ofSeal(subject, covered, step);
  }

  /** "I did again the step that this holder has claimed, and found this." */
  public static Claim ofCheck(String holder, Claim step, Finding finding) {
    FieldHasher hasher = FieldHasher.start();
    put(hasher, holder);
    put(hasher, step.purpose());
    put(hasher, step.digest());
    put(hasher, finding.name());
    return new Claim("check", hasher.finish());
  }

  /** Answers from before release 0.4.0 have no basis, and must still verify. */
  private static Claim withBasis(String purpose, FieldHasher hasher, AttestationOrBuilder step) {
    if (step.getBasis().isEmpty()) {
      return new Claim(purpose, hasher.finish());
    }
    put(hasher, step.getBasis());
    return new Claim(purpose + " and basis", hasher.finish());
  }

  /** Returns the root's claim that these rows are the answer over this manifest. */
  public static Claim ofAnswer(Subject subject, Manifest manifest, ByteString rows) {
    FieldHasher hasher = about(subject);
    put(hasher, rows);
    hasher.putInt(manifest.getCoveredCount());
    manifest.getCoveredList().forEach(snapshot -> put(hasher, snapshot, subject));
    for (MissingSite site : manifest.getMissingList()) {
      put(hasher, site.getSite());
      hasher.putInt(site.getReasonValue());
    }
    return new Claim("answer", hasher.finish());
  }

  /** Returns the asking site's claim that it checked an answer, and wrote this text for it. */
  public static Claim ofText(String salt, ByteString text) {
    FieldHasher hasher = FieldHasher.start();
    put(hasher, salt);
    put(hasher, text);
    return new Claim("text of an answer", hasher.finish());
  }

  public static ByteString digestOf(Bundle bundle) {
    FieldHasher hasher = FieldHasher.start();
    for (Batch batch : bundle.getBatchesList()) {
      hasher.putInt(batch.getExchange()).putLong(batch.getRows());
      hasher.putInt(batch.getData().size());
      SpilledBytes.read(batch.getData()).forEachRemaining(hasher::putBytes);
    }
    return hasher.finish();
  }

  /** Returns the hash of the receipts, which a seal holds in place of its sites' signatures. */
  public static ByteString evidenceOf(List<Receipt> receipts) {
    FieldHasher hasher = FieldHasher.start();
    receipts.forEach(receipt -> put(hasher, receipt.getSignature()));
    return hasher.finish().substring(0, EVIDENCE_BYTES);
  }

  public ByteString sign(Notary notary) {
    return notary.sign(purpose, digest);
  }

  public boolean isSigned(Notary notary, ByteString publicKey, ByteString signature) {
    return notary.verify(publicKey, purpose, digest, signature);
  }

  /**
   * Checks a signature on this claim without a {@code Notary}, for a reader who has no private key.
   */
  public boolean isSigned(ByteString publicKey, ByteString signature) {
    return Signatures.verify(publicKey, purpose, digest, signature);
  }

  private static FieldHasher about(Subject subject) {
    FieldHasher hasher = FieldHasher.start().putLong(subject.key());
    hasher.putLong(subject.asOfMillis());
    put(hasher, subject.askingSite());
    if (subject.isWhollySigned()) {
      // None of the numbers that can come next is this one.
      hasher.putInt(Integer.MIN_VALUE + 1).putInt(subject.format());
    }
    if (!subject.audience().isAll()) {
      subject
          .audience()
          .lists()
          .forEach(
              (name, values) -> {
                // Neither a text's length nor the count of lists below can be this.
                hasher.putInt(Integer.MIN_VALUE).putInt(values.size());
                put(hasher, name);
                values.forEach(value -> put(hasher, value));
              });
    }
    if (!subject.lists().isEmpty()) {
      // No text has a negative length, so this cannot be taken for a question without lists.
      hasher.putInt(-subject.lists().size());
      for (Subject.UsedList list : subject.lists()) {
        put(hasher, list.name());
        hasher.putInt(list.rows());
        put(hasher, list.sha256());
      }
    }
    put(hasher, subject.sql());
    return hasher;
  }

  private static void put(FieldHasher hasher, CoveredSite snapshot, Subject subject) {
    put(hasher, snapshot.getSite());
    put(hasher, snapshot.getSnapshot());
    hasher.putLong(snapshot.getSequence());
    hasher.putBoolean(snapshot.hasNewestRecordMillis()).putLong(snapshot.getNewestRecordMillis());
    // The flags share a byte, so that answers from before these fields existed still verify.
    boolean isFull =
        snapshot.hasOldestRecordMillis()
            || snapshot.getHeldRecords() != 0
            || snapshot.getGapsCount() > 0;
    int flags =
        (snapshot.hasRetainedFromMillis() ? 1 : 0)
            | (snapshot.getMasked() ? 2 : 0)
            | (isFull ? 4 : 0);
    hasher.putByte((byte) flags).putLong(snapshot.getRetainedFromMillis());
    if (isFull) {
      hasher.putBoolean(snapshot.hasOldestRecordMillis()).putLong(snapshot.getOldestRecordMillis());
      hasher.putLong(snapshot.getHeldRecords());
      put(hasher, snapshot.getGapsList());
    }
    if (subject.isWhollySigned()) {
      hasher.putInt(snapshot.getSilenceValue()).putBoolean(snapshot.getNewestIsAhead());
      hasher.putBoolean(snapshot.hasNewestTimelyMillis()).putLong(snapshot.getNewestTimelyMillis());
      put(hasher, snapshot.getLateRecordsList());
    }
  }

  private static void put(FieldHasher hasher, List<CoveredSite.Gap> gaps) {
    hasher.putInt(gaps.size());
    for (CoveredSite.Gap gap : gaps) {
      hasher.putLong(gap.getFromMillis()).putLong(gap.getToMillis());
      hasher.putBoolean(gap.hasRecords()).putLong(gap.getRecords());
      put(hasher, gap.getCause());
    }
  }

  private static void put(FieldHasher hasher, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    hasher.putInt(bytes.length).putBytes(ByteBuffer.wrap(bytes));
  }

  private static void put(FieldHasher hasher, ByteString bytes) {
    hasher.putInt(bytes.size());
    bytes.asReadOnlyByteBufferList().forEach(hasher::putBytes);
  }
}
