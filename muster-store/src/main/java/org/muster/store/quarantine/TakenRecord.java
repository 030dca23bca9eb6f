package org.muster.store.quarantine;

/** A record that is no longer held, as it came. Its mark names it in every copy of the store. */
public record TakenRecord(String raw, long mark) {}
