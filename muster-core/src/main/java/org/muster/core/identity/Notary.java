package org.muster.core.identity;

import com.google.protobuf.ByteString;

/**
 * Signs as this site, and checks other sites' signatures. Thread-safe, and quick enough for the
 * loop.
 */
public interface Notary {
  /**
   * Signs the content. The purpose is signed too, so that a signature made for one use is worthless
   * for another.
   */
  ByteString sign(String purpose, ByteString content);

  /** Returns whether the signature is valid. A malformed key or signature gives false. */
  boolean verify(ByteString publicKey, String purpose, ByteString content, ByteString signature);

  /** Makes a new key for encryption. Others can trust it once this site has signed it. */
  default Envelopes newEnvelopes() {
    return new X25519Envelopes();
  }
}
