package org.muster.peer.policy;

import java.time.Instant;
import java.util.List;
import org.muster.core.query.Audience;

/**
 * An operator's word that some asking sites may learn more, for a time.
 *
 * @param times by which their limits on disclosure are multiplied
 * @param until in ISO 8601
 */
record Grant(
    String id,
    List<String> names,
    List<String> kinds,
    List<String> regions,
    int times,
    String until,
    String grantedBy) {
  Audience audience() {
    return Audience.of(names, kinds, regions);
  }

  long untilMillis() {
    return Instant.parse(until).toEpochMilli();
  }
}
