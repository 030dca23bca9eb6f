package org.muster.testkit.synthetic;

/** One row of a blocklist. */
public record Listing(AddressBlock network, String reason, long addedMillis) {}
