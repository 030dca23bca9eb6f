package org.muster.peer.context;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is known of an address or a network.
 *
 * @param asn the number of the autonomous system that announces it
 * @param country a code of two letters, as in ISO 3166
 */
record Details(@Nullable Long asn, @Nullable String owner, @Nullable String country) {
  static final Details UNKNOWN = new Details(null, null, null);

  /** These details, with their gaps filled from the others. */
  Details or(Details other) {
    return new Details(
        asn == null ? other.asn : asn,
        owner == null ? other.owner : owner,
        country == null ? other.country : country);
  }

  /** What both have in common. */
  Details and(Details other) {
    return new Details(
        Objects.equals(asn, other.asn) ? asn : null,
        Objects.equals(owner, other.owner) ? owner : null,
        Objects.equals(country, other.country) ? country : null);
  }
}
