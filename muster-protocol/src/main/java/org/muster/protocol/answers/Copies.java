package org.muster.protocol.answers;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HexFormat;
import org.muster.core.identity.Signatures;
import org.muster.core.identity.SigningKey;
import org.muster.core.query.PackedAnswer;
import org.muster.protocol.answers.wire.Copy;

/**
 * Names and signs the copies of an answer, so that a replica can check a copy that it cannot read.
 *
 * <p>A key pair is derived from the answer's ID. The locator holds a hash of the public key, and
 * the copy is signed with the private key. So nobody who lacks the ID can put other bytes under an
 * answer's locator. All methods may take milliseconds: call them off the loop.
 */
public final class Copies {
  private static final String PURPOSE = "answer-copy";

  /**
   * Follows the range's digits in the locator of every signed copy. Earlier builds stored unsigned
   * copies under a plain hash of the ID, and this mark tells the two kinds apart.
   */
  private static final String SIGNED_MARK = "00000000";

  private Copies() {}

  /** The name under which replicas know the answer. */
  public static String locator(String id) {
    return locator(unsignedLocator(id), keyOf(id).publicKey());
  }

  /**
   * Returns the locator that earlier builds gave the answer. Both locators are in the same range.
   */
  static String unsignedLocator(String id) {
    return AnswerCodec.name("locator " + id);
  }

  static Copy of(PackedAnswer answer) {
    SigningKey key = keyOf(answer.getId());
    Copy.Builder copy =
        Copy.newBuilder()
            .setLocator(locator(unsignedLocator(answer.getId()), key.publicKey()))
            .setCiphertext(answer.getCiphertext())
            .setPublicKey(key.publicKey());
    ByteString statement = statement(copy.getLocator(), digest(copy.build()));
    return copy.setSignature(key.notary().sign(PURPOSE, statement)).build();
  }

  /** Whether the copy was signed by someone who knows the ID that its locator stands for. */
  static boolean isAuthentic(Copy copy, ByteString digest) {
    if (!AnswerCodec.isLocator(copy.getLocator())) {
      return false;
    }
    String locator = copy.getLocator().substring(0, AnswerCodec.NAME_DIGITS);
    return (!isRival(copy.getLocator()) || copy.getLocator().equals(rivalName(locator, digest)))
        && locator.equals(locator(locator, copy.getPublicKey()))
        && Signatures.verifyOnce(
            copy.getPublicKey(), PURPOSE, statement(locator, digest), copy.getSignature());
  }

  /** Whether this is a name from before copies were signed, whose copy cannot be checked alone. */
  static boolean isUnsigned(String locator) {
    return AnswerCodec.isLocator(locator)
        && !isRival(locator)
        && !locator.startsWith(SIGNED_MARK, Placement.RANGE_DIGITS);
  }

  /** Whether the copy is authentic, or of the kind that has no signature. */
  static boolean isPlausible(Copy copy, ByteString digest) {
    return isUnsigned(copy.getLocator())
        ? copy.getPublicKey().isEmpty() && copy.getSignature().isEmpty()
        : isAuthentic(copy, digest);
  }

  /** Drops what no signature covers, with which any site that passes a copy on could pad it. */
  static Copy withoutPadding(Copy copy) {
    return Copy.newBuilder()
        .setLocator(copy.getLocator())
        .setCiphertext(copy.getCiphertext())
        .setPublicKey(copy.getPublicKey())
        .setSignature(copy.getSignature())
        .build();
  }

  /** A name that only these bytes can have. See {@link Rivals}. */
  static String rivalName(String locator, ByteString digest) {
    return locator + AnswerCodec.name(locator + HexFormat.of().formatHex(digest.toByteArray()));
  }

  static boolean isRival(String name) {
    return name.length() > AnswerCodec.NAME_DIGITS;
  }

  static ByteString digest(Copy copy) {
    return ByteString.copyFrom(AnswerCodec.sha256(copy.getCiphertext()).asBytes());
  }

  /** Returns the bytes that every signature about a copy covers. */
  static ByteString statement(String locator, ByteString digest) {
    return ByteString.copyFromUtf8(locator + " ").concat(digest);
  }

  private static String locator(String onSameRange, ByteString publicKey) {
    String prefix = onSameRange.substring(0, Placement.RANGE_DIGITS) + SIGNED_MARK;
    String hash = Hashing.sha256().hashBytes(publicKey.toByteArray()).toString();
    return prefix + hash.substring(prefix.length(), onSameRange.length());
  }

  private static SigningKey keyOf(String id) {
    return SigningKey.fromSeed(id, PURPOSE);
  }
}
