package org.muster.engine.filter;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.engine.memory.Memory;

/** The leases that one site holds, in their packed form. Thread-safe. */
public final class Leases {
  private record Lease(List<Type> types, Batch reported, ByteString bitmap) {}

  /** Names what is worked out from some leases, in a memory that several sites may share. */
  private record Name(Leases holder, List<ByteString> held, boolean holdsAll) {}

  private final Map<ByteString, Lease> leases = new ConcurrentHashMap<>();

  /**
   * Takes up a lease whose build has counted this site.
   *
   * @param reported the rows that it counted, whose first column is the address
   */
  public void hold(ByteString lease, List<Type> types, Batch reported, ByteString bitmap) {
    leases.put(lease, new Lease(types, reported, bitmap));
  }

  public void drop(ByteString lease) {
    leases.remove(lease);
  }

  /**
   * What this site may withhold from a query. Most queries find the work done by an earlier one.
   */
  public Withholder withholder(FilterRole.Use use, Memory memory) {
    List<ByteString> held = use.getLeasesList().stream().filter(leases::containsKey).toList();
    Name name = new Name(this, held, held.size() == use.getLeasesCount());
    Optional<Verdicts> kept = memory.find(name, Verdicts.class);
    Verdicts verdicts = kept.orElseGet(() -> verdicts(name));
    if (kept.isEmpty()) {
      memory.keep(name, verdicts, verdicts.bytes());
    }
    return new Withholder(verdicts, use.getAmendmentsList());
  }

  /**
   * An address is common if any of the filters holds it. It is rare if none does, and this site has
   * reported it to every one of the builds. So one honest build is enough to limit how many sites
   * withhold it.
   */
  private Verdicts verdicts(Name name) {
    List<Lease> held = name.held.stream().map(leases::get).filter(Objects::nonNull).toList();
    if (held.isEmpty()) {
      return Verdicts.NONE;
    }
    boolean mayWithhold = name.holdsAll && held.size() == name.held.size();
    BitSet common = new BitSet();
    for (Lease lease : held) {
      Optional<BitSet> filter = FilterBitmap.unpack(lease.bitmap);
      filter.ifPresent(common::or);
      mayWithhold &= filter.isPresent();
    }
    SortedAddresses addresses = addressesOf(held.getFirst());
    int[] buckets = addresses.buckets();
    byte[] verdicts = new byte[addresses.size()];
    for (int at = 0; at < verdicts.length; at++) {
      verdicts[at] =
          common.get(buckets[at])
              ? Verdicts.COMMON
              : mayWithhold ? Verdicts.RARE : Verdicts.UNKNOWN;
    }
    for (Lease older : held.subList(1, held.size())) {
      boolean[] reported = addresses.sharedWith(addressesOf(older));
      for (int at = 0; at < verdicts.length; at++) {
        if (verdicts[at] == Verdicts.RARE && !reported[at]) {
          verdicts[at] = Verdicts.UNKNOWN;
        }
      }
    }
    return new Verdicts(addresses, buckets, verdicts);
  }

  private static SortedAddresses addressesOf(Lease lease) {
    return SortedAddresses.of(lease.types, lease.reported);
  }
}
