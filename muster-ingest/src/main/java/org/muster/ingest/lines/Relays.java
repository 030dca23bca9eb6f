package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Settlement;

/**
 * Judges lines with two syslog headers. A relay writes such a line, and so does a writer that goes
 * on after a cut, but the one needs the first time and the other the second. A relay repeats itself
 * and a cut does not, so a line is held until another has the same pair of writers. Thread-safe.
 */
final class Relays {
  private static final int MOST_PAIRS = 10_000;
  private static final Splitter WORDS = Splitter.on(' ').omitEmptyStrings();

  private record Seen(int firstLineHash, int reading, long lines) {}

  private final Cache<String, Seen> linesByPair =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_PAIRS).build();

  /**
   * Returns whether the line is known to be relayed, and has it held if not.
   *
   * @param second where its second header begins
   * @param reading differs from parser to parser
   */
  boolean isRelayed(String line, int second, int reading, ParsedRecord parsed) {
    String writers = writer(line.substring(0, second)) + " " + writer(line.substring(second));
    String pair = Hashing.farmHashFingerprint64().hashString(writers, UTF_8).toString();
    long lines =
        linesByPair.asMap().merge(pair, new Seen(line.hashCode(), reading, 1), Relays::sum).lines();
    if (lines == 1) {
      parsed.doubt(HoldCause.TWO_HEADERS, pair);
    } else if (LongMath.isPowerOfTwo(lines)) {
      // It is said again now and then, since another thread may not yet have held the first line.
      parsed.remark(Settlement.store(HoldCause.TWO_HEADERS, pair));
    }
    return lines > 1;
  }

  /** A line that is sent again does not bear itself out. */
  private static Seen sum(Seen before, Seen next) {
    boolean isResent =
        before.lines() == 1
            && before.firstLineHash() == next.firstLineHash()
            && before.reading() != next.reading();
    return isResent ? next : new Seen(before.firstLineHash(), before.reading(), before.lines() + 1);
  }

  private static String writer(String header) {
    return WORDS
        .splitToStream(header.substring(SyslogTime.end(header)))
        .findFirst()
        .map(word -> word.replaceFirst("[%=\\[].*", ""))
        .orElse("");
  }
}
