package org.muster.store.batches;

import java.time.ZoneId;
import java.util.Set;
import java.util.SortedSet;

/**
 * The options that gave a file's records their times.
 *
 * @param fields names the fields of a table that hold them; empty if the format leaves no choice
 */
public record TimeSettings(ZoneId zone, String fields) {
  /** All the settings under which some logs were read, and the years in UTC that they gave. */
  public record Used(Set<TimeSettings> settings, SortedSet<Integer> years) {}

  /** Returns whether the two may give one record times that are any distance apart. */
  public boolean readsOtherFieldsThan(TimeSettings other) {
    return !fields.isEmpty() && !other.fields.isEmpty() && !fields.equals(other.fields);
  }
}
