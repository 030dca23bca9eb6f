package org.muster.peer.statistics;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.ordering.KeyHashes;
import org.muster.testkit.synthetic.Addresses;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;

/**
 * Counts, over the made-up logs of a whole pact, what a leased filter keeps at home and how often
 * its proof fails as it ages. No engine runs. The arguments are the number of sites, the filter's
 * span in minutes, the question's window in minutes, and the most sites that may withhold an
 * address.
 */
public final class FilterCounts {
  private static final long NEWER_BUILD = 4_000_000_000_000L;
  private static final long OLDER_BUILD = NEWER_BUILD - 20_000;
  private static final List<Integer> AGES_SECONDS = List.of(5, 15, 25, 50);
  private static final List<Integer> THRESHOLDS = List.of(30, 40, 50);

  /** A site's own hosts are pseudonyms, which no other site has. */
  private static final long OWN_HOST = 1L << 62;

  private static final int OLDER = 1;
  private static final int NEWER = 2;

  /** The mark of the first question. Each later one has the next bit. */
  private static final int ASKED = 4;

  private final LogDesign logs;
  private final int sites;
  private final long spanMillis;
  private final long windowMillis;

  FilterCounts(int sites, int spanMinutes, int windowMinutes) {
    this.sites = sites;
    spanMillis = spanMinutes * 60_000L;
    windowMillis = windowMinutes * 60_000L;
    logs = new LogDesign(1, 1, NEWER_BUILD, spanMinutes + 5, new LogDesign.TwoWay(0, 0));
  }

  public static void main(String[] arguments) {
    int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
    new FilterCounts(numbers[0], numbers[1], numbers[2]).print(numbers[3]);
  }

  /** The two builds' filters together, packed as a publication carries one. */
  ByteString bitmap(int mostSites) {
    BitSet buckets = new BitSet();
    for (long source : filter(mostSites).toLongArray()) {
      IpAddress address = Addresses.real(source);
      long hash = KeyHashes.include(KeyHashes.include(0, address.family()), address.high());
      buckets.set(KeyHashes.bucket(KeyHashes.include(hash, address.low()), FilterBitmap.BUCKETS));
    }
    return FilterBitmap.pack(buckets);
  }

  /** The addresses that more than so many sites have reported to either build. */
  private LongSet filter(int mostSites) {
    Counts older = new Counts();
    Counts newer = new Counts();
    IntStream.range(0, sites)
        .parallel()
        .forEach(
            site -> {
              for (Long2IntMap.Entry source : sources(site).long2IntEntrySet()) {
                older.addIf((source.getIntValue() & OLDER) != 0, source.getLongKey());
                newer.addIf((source.getIntValue() & NEWER) != 0, source.getLongKey());
              }
            });
    LongSet filter = older.above(mostSites);
    filter.addAll(newer.above(mostSites));
    return filter;
  }

  private void print(int mostSites) {
    LongSet filter = filter(mostSites);
    List<Counts> senders = AGES_SECONDS.stream().map(_ -> new Counts()).toList();
    long[][] totals = new long[sites][];
    IntStream.range(0, sites).parallel().forEach(site -> totals[site] = ask(site, filter, senders));
    System.out.printf("%,d addresses in the filter%n", filter.size());
    for (int age = 0; age < AGES_SECONDS.size(); age++) {
      int place = 2 * age;
      System.out.printf(
          "after %d s, the mean site sends %,d of %,d; counterexamples:",
          AGES_SECONDS.get(age),
          Stream.of(totals).mapToLong(each -> each[place + 1]).sum() / sites,
          Stream.of(totals).mapToLong(each -> each[place]).sum() / sites);
      for (int threshold : THRESHOLDS) {
        System.out.printf(
            " %d for k = %d;", senders.get(age).above(threshold - mostSites).size(), threshold);
      }
      System.out.printf(" %d suspects%n", senders.get(age).above(mostSites).size());
    }
  }

  /** For each age, the site's sources and how many of them it sends. */
  private long[] ask(int site, LongSet filter, List<Counts> senders) {
    long[] totals = new long[2 * senders.size()];
    for (Long2IntMap.Entry source : sources(site).long2IntEntrySet()) {
      int marks = source.getIntValue();
      boolean isCommon = filter.contains(source.getLongKey());
      boolean isSent = isCommon || (marks & (OLDER | NEWER)) != (OLDER | NEWER);
      for (int age = 0; age < senders.size(); age++) {
        if ((marks & ASKED << age) != 0) {
          totals[2 * age]++;
          totals[2 * age + 1] += isSent ? 1 : 0;
          senders.get(age).addIf(isSent && !isCommon, source.getLongKey());
        }
      }
    }
    return totals;
  }

  /** Each of the site's sources, with a mark for each build and each question that sees it. */
  private Long2IntMap sources(int number) {
    SiteLogs site = logs.site(number);
    Long2IntOpenHashMap marks = new Long2IntOpenHashMap(1 << 16);
    site.scan(
        Table.FLOWS,
        Batch.lastOfHistory(logs) + 14,
        OLDER_BUILD - spanMillis,
        flow -> marks.mergeInt(flow.source(), marksAt(flow.millis()), (a, b) -> a | b));
    List<IpNetwork> networks = site.networks();
    Long2IntMap masked = new Long2IntOpenHashMap(marks.size());
    for (Long2IntMap.Entry source : marks.long2IntEntrySet()) {
      var address = Addresses.real(source.getLongKey());
      boolean isOwn = networks.stream().anyMatch(network -> network.contains(address));
      masked.put(
          isOwn ? OWN_HOST | (long) number << 32 | masked.size() : source.getLongKey(),
          source.getIntValue());
    }
    return masked;
  }

  private int marksAt(long millis) {
    int marks = isWithin(millis, OLDER_BUILD, spanMillis) ? OLDER : 0;
    marks |= isWithin(millis, NEWER_BUILD, spanMillis) ? NEWER : 0;
    for (int age = 0; age < AGES_SECONDS.size(); age++) {
      long asked = NEWER_BUILD + 1000L * AGES_SECONDS.get(age);
      marks |= isWithin(millis, asked, windowMillis) ? ASKED << age : 0;
    }
    return marks;
  }

  private static boolean isWithin(long millis, long end, long length) {
    return millis <= end && millis > end - length;
  }

  /** How many sites have each address. It is in parts, so that threads seldom wait. */
  private static final class Counts {
    private static final int PARTS = 251;
    private final List<Long2IntOpenHashMap> parts = new ArrayList<>();

    Counts() {
      IntStream.range(0, PARTS).forEach(_ -> parts.add(new Long2IntOpenHashMap()));
    }

    void addIf(boolean counts, long address) {
      if (counts) {
        Long2IntOpenHashMap part = parts.get(Math.floorMod(address, PARTS));
        synchronized (part) {
          part.addTo(address, 1);
        }
      }
    }

    LongSet above(int most) {
      LongSet addresses = new LongOpenHashSet();
      for (Long2IntOpenHashMap part : parts) {
        part.long2IntEntrySet().stream()
            .filter(entry -> entry.getIntValue() > most)
            .forEach(entry -> addresses.add(entry.getLongKey()));
      }
      return addresses;
    }
  }
}
