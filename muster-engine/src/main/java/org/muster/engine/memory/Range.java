package org.muster.engine.memory;

/**
 * Holds for rows in which one part of a column is not NULL and lies between two values, inclusive.
 *
 * @param column a position in the common schema
 */
public record Range(int column, int part, long least, long greatest) {}
