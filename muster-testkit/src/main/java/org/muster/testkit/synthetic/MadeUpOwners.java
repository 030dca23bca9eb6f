package org.muster.testkit.synthetic;

import java.util.List;
import java.util.Map;
import org.muster.core.schema.IpNetwork;

/**
 * Owners and countries for the addresses in the synthetic logs, as a database in MaxMind's format.
 * They are all made up, and their AS numbers are from the range for private use.
 */
public final class MadeUpOwners {
  private static final int FIRST_PRIVATE_ASN = 64_512;
  private static final List<String> COUNTRIES =
      List.of("AU", "BR", "CA", "DE", "FR", "JP", "NL", "SE", "SG", "US", "ZA");
  private static final List<String> NAMES =
      List.of("Alder", "Birch", "Cedar", "Hazel", "Larch", "Maple", "Rowan");
  private static final List<String> TRADES = List.of("Hosting", "Telecom", "Cloud");

  private MadeUpOwners() {}

  /** Returns the file's bytes. Each /8 and each /20 of IPv6 that the logs use has one owner. */
  public static byte[] database(long builtAtMillis) {
    MmdbWriter writer = new MmdbWriter();
    int owners = 0;
    for (int octet = 11; octet < 224; octet++) {
      writer.add(IpNetwork.parse(octet + ".0.0.0/8"), owner(owners++));
    }
    for (int digit = 0; digit < 16; digit++) {
      writer.add(IpNetwork.parse("2a00:%x000::/20".formatted(digit)), owner(owners++));
    }
    return writer.toBytes("Muster-Made-Up", builtAtMillis / 1000);
  }

  private static Map<String, Object> owner(int number) {
    return Map.of(
        "autonomous_system_number",
        FIRST_PRIVATE_ASN + number,
        "autonomous_system_organization",
        NAMES.get(number % NAMES.size()) + " " + TRADES.get(number % TRADES.size()),
        "country",
        Map.of("iso_code", COUNTRIES.get(number % COUNTRIES.size())));
  }
}
