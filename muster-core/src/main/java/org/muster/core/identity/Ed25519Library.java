package org.muster.core.identity;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;

/** One implementation of Ed25519. All give the same signatures. Thread-safe. */
interface Ed25519Library {
  /** Returns a function that signs messages with the key. */
  UnaryOperator<byte[]> signer(SigningKey key);

  /**
   * Checks a signature. The key must be in X.509 encoding, and the key and the signature must have
   * the right lengths.
   */
  boolean verify(ByteString publicKey, byte[] message, byte[] signature);

  /** Works like {@link #verify}, but does not cache the parsed key. */
  default boolean verifyOnce(ByteString publicKey, byte[] message, byte[] signature) {
    return verify(publicKey, message, signature);
  }
}
