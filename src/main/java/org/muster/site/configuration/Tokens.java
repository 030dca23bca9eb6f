package org.muster.site.configuration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/** A site keeps only the hashes of its tokens. Tokens are random, so a quick hash is enough. */
public final class Tokens {
  private Tokens() {}

  public static String sha256(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }
}
