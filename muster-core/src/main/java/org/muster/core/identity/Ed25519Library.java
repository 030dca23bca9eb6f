package org.muster.core.identity;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;

/** One implementation of Ed25519. All give the same signatures. Thread-safe. */
interface Ed25519Library {
  /** From a message to its signature. */
  UnaryOperator<byte[]> signer(SigningKey key);

  /** The key is in X.509 encoding, and it and the signature have the right lengths. */
  boolean verify(ByteString publicKey, byte[] message, byte[] signature);

  /** As {@link #verify}, but keeps nothing about the key in memory. */
  default boolean verifyOnce(ByteString publicKey, byte[] message, byte[] signature) {
    return verify(publicKey, message, signature);
  }
}
