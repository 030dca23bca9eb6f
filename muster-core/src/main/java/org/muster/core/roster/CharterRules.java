package org.muster.core.roster;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.muster.core.identity.Signatures;

/**
 * Checks the form of a charter and of a site's details. A breach throws {@link
 * InvalidRecordException}.
 */
public final class CharterRules {
  private static final Pattern KIND = Pattern.compile("[a-z][a-z0-9-]{0,31}");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final Pattern ADDRESS = Pattern.compile("[A-Za-z0-9._:\\[\\]-]{3,260}");
  private static final int MAX_STEWARDS = 64;

  /** The version of the charter's format, and so of every record that names the charter. */
  public static final int VERSION = 1;

  private CharterRules() {}

  static void check(Charter charter) {
    require(
        charter.getVersion() == VERSION,
        "the charter has format %d, and this Muster reads format %d",
        charter.getVersion(),
        VERSION);
    checkStewards(charter.getStewardsList(), charter.getSignaturesNeeded());
    // Without a founder, two newcomers could each take themselves for the whole pact.
    require(charter.getFoundersCount() > 0, "a pact needs at least one founding site");
    Set<String> names = new HashSet<>();
    for (SiteDetails founder : charter.getFoundersList()) {
      check(founder);
      require(names.add(founder.getSite()), "two founders are named %s", founder.getSite());
    }
  }

  static void checkStewards(List<Steward> stewards, int signaturesNeeded) {
    require(stewards.size() <= MAX_STEWARDS, "a pact has at most %d stewards", MAX_STEWARDS);
    require(
        signaturesNeeded >= 1 && signaturesNeeded <= stewards.size(),
        "the number of signatures needed must be from 1 to %d, the number of stewards",
        stewards.size());
    Set<ByteString> keys = new HashSet<>();
    for (Steward steward : stewards) {
      checkName("steward's name", steward.getName());
      require(Signatures.isPublicKey(steward.getPublicKey()), "a steward's key is malformed");
      require(keys.add(steward.getPublicKey()), "two stewards have the same key");
    }
  }

  public static void check(SiteDetails details) {
    checkName("site's name", details.getSite());
    checkName("region", details.getRegion());
    require(
        KIND.matcher(details.getKind()).matches(),
        "a site's kind must be one short word in lower case, such as university, hospital, isp or cert");
    require(Signatures.isPublicKey(details.getPublicKey()), "the site's key is malformed");
    checkLink(details.getAddress(), details.getLinkMegabits());
  }

  static void checkLink(String address, int megabits) {
    require(isAddress(address), "an address must be host:port, as in muster.example.org:7400");
    require(megabits > 0, "a link's capacity must be at least 1 Mbit/s");
  }

  public static void checkName(String what, String name) {
    require(
        NAME.matcher(name).matches(),
        "a %s must be 1 to 63 letters, digits, dots, dashes or underscores",
        what);
  }

  @FormatMethod
  static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new InvalidRecordException(format.formatted(arguments));
    }
  }

  private static boolean isAddress(String address) {
    try {
      return ADDRESS.matcher(address).matches() && HostAndPort.fromString(address).hasPort();
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }
}
