package org.muster.core.masking;

import com.google.common.net.InetAddresses;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.IpAddress;

/**
 * Finds addresses in free text, such as the name of a firewall rule. An address may start anywhere,
 * as in {@code host10.1.2.3:22} or {@code src:2001:db8::1}, so every position is tried.
 */
public final class AddressesInText {
  private static final String ERASED = "erased";
  private static final String OPENING = "[\\[({\\\\]?";
  private static final String CLOSING = "[\\])}]?";
  private static final String DOT = OPENING + "[._-]" + CLOSING;

  /**
   * Names of rules and objects often have underscores or hyphens for the dots and colons. Reports
   * bracket a dot, and patterns escape it.
   */
  private static final Pattern IPV4 =
      Pattern.compile(
          "(?<!\\d)%1$s%2$s([._-])%3$s%1$s%2$s\\2%3$s%1$s%2$s\\2%3$s%1$s(?!\\d)((?i)%4$sin%4$saddr%4$sarpa)?"
              .formatted("(\\d{1,3})", OPENING, CLOSING, DOT));

  private static final int[] OCTET_GROUPS = {1, 3, 4, 5};
  private static final int REVERSE_ZONE_GROUP = 6;
  private static final Pattern IPV6_CANDIDATE =
      Pattern.compile("\\p{XDigit}{0,4}([:_-])\\p{XDigit}{0,4}\\1(?:[\\p{XDigit}.]|\\1){0,40}");
  private static final Pattern REVERSED_IPV6 =
      Pattern.compile("(?i)((?:\\p{XDigit}%1$s){32})ip6%1$sarpa".formatted(DOT));

  private record Found(Object replacement, int end) {}

  private AddressesInText() {}

  /**
   * Returns the text with its addresses replaced. An address stays if the function gives no
   * replacement for it.
   */
  static String replace(String text, Function<IpAddress, Optional<?>> replacement) {
    Interruption.check();
    // IPv6 goes first, because one of its forms ends in an IPv4 address.
    String partly = replace(text, IPV6_CANDIDATE, match -> ipv6(text, match, replacement));
    partly = replace(partly, REVERSED_IPV6, match -> reversedIpv6(match, replacement));
    return replace(partly, IPV4, match -> ipv4(match, replacement));
  }

  /** The text, with the word "erased" wherever it names this host. */
  public static String without(IpAddress host, String text) {
    Predicate<IpAddress> isHost =
        each -> each.equals(host) || host.otherForm().equals(Optional.of(each));
    // A text that is one address has no other reading, such as a shorter address and a port.
    if (InetAddresses.isInetAddress(text) && !text.contains("%")) {
      return isHost.test(IpAddress.parse(text)) ? ERASED : text;
    }
    return replace(text, found -> Optional.of(ERASED).filter(_ -> isHost.test(found)));
  }

  static List<IpAddress> in(String text) {
    List<IpAddress> found = new ArrayList<>();
    var _ = replace(text, address -> Optional.of(address).filter(found::add));
    return found;
  }

  private static String replace(
      String text, Pattern pattern, Function<Matcher, Optional<Found>> reader) {
    StringBuilder result = new StringBuilder();
    Matcher match = pattern.matcher(text);
    int copied = 0;
    for (int from = 0; match.find(from); from = Math.max(copied, match.start() + 1)) {
      Interruption.check();
      Optional<Found> found = reader.apply(match);
      if (found.isPresent()) {
        result.append(text, copied, match.start()).append(found.get().replacement);
        copied = found.get().end;
      }
    }
    return copied == 0 ? text : result.append(text, copied, text.length()).toString();
  }

  private static Optional<Found> ipv4(Matcher match, Function<IpAddress, Optional<?>> replacement) {
    int bits = 0;
    for (int group : OCTET_GROUPS) {
      int octet = Integer.parseInt(match.group(group));
      if (octet > 255) {
        return Optional.empty();
      }
      bits = bits << 8 | octet;
    }
    Optional<Found> reversed =
        match.group(REVERSE_ZONE_GROUP) == null
            ? Optional.empty()
            : replacement
                .apply(IpAddress.ipv4(Integer.reverseBytes(bits)))
                .map(other -> new Found(other, match.end()));
    IpAddress asWritten = IpAddress.ipv4(bits);
    return reversed.or(
        () ->
            replacement
                .apply(asWritten)
                .map(other -> new Found(other, match.end(OCTET_GROUPS[3]))));
  }

  private static Optional<Found> reversedIpv6(
      Matcher match, Function<IpAddress, Optional<?>> replacement) {
    CharSequence digits = new StringBuilder(match.group(1).replaceAll("\\P{XDigit}", "")).reverse();
    return replacement
        .apply(IpAddress.of(HexFormat.of().parseHex(digits)))
        .map(other -> new Found(other, match.end()));
  }

  private static Optional<Found> ipv6(
      String text, Matcher match, Function<IpAddress, Optional<?>> replacement) {
    String candidate = match.group().replace(match.group(1), ":");
    for (int length : readings(candidate, text, match.start())) {
      Optional<?> other = replacement.apply(IpAddress.parse(candidate.substring(0, length)));
      if (other.isPresent()) {
        return Optional.of(new Found(other.get(), match.start() + length));
      }
    }
    return Optional.empty();
  }

  /**
   * The lengths of the candidate's prefixes that may be the address, since a port or a word may
   * follow it. Those that split no word come first, and of each kind the longest.
   */
  private static List<Integer> readings(String candidate, String text, int start) {
    List<Integer> whole = new ArrayList<>();
    List<Integer> splitting = new ArrayList<>();
    // No address has three colons in a row.
    int triple = candidate.indexOf(":::");
    for (int length = triple < 0 ? candidate.length() : triple + 2; length > 1; length--) {
      char next = length == candidate.length() ? ' ' : candidate.charAt(length);
      if ((whole.isEmpty() ? !Character.isDigit(next) : next == ':')
          && InetAddresses.isInetAddress(candidate.substring(0, length))) {
        (splitsWord(text, start + length) ? splitting : whole).add(length);
      }
    }
    whole.addAll(splitting);
    return whole;
  }

  /** A new word starts after a digit, and at a capital that follows a small letter. */
  private static boolean splitsWord(String text, int at) {
    if (at == text.length() || !Character.isLetter(text.charAt(at))) {
      return false;
    }
    char last = text.charAt(at - 1);
    return !Character.isDigit(last)
        && !(Character.isLowerCase(last) && Character.isUpperCase(text.charAt(at)));
  }
}
