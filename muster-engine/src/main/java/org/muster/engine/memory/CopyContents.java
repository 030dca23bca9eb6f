package org.muster.engine.memory;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.muster.store.reading.Head;

/**
 * All the rows that one snapshot has from one time on.
 *
 * @param earlier the segments of some earlier versions
 */
record CopyContents(
    RecentRows rows, long version, Head.Cuts cuts, long fromMicros, Map<Long, Minutes> earlier) {
  /** A query may still be running on its snapshot when several more batches have been added. */
  private static final int MOST_EARLIER_VERSIONS = 16;

  CopyContents with(RecentRows otherRows, long otherFromMicros) {
    return new CopyContents(otherRows, version, cuts, otherFromMicros, Map.of());
  }

  /** The same rows in another form. */
  CopyContents as(RecentRows sameRows) {
    return new CopyContents(sameRows, version, cuts, fromMicros, earlier);
  }

  /** The earlier versions of contents that will have further rows after these. */
  Map<Long, Minutes> versionsUpToNow() {
    NavigableMap<Long, Minutes> versions = new TreeMap<>(earlier);
    versions.put(version, rows.minutes());
    if (versions.size() > MOST_EARLIER_VERSIONS) {
      versions.pollFirstEntry();
    }
    return versions;
  }

  Optional<RecentRows> rowsAt(long otherVersion) {
    return otherVersion == version
        ? Optional.of(rows)
        : Optional.ofNullable(earlier.get(otherVersion)).map(rows::earlier);
  }
}
