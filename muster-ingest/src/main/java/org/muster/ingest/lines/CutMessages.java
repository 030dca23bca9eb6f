package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.util.regex.Pattern;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Settlement;

/**
 * Finds the messages of FortiGates that a relay has cut, and passed on as whole datagrams or lines.
 * A relay cuts at one length, so a message is whole if its sender has had a longer one through.
 * Thread-safe.
 */
final class CutMessages {
  /** No whole message ends in a counter's name. */
  private static final Pattern IN_A_COUNTERS_NAME =
      Pattern.compile("[ ,](?:sentbyte|rcvdbyte|sentpkt)=\\d++[ ,][rs][a-z]{0,7}+=?$");

  private static final Pattern AMID_POLICY = Pattern.compile("[ ,]policyname=\"[^\"]*+$");
  private static final Pattern NAME = Pattern.compile("[a-z]++");

  /** A session's last counter may lack digits, or the counters that follow it. */
  private static final Pattern LAST_COUNTER =
      Pattern.compile("rcvdpkt=\\d*+|(?:sentbyte|rcvdbyte|sentpkt)=\\d*+[ ,]?");

  /** A denial's counters are not read, but its rule is. */
  private static final Pattern LAST_RULE = Pattern.compile("policyid=\\d*+");

  private static final int MOST_SENDERS = 10_000;

  private final LoadingCache<String, Sender> senders =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_SENDERS)
          .build(CacheLoader.from(Sender::new));

  /** Learns from any message of a device, and has it held if its last number may lack digits. */
  void judge(String device, String line, boolean isDenial, ParsedRecord parsed) {
    senders
        .getUnchecked(Hashing.farmHashFingerprint64().hashString(device, UTF_8).toString())
        .judge(line, isDenial ? LAST_RULE : LAST_COUNTER, parsed);
  }

  /** Throws if a denial plainly lacks the end of its rule. */
  static void checkDenial(String line) {
    check(AMID_POLICY.matcher(line).find());
  }

  /** Throws if a session plainly lacks some of its counters. */
  static void checkSession(String line) {
    check(IN_A_COUNTERS_NAME.matcher(line).find());
  }

  private static void check(boolean cut) {
    if (cut) {
      throw new MalformedException(DropReason.TRUNCATED, "the message is cut, perhaps by a relay");
    }
  }

  /** What one device's messages have shown. Lengths are in bytes, and leave out the header. */
  private static final class Sender {
    private final String subject;
    private int longest;
    private int cutAt;
    private boolean longestIsHeld;

    Sender(String subject) {
      this.subject = subject;
    }

    synchronized void judge(String line, Pattern number, ParsedRecord parsed) {
      int length = Utf8.encodedLength(line.substring(line.indexOf('=') + 1));
      if (length > longest) {
        if (longestIsHeld) {
          parsed.remark(Settlement.store(HoldCause.POSSIBLY_CUT, subject + " " + longest));
        }
        longest = length;
        longestIsHeld = false;
      }
      if (length == longest && endsInANameOrQuote(line)) {
        cutAt = length;
      }
      if ((length != longest && length != cutAt) || !endsIn(number, line)) {
        return;
      }
      longestIsHeld |= length != cutAt;
      parsed.doubt(HoldCause.POSSIBLY_CUT, length == cutAt ? "" : subject + " " + length);
    }

    private static boolean endsInANameOrQuote(String line) {
      return NAME.matcher(lastField(line)).matches()
          || line.startsWith("=", line.lastIndexOf('"') - 1);
    }

    private static String lastField(String line) {
      return line.substring(Math.max(line.lastIndexOf(' '), line.lastIndexOf(',')) + 1);
    }

    private static boolean endsIn(Pattern field, String line) {
      int end = line.length() - 1;
      int start = end - lastField(line.substring(0, end)).length();
      return field.matcher(line).region(start, line.length()).matches();
    }
  }
}
