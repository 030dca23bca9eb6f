package org.muster.core.identity;

import com.google.protobuf.ByteString;

/**
 * Signs as this site, and checks other sites' signatures. Thread-safe, and quick enough for the
 * loop.
 */
public interface Notary {
  /** The purpose is signed too, so that a signature made for one use is worthless for another. */
  ByteString sign(String purpose, ByteString content);

  /** False for a malformed key or signature too. */
  boolean verify(ByteString publicKey, String purpose, ByteString content, ByteString signature);
}
