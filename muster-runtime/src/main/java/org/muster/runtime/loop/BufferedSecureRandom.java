package org.muster.runtime.loop;

import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/**
 * A secure generator for one loop, which numbers each of its calls from it. The default one takes a
 * lock that all threads of the process share, and a lone number costs a DRBG six hashes.
 * Thread-safe.
 */
final class BufferedSecureRandom implements RandomGenerator {
  private final ByteBuffer drawn = ByteBuffer.allocate(512).limit(0);
  private final SecureRandom source;

  BufferedSecureRandom() {
    try {
      source = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has DRBG", e);
    }
  }

  @Override
  public synchronized long nextLong() {
    if (!drawn.hasRemaining()) {
      source.nextBytes(drawn.array());
      drawn.clear();
    }
    return drawn.getLong();
  }
}
