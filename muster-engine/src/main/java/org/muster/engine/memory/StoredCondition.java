package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Fallback;

/**
 * One conjunct of a filter, or one alternative of such, on a site's recent rows.
 *
 * <p>Whole questions seldom repeat, but their conjuncts do: a direction, a list of ports, "not a
 * reply". Segments never change, so the rows of each that pass are kept as a bitmap for later
 * queries, whatever their windows and other conjuncts are. This is known as predicate caching.
 */
final class StoredCondition implements SegmentFilter {
  /** If other conjuncts have left fewer rows of a segment, only those rows are tested. */
  private static final int FEW_ROWS = Segment.MOST_ROWS / 16;

  private record Name(Object lineage, Expression condition, List<CodedSource.Search> searches) {}

  /** Stands for a name that has been used once. A collision only has a bitmap kept in vain. */
  private record Seen(int hashOfName) {}

  /** The rows that pass, among the first so many of a segment. The last segment grows. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Known(int size, long[] bitmap) {}

  /** By the segment's place. Queries on several threads may fill it at once. */
  private record Cache(AtomicReferenceArray<@Nullable Known> bitmaps) {}

  private final List<Segment> segments;
  private final CodedRows stored;
  private final Scalar test;
  private final Optional<AddressSieve> sieve;
  private final Page page;
  private final Cache cache;
  private final int[] rows = new int[Segment.MOST_ROWS];

  /** The conditions of one scan may share the page. */
  StoredCondition(
      Expression condition, RecentRows recent, CodedRows stored, Page page, Memory memory) {
    this.stored = stored;
    this.page = page;
    segments = recent.segments();
    sieve = AddressSieve.of(condition, stored);
    test = stored.compileCondition(condition);
    cache =
        cacheOf(
            new Name(recent.lineage(), condition, stored.source().searchesOf(condition)), memory);
  }

  @Override
  public boolean isLookUp() {
    return sieve.isPresent();
  }

  @Override
  public long[] narrow(int place, long[] bitmap) {
    Segment segment = segments.get(place);
    Known known = cache.bitmaps.get(place);
    if (known != null && known.size >= segment.size()) {
      return Bitmaps.and(bitmap, known.bitmap);
    }
    if (Bitmaps.count(bitmap) < Math.min(FEW_ROWS, segment.size())) {
      return passing(segment, bitmap);
    }
    long[] candidates =
        sieve.isPresent() ? sieve.get().candidates(segment) : Bitmaps.ofRange(0, segment.size());
    try {
      long[] all = passing(segment, candidates);
      cache.bitmaps.set(place, new Known(segment.size(), all));
      return Bitmaps.and(bitmap, all);
    } catch (Fallback perhapsOnAnExcludedRow) {
      return passing(segment, bitmap);
    }
  }

  private long[] passing(Segment segment, long[] candidates) {
    int count = Bitmaps.toRows(candidates, rows);
    if (count == 0) {
      return candidates;
    }
    page.turnTo(stored.blockOf(segment), rows, count);
    return count == segment.size()
        ? Bitmaps.ofTruths(test.evaluate(page).getFirst().values(), count)
        : Bitmaps.ofRows(rows, test.select(page, rows, rows));
  }

  /**
   * The kept bitmaps, with room for all the segments and some that are still to come. They are kept
   * from a condition's second use on, since the many that never recur would push out those that do.
   */
  private Cache cacheOf(Name name, Memory memory) {
    Optional<Cache> kept = memory.find(name, Cache.class);
    int length = kept.map(earlier -> earlier.bitmaps.length()).orElse(0);
    if (kept.isPresent() && length >= segments.size()) {
      return kept.get();
    }
    Cache larger = new Cache(new AtomicReferenceArray<>(segments.size() + 16));
    Seen seen = new Seen(name.hashCode());
    if (kept.isEmpty() && memory.find(seen, Seen.class).isEmpty()) {
      memory.keep(seen, seen, 0);
      return larger;
    }
    for (int place = 0; place < length; place++) {
      larger.bitmaps.set(place, kept.get().bitmaps.get(place));
    }
    long bytesOfBitmaps = (Bitmaps.WORDS + 5L) * Long.BYTES * larger.bitmaps.length();
    memory.keep(
        name,
        larger,
        bytesOfBitmaps
            + 10L * name.condition.getSerializedSize()
            + name.searches.stream().mapToLong(search -> search.networks().bytes()).sum());
    return larger;
  }
}
