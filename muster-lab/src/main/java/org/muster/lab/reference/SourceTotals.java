package org.muster.lab.reference;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * For each source, the sites that saw it and the bytes that count. At full size there are tens of
 * millions, so the table is split into shards that threads fill side by side.
 */
final class SourceTotals {
  private static final int SHARDS = 61;

  private final List<Shard> shards = Stream.generate(Shard::new).limit(SHARDS).toList();

  record Total(long source, int sites, long bytes) {}

  /** Adds one site's sources, each with its bytes. Bytes of 0 still count the site. */
  void addSite(Long2LongOpenHashMap bytesBySource) {
    List<LongArrayList> pairs = Stream.generate(LongArrayList::new).limit(SHARDS).toList();
    for (Long2LongMap.Entry entry : bytesBySource.long2LongEntrySet()) {
      LongArrayList ofShard = pairs.get((int) (entry.getLongKey() % SHARDS));
      ofShard.add(entry.getLongKey());
      ofShard.add(entry.getLongValue());
    }
    int start = ThreadLocalRandom.current().nextInt(SHARDS);
    for (int step = 0; step < SHARDS; step++) {
      int shard = (start + step) % SHARDS;
      shards.get(shard).add(pairs.get(shard));
    }
  }

  /** The sources that more than so many sites saw, and that have bytes which count. */
  Stream<Total> seenByMoreThan(int sites) {
    return shards.stream().flatMap(shard -> shard.seenByMoreThan(sites));
  }

  private static final class Shard {
    private final Long2IntOpenHashMap sites = new Long2IntOpenHashMap();
    private final Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();

    synchronized void add(LongArrayList pairs) {
      for (int index = 0; index < pairs.size(); index += 2) {
        sites.addTo(pairs.getLong(index), 1);
        if (pairs.getLong(index + 1) != 0) {
          bytes.addTo(pairs.getLong(index), pairs.getLong(index + 1));
        }
      }
    }

    Stream<Total> seenByMoreThan(int least) {
      return sites.long2IntEntrySet().stream()
          .filter(entry -> entry.getIntValue() > least && bytes.containsKey(entry.getLongKey()))
          .map(this::total);
    }

    private Total total(Long2IntMap.Entry entry) {
      return new Total(entry.getLongKey(), entry.getIntValue(), bytes.get(entry.getLongKey()));
    }
  }
}
