package org.muster.peer.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * Makes and hashes tokens. A site keeps only the hashes. Tokens are random, so a fast hash is
 * enough.
 */
public final class Tokens {
  private static final int RANDOM_BYTES = 24;

  private Tokens() {}

  public static String draw() {
    byte[] secret = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  public static String sha256(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }
}
