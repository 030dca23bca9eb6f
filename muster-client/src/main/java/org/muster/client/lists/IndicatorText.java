package org.muster.client.lists;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.IpNetwork;

/**
 * Finds the address or network in an indicator as reports and feeds write it. It may be defanged,
 * as {@code 203.0.113[.]7} is, have a port, follow its name, or be the host of a URL.
 */
final class IndicatorText {
  private static final Pattern DEFANGED_DOT =
      Pattern.compile("(?i) ?[\\[({](?:\\.|dot)[\\])}] ?|\\\\\\.");
  private static final Pattern DEFANGED_OTHER = Pattern.compile("\\[(:|::|://|/)]");
  private static final Pattern URL = Pattern.compile("(?is)[a-z]++://(?:[^/?#]*@)?([^/?#]++).*");
  private static final Pattern WITH_PORT =
      Pattern.compile("([0-9.]++)[:|][0-9]++|\\[([^\\]]++)](?::[0-9]++)?");

  /** MISP joins a host's name and its address, as in {@code c2.example|203.0.113.7}. */
  private static final Pattern NAME_AND_BAR =
      Pattern.compile("^(?:[\\w-]++\\.)++\\p{Alpha}[\\w-]++\\|");

  private static final Pattern PLAIN =
      Pattern.compile("[0-9a-fA-F]*+[.:][0-9a-fA-F.:]++(?:/[0-9]++)?");

  private static final Pattern LIKE_AN_ADDRESS =
      Pattern.compile("(?i)[0-9](?:\\.[0-9]{1,3}){3}|\\b[0-9a-f]{1,4}::|(?:[0-9a-f]{1,4}:){3}");

  private static final Pattern LENGTH = Pattern.compile("\\d{1,3}+");
  private static final Pattern SHORT_LENGTH =
      Pattern.compile("[\\d.]++/[1-3]|\\p{XDigit}*+:[\\p{XDigit}:]++/(?:[1-9]|1[0-2])");

  private static final Pattern WORD = Pattern.compile("[^\\s,;|]++");

  private static final Pattern OPENING =
      Pattern.compile("[\\s\\uFEFF\"]*+\\p{XDigit}*+[.:][\\p{XDigit}.:]");

  private IndicatorText() {}

  static boolean beginsWithAnAddress(String line) {
    return OPENING.matcher(refanged(line)).lookingAt();
  }

  /** Whether something like an address is anywhere in the text, however it is wrapped. */
  static boolean mentionsAddress(String text) {
    return LIKE_AN_ADDRESS.matcher(refanged(text)).find();
  }

  /**
   * The canonical text. A network's host bits are cleared, as a firewall would clear them. But a
   * defanged address with such a suffix, as in {@code 203.0.113[.]9/1}, may as well be a URL
   * without its scheme, and gives nothing.
   */
  static Optional<String> addressIn(String indicator) {
    String text = PLAIN.matcher(indicator).matches() ? indicator : hostOf(refanged(indicator));
    Matcher withPort = WITH_PORT.matcher(text);
    if (withPort.matches()) {
      text = withPort.group(withPort.group(1) == null ? 2 : 1);
    }
    if (!PLAIN.matcher(text).matches()) {
      return Optional.empty();
    }
    try {
      IpNetwork network = IpNetwork.parseMasking(text);
      if (text.contains("/")
          && !refanged(indicator).equals(indicator)
          && !IpNetwork.parseMasking(text.substring(0, text.indexOf('/')))
              .address()
              .equals(network.address())) {
        return Optional.empty();
      }
      boolean isHost = network.bits() == network.address().width();
      return Optional.of(isHost ? network.address().toString() : network.toString());
    } catch (IllegalArgumentException noAddress) {
      return Optional.empty();
    }
  }

  /** Whether a prefix length could take another digit, and its address suggests that it had one. */
  static boolean isCutNetwork(String text) {
    return SHORT_LENGTH.matcher(text).matches()
        && addressIn(text).isPresent()
        && !IpNetwork.parseMasking(text)
            .address()
            .equals(IpNetwork.parseMasking(text.substring(0, text.indexOf('/'))).address());
  }

  /**
   * The network that these begin with, if they are DShield's first address, last one and length.
   */
  static Optional<String> blockIn(List<String> fields) {
    if (fields.size() < 3 || !LENGTH.matcher(fields.get(2)).matches()) {
      return Optional.empty();
    }
    String block = fields.get(0) + "/" + fields.get(2);
    return addressIn(fields.get(1) + "/" + fields.get(2))
        .filter(block::equals)
        .filter(_ -> !fields.get(0).equals(fields.get(1)));
  }

  /** Keeps the text defanged, but makes one word of such as {@code 203 [.] 0}. */
  static String withUnspacedDots(String text) {
    return DEFANGED_DOT.matcher(text).replaceAll("[.]");
  }

  static String refanged(String text) {
    return DEFANGED_OTHER.matcher(DEFANGED_DOT.matcher(text).replaceAll(".")).replaceAll("$1");
  }

  /** Whether the text mentions another address after its first, as a field of two URLs does. */
  static boolean mentionsSeveral(String text) {
    return WORD.matcher(refanged(text))
            .results()
            .filter(word -> mentionsAddress(word.group()))
            .count()
        > 1;
  }

  private static String hostOf(String text) {
    Matcher url = URL.matcher(text);
    return url.matches() ? url.group(1) : NAME_AND_BAR.matcher(text).replaceFirst("");
  }
}
