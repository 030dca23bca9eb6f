package org.muster.peer.policy;

import java.util.EnumMap;
import java.util.Map;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;

/** What the standard policy charges an asker. */
public final class Charges {
  private Charges() {}

  /** The charges for running this query and releasing these rows, apart from time. */
  public static Map<Resource, Long> of(Query query, Bundle sent) {
    try {
      Disclosure disclosure = new Disclosure(query);
      Map<Resource, Long> cost = new EnumMap<>(disclosure.ofReleasing(sent));
      cost.put(Resource.TRANSIT_BYTES, ReleasedRows.transitBytesOf(sent));
      disclosure.ofRunning().forEach((resource, amount) -> cost.merge(resource, amount, Long::sum));
      return cost;
    } catch (Declined malformed) {
      throw new AssertionError(malformed);
    }
  }

  public static boolean exceedLimitForOneQuestion(Map<Resource, Long> charges) {
    return charges.entrySet().stream()
        .anyMatch(each -> each.getValue() > Policy.STANDARD.allowance(each.getKey()).perQuery());
  }
}
