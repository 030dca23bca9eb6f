package org.muster.peer.policy;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.plan.Type;

/** How coarsely a column may be used. */
public sealed interface Grain {
  /** Not at all: not even to filter on, since a filter's effect gives the value away. */
  record Never() implements Grain {
    @Override
    public String toString() {
      return "never";
    }
  }

  /** Only as networks of at most these lengths. */
  record Subnets(int ipv4Bits, int ipv6Bits) implements Grain {
    private static final Pattern TEXT = Pattern.compile("/(\\d{1,2}) +/(\\d{1,3})");

    public Subnets {
      checkArgument(ipv4Bits <= 32 && ipv6Bits <= 128, "a prefix has at most 32 or 128 bits");
    }

    static Subnets parse(String text) {
      Matcher lengths = TEXT.matcher(text);
      checkArgument(lengths.matches(), "'%s' should be two prefix lengths, as in '/24 /48'", text);
      return new Subnets(Integer.parseInt(lengths.group(1)), Integer.parseInt(lengths.group(2)));
    }

    int bitsFor(int family) {
      return family == 4 ? ipv4Bits : ipv6Bits;
    }

    @Override
    public String toString() {
      return "only as /" + ipv4Bits + " or /" + ipv6Bits + " networks";
    }
  }

  /** Only in whole multiples of this width, or compared with a constant, as a window needs. */
  record Buckets(Duration width) implements Grain {
    private static final Pattern TEXT = Pattern.compile("[1-9]\\d{0,5}[smh]");

    static Buckets parse(String text) {
      checkArgument(TEXT.matcher(text).matches(), "'%s' should be a time, as in '5m'", text);
      return new Buckets(Duration.parse("PT" + text));
    }

    @Override
    public String toString() {
      return "only in buckets of " + width.toSeconds() + " s";
    }
  }

  /** Throws {@link IllegalArgumentException}. */
  static Grain parse(String text, Type.Kind column) {
    if (text.equals("never")) {
      return new Never();
    }
    if (column == Type.Kind.INET) {
      return Subnets.parse(text);
    }
    checkArgument(
        column == Type.Kind.TIMESTAMP, "such a column can only be 'never', not '%s'", text);
    return Buckets.parse(text);
  }
}
