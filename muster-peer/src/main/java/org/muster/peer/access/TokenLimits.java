package org.muster.peer.access;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What bounds a token besides its rights.
 *
 * @param expires null for never
 * @param percent how much of the site's hourly budgets its questions may take; null for no limit
 */
public record TokenLimits(@Nullable Instant expires, @Nullable Integer percent) {
  static final TokenLimits NONE = new TokenLimits(null, null);

  private static final String EXPIRES = "expires=";
  private static final String PERCENT = "percent=";

  public TokenLimits {
    checkArgument(
        percent == null || (percent >= 1 && percent <= 100), "A share is from 1% to 100%.");
  }

  /** Throws for a word that it does not know, since ignoring one could lift a limit. */
  static TokenLimits parse(List<String> words) {
    Instant expires = null;
    Integer percent = null;
    for (String word : words) {
      if (word.startsWith(EXPIRES)) {
        expires = Instant.parse(word.substring(EXPIRES.length()));
      } else {
        checkArgument(word.startsWith(PERCENT), "There is no limit %s", word);
        percent = Integer.valueOf(word.substring(PERCENT.length()));
      }
    }
    return new TokenLimits(expires, percent);
  }

  /** The end of the token's line, which is empty if there are no limits. */
  String words() {
    return (expires == null ? "" : " " + EXPIRES + expires)
        + (percent == null ? "" : " " + PERCENT + percent);
  }

  public boolean hasExpired() {
    return expires != null && !Instant.now().isBefore(expires);
  }
}
