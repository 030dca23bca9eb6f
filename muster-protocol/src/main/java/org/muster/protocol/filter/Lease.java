package org.muster.protocol.filter;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.plan.Proofs;

/** One published filter, and what this peer has since heard about it in other members' queries. */
final class Lease {
  /** More would make every plan long, and a new filter is due soon in any case. */
  private static final int MOST_AMENDMENTS = 256;

  final ByteString id;
  final String builder;
  final long arrivedAt;

  /** Buckets of addresses that have become widespread since the build. */
  final Set<Integer> amendments = new LinkedHashSet<>();

  private final Set<String> amenders = new HashSet<>();

  /** The members whose questions could not be proved under it, even with amendments. */
  private final Set<String> failedFor = new HashSet<>();

  Lease(ByteString id, String builder, long arrivedAt) {
    this.id = id;
    this.builder = builder;
    this.arrivedAt = arrivedAt;
  }

  void noteFailure(String member) {
    failedFor.add(member);
  }

  /** It takes two members, so that one cannot make the whole pact send all its rows. */
  boolean hasFailed() {
    return failedFor.size() > 1;
  }

  /** Each member may amend a lease once, so that none can use up the room for others. */
  void amend(String member, List<Integer> buckets) {
    if (!amendments.containsAll(buckets)
        && buckets.size() <= Proofs.MOST_SUSPECTS
        && amendments.size() + buckets.size() <= MOST_AMENDMENTS
        && amenders.add(member)) {
      amendments.addAll(buckets);
    }
  }
}
