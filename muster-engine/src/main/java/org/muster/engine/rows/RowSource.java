package org.muster.engine.rows;

import java.util.Iterator;

/** Rows that a statement reads, any number of times. */
public interface RowSource {
  /** How many there are at most, which decides the build side of a join. */
  long count();

  /** A page may be overwritten once the next is asked for. */
  Iterator<Rows> read();
}
