package org.muster.lab.reference;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.muster.lab.reference.SourceTotals.Total;
import org.muster.testkit.synthetic.AddressBlock;
import org.muster.testkit.synthetic.Listing;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** The flagship question, in both forms. */
final class FlagshipReference {
  private FlagshipReference() {}

  private record Group(AddressBlock network, long sources, long bytes) {
    Group plus(Group other) {
      return new Group(network, sources + other.sources, bytes + other.bytes);
    }
  }

  static List<List<?>> rows(SyntheticQuestion.Flagship question, List<Window> windows) {
    SourceTotals totals = new SourceTotals();
    windows.parallelStream().forEach(window -> totals.addSite(bytesThatCount(question, window)));
    List<Total> widespread = totals.seenByMoreThan(question.threshold()).toList();
    Map<AddressBlock, Group> groups = new HashMap<>();
    for (Total total : question.anyBlocklist() ? listedAnywhere(widespread, windows) : widespread) {
      AddressBlock network = AddressBlock.around(total.source(), 24, 48);
      groups.merge(network, new Group(network, 1, total.bytes()), Group::plus);
    }
    return groups.values().stream()
        .sorted(
            Comparator.comparingLong((Group group) -> -group.bytes())
                .thenComparingLong(group -> group.network().first()))
        .limit(question.limit())
        .<List<?>>map(group -> List.of(group.network().text(), group.sources(), group.bytes()))
        .toList();
  }

  private static Long2LongOpenHashMap bytesThatCount(
      SyntheticQuestion.Flagship question, Window window) {
    Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();
    window.flows(row -> bytes.addTo(row.source(), row.bytes()));
    if (!question.anyBlocklist()) {
      long[] sources = bytes.keySet().toLongArray();
      Arrays.sort(sources);
      BitSet listed = listed(sources, window);
      for (int index = 0; index < sources.length; index++) {
        if (!listed.get(index)) {
          bytes.put(sources[index], 0);
        }
      }
    }
    return bytes;
  }

  private static List<Total> listedAnywhere(List<Total> totals, List<Window> windows) {
    List<Total> sorted = totals.stream().sorted(Comparator.comparingLong(Total::source)).toList();
    long[] sources = sorted.stream().mapToLong(Total::source).toArray();
    BitSet listed =
        windows.parallelStream()
            .map(window -> listed(sources, window))
            .collect(BitSet::new, BitSet::or, BitSet::or);
    return IntStream.range(0, sources.length).filter(listed::get).mapToObj(sorted::get).toList();
  }

  /** The places of the sorted addresses that a site's blocklist holds. */
  private static BitSet listed(long[] addresses, Window window) {
    BitSet listed = new BitSet();
    for (Listing listing : window.blocklist()) {
      int found = Arrays.binarySearch(addresses, listing.network().first());
      long last = listing.network().last();
      for (int index = found >= 0 ? found : ~found;
          index < addresses.length && addresses[index] <= last;
          index++) {
        listed.set(index);
      }
    }
    return listed;
  }
}
