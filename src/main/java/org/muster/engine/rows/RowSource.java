package org.muster.engine.rows;

import java.util.Iterator;

/** Rows that a statement reads, any number of times. */
public interface RowSource {
  /** How many there are at most, which decides the build side of a join. */
  long count();

  Iterator<Rows> read();
}
