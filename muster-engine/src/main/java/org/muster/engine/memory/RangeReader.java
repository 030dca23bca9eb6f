package org.muster.engine.memory;

import java.util.Iterator;
import org.muster.engine.memory.expressions.Page;

/** Reads rows by ranges of the codes that some key of theirs has. */
interface RangeReader {
  /** The rows that have a code from one to just before another. */
  Iterator<Page> read(int fromCode, int toCode);

  /** Where a range must end to stay about within both limits. It has at least one code. */
  int endOfRange(int fromCode, int mostCodes, long mostRows);
}
