package org.muster.data.synthetic;

/** One row of a blocklist. */
public record Listing(Network network, String reason, long addedMillis) {}
