package org.muster.site.postgres.wire;

/** One column of a result. */
public record Field(String name, ValueType type) {}
