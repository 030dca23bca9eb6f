package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.store.HoldCause;
import org.muster.store.Settlement;

/**
 * Finds the messages of FortiGates that a relay has cut, and passed on as whole datagrams or lines.
 * A relay cuts at one length, so a message is whole if its sender has had a longer one through.
 * Thread-safe.
 */
final class CutMessages {
  /** A long message does not end before its last counter. */
  private static final Pattern AMID_COUNTERS =
      Pattern.compile("[ ,](?:sentbyte|rcvdbyte|sentpkt)=\\d*+[ ,]?$");

  /** No whole message, however short, ends in a counter's name. */
  private static final Pattern IN_A_COUNTERS_NAME =
      Pattern.compile("[ ,](?:sentbyte|rcvdbyte|sentpkt)=\\d++[ ,][rs][a-z]{0,7}+=?$");

  private static final Pattern AMID_POLICY = Pattern.compile("[ ,]policyname=\"[^\"]*+$");
  private static final Pattern NAME = Pattern.compile("[a-z]++");
  private static final Pattern LAST_NUMBER =
      Pattern.compile("(policyid|sentbyte|rcvdbyte|sentpkt|rcvdpkt)=\\d*+");

  /** RFC 3164 has a relay cut at 1,024 bytes, of which the header may have been replaced since. */
  private static final int LENGTH_OF_A_CUT_LINE = 900;

  private static final int MOST_SENDERS = 10_000;

  private final LoadingCache<String, Sender> senders =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST_SENDERS)
          .build(CacheLoader.from(Sender::new));

  /** Learns from any message of a device, and has it held if its last number may lack digits. */
  void judge(String device, String line, ParsedRecord parsed) {
    senders
        .getUnchecked(Hashing.farmHashFingerprint64().hashString(device, UTF_8).toString())
        .judge(line, parsed);
  }

  /** Throws if a denial plainly lacks the end of its rule. */
  static void checkDenial(String line) {
    check(AMID_POLICY.matcher(line).find());
  }

  /** Throws if a session plainly lacks some of its counters. */
  static void checkSession(String line) {
    check(
        IN_A_COUNTERS_NAME.matcher(line).find()
            || (line.length() >= LENGTH_OF_A_CUT_LINE && AMID_COUNTERS.matcher(line).find()));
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

    /** A message that ended in such a number has proved to be whole. */
    private boolean endsInNumbers;

    Sender(String subject) {
      this.subject = subject;
    }

    synchronized void judge(String line, ParsedRecord parsed) {
      int length = Utf8.encodedLength(line.substring(line.indexOf('=') + 1));
      String last = lastNumber(line);
      boolean lacksReceivedPackets = last.equals("sentpkt") && line.contains("rcvdbyte=");
      boolean unusualEnd =
          last.equals("policyid")
              || ((last.endsWith("byte") || lacksReceivedPackets) && !line.endsWith("=0"))
              || (last.equals("rcvdpkt") && line.length() >= LENGTH_OF_A_CUT_LINE);
      if (!endsInNumbers
          && ((longestIsHeld && length > longest) || (unusualEnd && length < longest))) {
        endsInNumbers = true;
        parsed.remark(Settlement.store(HoldCause.POSSIBLY_CUT, subject));
      }
      longest = Math.max(longest, length);
      if (length == longest && endsInANameOrQuote(line)) {
        cutAt = length;
      }
      if (length == cutAt && !last.isEmpty()) {
        parsed.doubt(HoldCause.POSSIBLY_CUT, "");
      } else if (unusualEnd && !endsInNumbers) {
        longestIsHeld = true;
        parsed.doubt(HoldCause.POSSIBLY_CUT, subject);
      }
    }

    private static boolean endsInANameOrQuote(String line) {
      return NAME.matcher(lastField(line)).matches()
          || line.startsWith("=", line.lastIndexOf('"') - 1);
    }

    private static String lastField(String line) {
      return line.substring(Math.max(line.lastIndexOf(' '), line.lastIndexOf(',')) + 1);
    }

    /** Returns the name of the last field if that is a number that is read, or else nothing. */
    private static String lastNumber(String line) {
      Matcher field = LAST_NUMBER.matcher(lastField(line));
      return field.matches() ? field.group(1) : "";
    }
  }
}
