package org.muster.protocol.scheduling.admission;

import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;

/**
 * A pact's members, divided into the lines in which their questions wait. A line is a run of whole
 * cells. There are at least two, so that no one keeper is believed about the whole pact.
 */
record Lines(Cells cells) {
  /** A keeper may be linked to every member of its line. */
  private static final int MOST_MEMBERS = 256;

  static Lines of(Roster roster) {
    return new Lines(Cells.of(roster));
  }

  int count() {
    return 1 << bits();
  }

  int lineOf(String site) {
    return Cells.prefixOf(Member.idOf(site), bits());
  }

  /** The share of the pact's members that are in the site's line. */
  double shareOf(String site) {
    return (double) new Cells(cells.roster(), bits()).members(lineOf(site)).size() / members();
  }

  /** The owner of this key keeps the site's line. */
  Key keeperOf(String site) {
    return Key.near(cells.bits(), lineOf(site) << (cells.bits() - bits()), 0);
  }

  private int bits() {
    int needed = Integer.SIZE - Integer.numberOfLeadingZeros((members() - 1) / MOST_MEMBERS);
    return Math.min(Math.max(1, needed), cells.bits());
  }

  private int members() {
    return Math.max(1, cells.roster().members().size());
  }
}
