package org.muster.core.lists;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.InetAddresses;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a hosts file from a list of addresses. Feeds publish both, and a line such as {@code
 * 0.0.0.0 bad.example} reads like an address with a remark. But in a hosts file the names are what
 * is listed, and the address is only where they are sent: nowhere, or all to one sinkhole, which
 * may have an address in each family.
 */
public final class HostsFile {
  /** Follows a file's name, in a refusal. */
  public static final String FLAW =
      "is a hosts file, which lists names and no addresses (if it is a list, put its names after a #)";

  private static final String DOTTED_NAME =
      "localhost|broadcasthost|ip6-\\w++|(?:[\\p{L}\\d_*-]++\\.(?=[\\p{L}\\d_*-]))++\\p{L}[\\p{L}\\d-]++\\.?+";

  /** After a comma, a word without a dot is a column's value. A hosts file has no commas. */
  private static final String ONLY_NAMES =
      "(?:\\h++(?=[\\d_.*-]*+\\p{L})[\\p{L}\\d_.*-]++)++\\s*+(?:[#;]|$)";

  private static final Pattern ADDRESS_AND_NAME =
      Pattern.compile(
          "[\\s\\uFEFF\"]*+(?<address>[\\p{XDigit}.:]++)(?:%\\w++)?+"
              + "(?:[\\h,\"]++(?<name>%s)(?:[\\s,;\"#]|$)|%s)".formatted(DOTTED_NAME, ONLY_NAMES));

  /** A sinkhole comes early, though the machine's own names may come before it. */
  private static final int MOST_ADDRESSES_COUNTED = 1_000;

  private final Multiset<InetAddress> named = HashMultiset.create();
  private long lines;
  private long linesWithNames;
  private long sentNowhere;
  private boolean beginsWithLocalhost;

  /** Alone, such a line as {@code ::1 scans} reads as well as an entry with a remark. */
  private boolean mayBeOneRemark;

  /** Takes a line that begins with an address. */
  public void add(String line) {
    lines++;
    Matcher entry = ADDRESS_AND_NAME.matcher(line);
    if (!entry.lookingAt() || !InetAddresses.isInetAddress(entry.group("address"))) {
      return;
    }
    InetAddress address = InetAddresses.forString(entry.group("address"));
    linesWithNames++;
    mayBeOneRemark = entry.group("name") == null && !address.isAnyLocalAddress();
    beginsWithLocalhost |=
        lines == 1 && address.isLoopbackAddress() && "localhost".equals(entry.group("name"));
    if (address.isAnyLocalAddress()
        || address.isLoopbackAddress()
        || address.isMulticastAddress()
        || InetAddresses.isMaximum(address)) {
      sentNowhere++;
    } else if (named.contains(address) || named.elementSet().size() < MOST_ADDRESSES_COUNTED) {
      named.add(address);
    }
  }

  /**
   * Whether most lines are a hosts file's. A few such lines turn up in real lists too. A machine's
   * own file has no sinkhole, and is known by its first line.
   */
  public boolean isLikely() {
    if (lines == 1 && mayBeOneRemark) {
      return false;
    } else if (beginsWithLocalhost && linesWithNames == lines) {
      return true;
    }
    return 2
            * (sentNowhere
                + sentToSinkhole(Inet4Address.class)
                + sentToSinkhole(Inet6Address.class))
        > lines;
  }

  private int sentToSinkhole(Class<? extends InetAddress> family) {
    return named.elementSet().stream()
        .filter(family::isInstance)
        .mapToInt(named::count)
        .filter(names -> names > 2)
        .max()
        .orElse(0);
  }
}
