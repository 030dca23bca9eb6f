package org.muster.testkit;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;

/** Signatures of the real length that anyone could forge, and that cost almost nothing. */
public final class ModelNotary implements Notary {
  private static final int SIGNATURE_BYTES = 64;

  private final ByteString publicKey;

  public ModelNotary(ByteString publicKey) {
    this.publicKey = publicKey;
  }

  /** Signs as that site. Nobody accepts the signatures of one that the roster lacks. */
  public static ModelNotary of(Roster roster, String site) {
    return new ModelNotary(
        roster.find(site).map(Member::publicKey).orElse(ByteString.copyFromUtf8(site)));
  }

  @Override
  public ByteString sign(String purpose, ByteString content) {
    return signature(publicKey, purpose, content);
  }

  @Override
  public boolean verify(
      ByteString publicKey, String purpose, ByteString content, ByteString signature) {
    return signature.equals(signature(publicKey, purpose, content));
  }

  private static ByteString signature(ByteString key, String purpose, ByteString content) {
    byte[] signature = new byte[SIGNATURE_BYTES];
    Hashing.murmur3_128(31 * key.hashCode() + purpose.hashCode())
        .hashBytes(content.asReadOnlyByteBuffer())
        .writeBytesTo(signature, 0, SIGNATURE_BYTES);
    return ByteString.copyFrom(signature);
  }
}
