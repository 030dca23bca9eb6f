package org.muster.engine.memory;

import org.muster.engine.rows.Picks;

/** A test by the row's combination. The table has a one for each that passes. */
@SuppressWarnings("ArrayRecordComponent")
record ListedCombinations(byte[] ofRows, byte[] table) implements Picks.Test {
  @Override
  public void narrow(Picks picks) {
    picks.keepListed(ofRows, table);
  }

  ListedCombinations with(ListedCombinations other, boolean needsBoth) {
    byte[] merged = new byte[table.length];
    for (int i = 0; i < merged.length; i++) {
      merged[i] = (byte) (needsBoth ? table[i] & other.table[i] : table[i] | other.table[i]);
    }
    return new ListedCombinations(ofRows, merged);
  }

  Picks.Test simplified() {
    int passing = 0;
    for (byte truth : table) {
      passing += truth;
    }
    return passing == table.length ? ALL : passing == 0 ? NONE : this;
  }
}
