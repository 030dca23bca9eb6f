package org.muster.engine.memory;

/**
 * Something that a site's rows are grouped by: a column of the common schema, or the start of the
 * bucket that holds it, if it is a time and the width is not zero.
 */
public record Key(int column, long bucketMicros) {}
