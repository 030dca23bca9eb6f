package org.muster.core.roster;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.muster.core.identity.Notary;
import org.muster.core.identity.Signatures;
import org.muster.core.identity.SigningKey;

/** Writes and signs the records of one pact. */
public final class Records {
  private static final int MAX_STATEMENT_BYTES = 32 << 10;

  /** The purpose for which every record is signed. */
  public static final String PURPOSE = "roster record";

  private final ByteString pact;

  public Records(Charter charter) {
    this.pact = pactOf(charter);
  }

  /** A site's request to join, or for a new key. It becomes an admission once stewards sign. */
  public SignedRecord request(SiteDetails details, long generation, SigningKey siteKey) {
    return request(details, generation, siteKey, List.of());
  }

  /** Does the same for a site that has had these keys, and so may have signed answers with them. */
  public SignedRecord request(
      SiteDetails details, long generation, SigningKey siteKey, List<ByteString> keys) {
    var admission = Statement.Admission.newBuilder().setDetails(details).setGeneration(generation);
    keys.stream()
        .filter(key -> !key.equals(details.getPublicKey()))
        .forEach(admission::addFormerKeys);
    return sign(unsigned(about(details.getSite()).setAdmission(admission)), siteKey);
  }

  public SignedRecord move(String site, Statement.Move move, SigningKey siteKey) {
    return sign(unsigned(about(site).setMove(move)), siteKey);
  }

  /**
   * Returns the member's records, with a move that changes only what the site finds out by itself.
   * The sequence rises by just one, so a move by the site's operator, which is numbered by the
   * clock, always outranks it.
   */
  public static SiteRecords declare(
      Roster roster, Member member, UnaryOperator<Statement.Move.Builder> change, Notary own) {
    String site = member.site();
    var move =
        Statement.Move.newBuilder()
            .setGeneration(roster.generationOf(site))
            .setSequence(roster.moveSequenceOf(site) + 1)
            .setPlacement(roster.placementOf(site))
            .setAddress(member.address())
            .setLinkMegabits(member.linkMegabits())
            .setOutboundOnly(member.outboundOnly())
            .setGiant(member.giant());
    SignedRecord record =
        unsigned(new Records(roster.charter()).about(site).setMove(change.apply(move)));
    return alone(sign(record, member.publicKey(), own)).toBuilder()
        .addAllRecords(
            roster.recordsOf(site).stream()
                .flatMap(known -> known.getRecordsList().stream())
                .filter(known -> statementOf(known).hasAdmission())
                .toList())
        .build();
  }

  /** Returns the sequence of the operator's last move that these records show, or 0. */
  public static long placementIn(SiteRecords records) {
    return records.getRecordsList().stream()
        .mapToLong(record -> statementOf(record).getMove().getPlacement())
        .max()
        .orElse(0);
  }

  public SignedRecord resignation(String site, long generation, SigningKey siteKey) {
    var resignation = Statement.Resignation.newBuilder().setGeneration(generation);
    return sign(unsigned(about(site).setResignation(resignation)), siteKey);
  }

  /** Returns an unsigned expulsion, which takes effect once enough stewards have signed it. */
  public SignedRecord expulsion(String site, String reason) {
    return unsigned(about(site).setExpulsion(Statement.Expulsion.newBuilder().setReason(reason)));
  }

  /** Adds the key's signature, unless it is there already. */
  public static SignedRecord sign(SignedRecord record, SigningKey key) {
    return isSignedBy(record, key.publicKey())
        ? record
        : sign(record, key.publicKey(), key.notary());
  }

  private static SignedRecord sign(SignedRecord record, ByteString publicKey, Notary notary) {
    return record.toBuilder()
        .addSignatures(
            SignedRecord.Signature.newBuilder()
                .setPublicKey(publicKey)
                .setSignature(notary.sign(PURPOSE, record.getStatement())))
        .build();
  }

  public static boolean isSignedBy(SignedRecord record, ByteString publicKey) {
    return record.getSignaturesList().stream()
        .filter(signature -> signature.getPublicKey().equals(publicKey))
        .limit(1)
        .anyMatch(
            signature ->
                Signatures.verify(
                    publicKey, PURPOSE, record.getStatement(), signature.getSignature()));
  }

  /** Whether stewards sign statements of this kind. The others are signed by their site alone. */
  public static boolean needsStewards(Statement statement) {
    return statement.hasAdmission() || statement.hasExpulsion() || statement.hasAmendment();
  }

  public static Statement statementOf(SignedRecord record) {
    if (record.getStatement().size() > MAX_STATEMENT_BYTES) {
      throw new InvalidRecordException("the record is too long");
    }
    try {
      return Statement.parseFrom(record.getStatement());
    } catch (InvalidProtocolBufferException e) {
      throw new InvalidRecordException("the record is damaged");
    }
  }

  /**
   * Wraps a record that is valid without any other: an admission, an expulsion, or any record about
   * a founder.
   */
  public static SiteRecords alone(SignedRecord record) {
    return SiteRecords.newBuilder()
        .setSite(statementOf(record).getSite())
        .addRecords(record)
        .build();
  }

  public static ByteString pactOf(Charter charter) {
    return sha256(charter.toByteString());
  }

  /** Splits off each superseded admission, as if it had arrived by itself. */
  public static Stream<SiteRecords> parts(SiteRecords records) {
    if (records.getSupersededCount() == 0) {
      return Stream.of(records);
    }
    for (SignedRecord earlier : records.getSupersededList()) {
      Statement statement = statementOf(earlier);
      CharterRules.require(
          statement.hasAdmission() && statement.getSite().equals(records.getSite()),
          "a superseded record is not an admission of this site");
    }
    return Stream.concat(
        Stream.of(records.toBuilder().clearSuperseded().build()),
        records.getSupersededList().stream().map(Records::alone));
  }

  static ByteString sha256(ByteString content) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(content.toByteArray()).asBytes());
  }

  private Statement.Builder about(String site) {
    return Statement.newBuilder().setPact(pact).setSite(site);
  }

  private static SignedRecord unsigned(Statement.Builder statement) {
    return SignedRecord.newBuilder().setStatement(statement.build().toByteString()).build();
  }
}
