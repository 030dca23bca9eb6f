package org.muster.core.roster;

import static org.muster.core.roster.CharterRules.require;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;

/**
 * The stewards who were in office at one time: those of the charter, or those of an amendment.
 * Immutable. Every instance has been checked back to the charter, as a certificate chain is checked
 * back to its root.
 */
public final class Stewards {
  /** The roster files amendments under this name, which no site can have. */
  public static final String ROSTER_NAME = "(stewards)";

  /** Every record that stewards sign carries the amendments, and must fit in a link's hello. */
  private static final int MAX_AMENDMENTS_BYTES = 20_000;

  private final ByteString pact;
  private final List<Steward> members;
  private final int signaturesNeeded;
  private final List<SignedRecord> amendments;

  private Stewards(
      ByteString pact, List<Steward> members, int signaturesNeeded, List<SignedRecord> amendments) {
    this.pact = pact;
    this.members = members;
    this.signaturesNeeded = signaturesNeeded;
    this.amendments = amendments;
  }

  /** The stewards whom the charter names. */
  public static Stewards of(Charter charter) {
    return new Stewards(
        Records.pactOf(charter),
        charter.getStewardsList(),
        charter.getSignaturesNeeded(),
        List.of());
  }

  /**
   * The stewards who follow these after the amendments, which are given oldest first.
   *
   * @throws InvalidRecordException unless each amendment is signed by the stewards before it
   */
  public Stewards after(List<SignedRecord> later) {
    Stewards stewards = this;
    for (SignedRecord amendment : later) {
      stewards.requireSignatures(amendment);
      stewards = stewards.proposedIn(amendment);
    }
    return stewards;
  }

  public List<Steward> members() {
    return members;
  }

  public int signaturesNeeded() {
    return signaturesNeeded;
  }

  /** The amendments that lead from the charter to these stewards, oldest first. */
  public List<SignedRecord> amendments() {
    return amendments;
  }

  /** Those of these stewards who have signed the record. */
  public List<Steward> signersOf(SignedRecord record) {
    return members.stream().filter(one -> Records.isSignedBy(record, one.getPublicKey())).toList();
  }

  /**
   * Writes an amendment that replaces these stewards. It holds once enough of them sign it.
   *
   * @param valid the admissions and expulsions, by these or earlier stewards, that stay valid
   */
  public SignedRecord amendment(
      List<Steward> successors, int needed, Collection<SignedRecord> valid) {
    KeptRecords kept = KeptRecords.of(valid);
    Statement statement =
        Statement.newBuilder()
            .setPact(pact)
            .setSite(ROSTER_NAME)
            .setAmendment(
                Statement.Amendment.newBuilder()
                    .setNumber(amendments.size() + 1)
                    .setPrevious(hashOfLastAmendment())
                    .addAllStewards(successors)
                    .setSignaturesNeeded(needed)
                    .setKeptDigest(kept.digest()))
            .build();
    SignedRecord record =
        SignedRecord.newBuilder()
            .setStatement(statement.toByteString())
            .addAllAmendments(amendments)
            .setKept(kept.hashes())
            .build();
    proposedIn(record);
    return record;
  }

  /** Whether the record was signed under these stewards, or under successors of theirs. */
  public boolean precedeSignersOf(SignedRecord record) {
    int count = amendments.size();
    return count == 0
        || (record.getAmendmentsCount() >= count
            && record
                .getAmendments(count - 1)
                .getStatement()
                .equals(amendments.getLast().getStatement()));
  }

  /** Whether the amendment's chain parts from the one that leads to these stewards. */
  boolean isRival(SignedRecord amendment) {
    int position = amendment.getAmendmentsCount();
    return position < amendments.size()
        ? !amendments.get(position).getStatement().equals(amendment.getStatement())
        : !precedeSignersOf(amendment);
  }

  void requireSignatures(SignedRecord record) {
    int signed = signersOf(record).size();
    require(
        signed >= signaturesNeeded,
        "the record has %d of the %d stewards' signatures that it needs",
        signed,
        signaturesNeeded);
  }

  /** Checks everything about an amendment but its signatures. */
  private Stewards proposedIn(SignedRecord record) {
    Statement statement = Records.statementOf(record);
    Statement.Amendment amendment = statement.getAmendment();
    require(
        statement.getPact().equals(pact)
            && amendment.getNumber() == amendments.size() + 1
            && amendment.getPrevious().equals(hashOfLastAmendment()),
        "an amendment does not follow the one before it");
    CharterRules.checkStewards(amendment.getStewardsList(), amendment.getSignaturesNeeded());
    List<SignedRecord> chain =
        ImmutableList.<SignedRecord>builder()
            .addAll(amendments)
            .add(record.toBuilder().clearAmendments().clearKept().build())
            .build();
    require(
        chain.stream().mapToInt(SignedRecord::getSerializedSize).sum() <= MAX_AMENDMENTS_BYTES,
        "a pact's amendments may have %d bytes in all",
        MAX_AMENDMENTS_BYTES);
    return new Stewards(pact, amendment.getStewardsList(), amendment.getSignaturesNeeded(), chain);
  }

  private ByteString hashOfLastAmendment() {
    return amendments.isEmpty()
        ? ByteString.EMPTY
        : Records.sha256(amendments.getLast().getStatement());
  }
}
