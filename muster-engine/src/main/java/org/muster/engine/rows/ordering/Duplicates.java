package org.muster.engine.rows.ordering;

/**
 * Rows in the order of their keys, divided into the first with each key and the later ones. The
 * arrays may be longer than they need be.
 *
 * @param groupOfLater for each later row, the place of its key's first row among the first rows
 */
@SuppressWarnings("ArrayRecordComponent")
public record Duplicates(
    int groups, int[] firstRows, int later, int[] laterRows, int[] groupOfLater) {}
