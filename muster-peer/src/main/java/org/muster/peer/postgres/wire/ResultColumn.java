package org.muster.peer.postgres.wire;

/** One column of a result. */
public record ResultColumn(String name, ValueType type) {}
