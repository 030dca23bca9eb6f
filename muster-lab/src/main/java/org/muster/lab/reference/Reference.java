package org.muster.lab.reference;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.muster.core.runtime.SplitMix;
import org.muster.lab.reference.SourceTotals.Total;
import org.muster.testkit.synthetic.Addresses;
import org.muster.testkit.synthetic.Event;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SiteLogs;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** The rows that a question must give over some snapshots. Uses every core; safe for any thread. */
public final class Reference {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

  private final LogDesign scenario;
  private final Map<String, SiteLogs> logs = new ConcurrentHashMap<>();

  public Reference(LogDesign scenario) {
    this.scenario = scenario;
  }

  /** Values are texts, whole numbers, doubles or null, as in an answer's JSON. */
  public List<List<?>> rows(
      SyntheticQuestion question, Instant asOf, SortedMap<String, Long> sequences) {
    long from = asOf.toEpochMilli() - question.windowSeconds() * 1000L;
    List<Window> windows =
        sequences.entrySet().stream()
            .map(
                entry -> new Window(entry.getKey(), logsOf(entry.getKey()), entry.getValue(), from))
            .toList();
    return switch (question) {
      case SyntheticQuestion.Flagship flagship -> FlagshipReference.rows(flagship, windows);
      case SyntheticQuestion.HotJoin join -> HotJoinReference.rows(join, windows);
      case SyntheticQuestion.SkewedJoin join -> SkewedJoinReference.rows(join, windows);
      case SyntheticQuestion.TopTalkers talkers -> topTalkers(talkers, windows);
      case SyntheticQuestion.Histogram histogram -> histogram(histogram, windows);
      case SyntheticQuestion.Conversations _ -> conversations(windows);
      case SyntheticQuestion.Lookup lookup ->
          windows.parallelStream().flatMap(window -> sighting(lookup, window)).toList();
    };
  }

  private SiteLogs logsOf(String site) {
    return logs.computeIfAbsent(site, _ -> scenario.site(LogDesign.siteNumber(site)));
  }

  private static List<List<?>> topTalkers(
      SyntheticQuestion.TopTalkers question, List<Window> windows) {
    SourceTotals totals = new SourceTotals();
    windows.parallelStream()
        .forEach(window -> totals.addSite(bytesToPort(question.port(), window)));
    return totals
        .seenByMoreThan(0)
        .collect(
            Comparators.least(
                question.limit(),
                Comparator.comparingLong((Total total) -> -total.bytes())
                    .thenComparingLong(Total::source)))
        .stream()
        .<List<?>>map(
            total -> List.of(Addresses.text(total.source()), total.bytes(), total.sites()))
        .toList();
  }

  private static Long2LongOpenHashMap bytesToPort(int port, Window window) {
    Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();
    window.flows(
        row -> {
          if (row.destinationPort() == port) {
            bytes.addTo(row.source(), row.bytes());
          }
        });
    return bytes;
  }

  /**
   * Tells conversations apart by a hash. Among 50 million, two share one with a chance of 1 in
   * 15,000.
   */
  private static List<List<?>> conversations(List<Window> windows) {
    LongAdder bytes = new LongAdder();
    long[] hashes =
        windows.parallelStream()
            .flatMapToLong(
                window -> {
                  LongStream.Builder ofSite = LongStream.builder();
                  window.flows(
                      row -> {
                        bytes.add(row.bytes());
                        long ends = SplitMix.at(SplitMix.at(row.source(), 0), row.destination());
                        ofSite.add(
                            SplitMix.at(
                                SplitMix.at(ends, row.sourcePort()), row.destinationPort()));
                      });
                  return ofSite.build();
                })
            .toArray();
    Arrays.parallelSort(hashes);
    long different =
        IntStream.range(0, hashes.length)
            .filter(place -> place == 0 || hashes[place] != hashes[place - 1])
            .count();
    return List.of(List.of(different, (long) hashes.length, bytes.sum()));
  }

  private static List<List<?>> histogram(
      SyntheticQuestion.Histogram question, List<Window> windows) {
    SortedMap<Long, Bucket> buckets = new TreeMap<>();
    for (Map<Long, Bucket> ofSite :
        windows.parallelStream().map(window -> buckets(question, window)).toList()) {
      ofSite.forEach((start, bucket) -> buckets.merge(start, bucket, Bucket::absorb));
    }
    return buckets.entrySet().stream()
        .<List<?>>map(entry -> entry.getValue().row(entry.getKey()))
        .toList();
  }

  private static Map<Long, Bucket> buckets(SyntheticQuestion.Histogram question, Window window) {
    Long2ObjectOpenHashMap<Bucket> buckets = new Long2ObjectOpenHashMap<>();
    long width = question.bucketSeconds() * 1000L;
    window.flows(
        row -> {
          if (row.protocol() == question.protocol()) {
            buckets
                .computeIfAbsent(row.millis() / width * width, (long _) -> new Bucket())
                .add(row);
          }
        });
    return buckets;
  }

  private static Stream<List<?>> sighting(SyntheticQuestion.Lookup question, Window window) {
    LongSummaryStatistics bytes = new LongSummaryStatistics();
    LongSummaryStatistics times = new LongSummaryStatistics();
    window.flows(
        row -> {
          if (row.source() == question.address()) {
            bytes.accept(row.bytes());
            times.accept(row.millis());
          }
        });
    if (bytes.getCount() == 0) {
      return Stream.empty();
    }
    return Stream.of(
        List.of(
            window.site(),
            bytes.getCount(),
            bytes.getSum(),
            time(times.getMin()),
            time(times.getMax())));
  }

  private static String time(long millis) {
    return TIME.format(Instant.ofEpochMilli(millis));
  }

  private static final class Bucket {
    private final LongSummaryStatistics bytes = new LongSummaryStatistics();
    private final LongSummaryStatistics durations = new LongSummaryStatistics();

    void add(Event row) {
      bytes.accept(row.bytes());
      if (row.durationMillis() != Event.ABSENT) {
        durations.accept(row.durationMillis());
      }
    }

    Bucket absorb(Bucket other) {
      bytes.combine(other.bytes);
      durations.combine(other.durations);
      return this;
    }

    List<?> row(long start) {
      Double mean = durations.getCount() == 0 ? null : durations.getAverage();
      return Arrays.asList(time(start), bytes.getCount(), bytes.getSum(), mean);
    }
  }
}
