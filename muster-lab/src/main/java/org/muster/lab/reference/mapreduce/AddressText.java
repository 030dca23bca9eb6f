package org.muster.lab.reference.mapreduce;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

/**
 * Addresses as texts that sort as PostgreSQL's {@code inet} does, since plain DuckDB has no such
 * type. An address is {@code @}, its family and its hexadecimal digits, as in {@code @4c0000201}. A
 * network is its first address, its length in three digits and its last address, between slashes.
 */
final class AddressText {
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern ENCODED = Pattern.compile("@[46](\\p{XDigit}+)(?:/([0-9]{3})/.*)?");
  private static final Pattern LITERAL =
      Pattern.compile(
          "'((?:[0-9]+(?:\\.[0-9]+){3}|[0-9a-f]*:[0-9a-f]*:[0-9a-f:]*)(/[0-9]+)?)'(?:::inet|::cidr)?");

  private AddressText() {}

  static String of(IpAddress address) {
    return address.family() == 4
        ? "@4" + HEX.toHexDigits((int) address.low())
        : "@6" + HEX.toHexDigits(address.high()) + HEX.toHexDigits(address.low());
  }

  static String of(IpNetwork network) {
    byte[] last = network.address().toBytes();
    for (int bit = network.bits(); bit < last.length * Byte.SIZE; bit++) {
      last[bit / Byte.SIZE] |= (byte) (0x80 >> (bit % Byte.SIZE));
    }
    String length = Integer.toString(1000 + network.bits()).substring(1);
    return of(network.address()) + "/" + length + "/" + of(IpAddress.of(last));
  }

  /** The SQL, with each quoted address or network in this form. */
  static String encodeLiterals(String sql) {
    return LITERAL
        .matcher(sql)
        .replaceAll(
            literal -> {
              String text = literal.group(1);
              return "'%s'"
                  .formatted(
                      literal.group(2) == null
                          ? of(IpAddress.parse(text))
                          : of(IpNetwork.parse(text)));
            });
  }

  /** As an answer shows it. A text that is not an address or a network stays as it is. */
  static String decode(String text) {
    Matcher encoded = ENCODED.matcher(text);
    if (!encoded.matches()) {
      return text;
    }
    String address = IpAddress.of(HEX.parseHex(encoded.group(1))).toString();
    return encoded.group(2) == null ? address : address + "/" + Integer.parseInt(encoded.group(2));
  }
}
