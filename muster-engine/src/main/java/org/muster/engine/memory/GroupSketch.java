package org.muster.engine.memory;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.ordering.KeyHashes;

/**
 * Upper bounds on the totals of the groups in a site's logs: one row of a count-min sketch. Each
 * row's weight is added to the bucket that its key hashes to, so no group weighs more than its
 * bucket. Where only heavy groups are wanted, the rows of light buckets need never be grouped.
 *
 * <p>The sketch stores no keys and fits in the processor's cache, so a row costs a small part of
 * what it does in a hash table of millions of groups.
 */
final class GroupSketch {
  /** Fewer rows are grouped about as quickly as they are sketched. */
  private static final int LEAST_ROWS = 2 * Page.MOST_ROWS;

  /** A bucket that reaches this weight stays there, and so is heavy by any threshold. */
  private static final long UNBOUNDED = 1L << 61;

  private final Pipeline input;
  private final StoredPages pages;
  private final long[] weights;

  /** For each page, the bucket of each row. */
  private final List<int[]> bucketsOfRows = new ArrayList<>();

  private GroupSketch(Pipeline input, StoredPages pages, int buckets) {
    this.input = input;
    this.pages = pages;
    weights = new long[buckets];
  }

  /** Whether the groups are likely to be many. They are if an address is one of several keys. */
  static boolean suits(Pipeline input, List<Expression> keys) {
    if (!input.readsLogs() || !input.supports(keys)) {
      return false;
    }
    List<Type> types = Expressions.typesOf(varying(input, keys), input.source().types());
    return types.size() > 1
        && KeyTable.suits(types)
        && types.stream().anyMatch(type -> type.getKind() == Type.Kind.INET);
  }

  private static List<Expression> varying(Pipeline input, List<Expression> keys) {
    return input.project(keys).outputs().stream().filter(key -> !key.hasLiteral()).toList();
  }

  /**
   * Empty unless the groups are likely to be many, and so are the rows.
   *
   * @param keys expressions over the input's outputs
   * @param weight another such expression, which is a whole number. Without it, each row weighs one
   */
  static Optional<GroupSketch> of(
      Pipeline input,
      List<Expression> keys,
      Optional<Expression> weight,
      int mostBuckets,
      Resources resources) {
    if (!suits(input, keys)) {
      return Optional.empty();
    }
    StoredPages pages = (StoredPages) Pages.of(input, resources);
    long rows = pages.count();
    if (rows < LEAST_ROWS) {
      return Optional.empty();
    }
    int buckets = (int) Math.min(mostBuckets, 2 * Long.highestOneBit(rows));
    resources.requireHeap(rows + 2L * buckets, Integer.BYTES);
    CodedRows coded = pages.coded().orElseThrow();
    GroupSketch sketch = new GroupSketch(input, pages, buckets);
    sketch.fill(
        coded
            .interpreter()
            .compile(varying(input, keys).stream().map(coded.source()::identity).toList()),
        weight.map(each -> coded.interpreter().compile(input.project(List.of(each)).outputs())));
    return Optional.of(sketch);
  }

  /** The greatest weight that so many buckets reach. */
  long weightOfHeaviest(int buckets) {
    LongPriorityQueue heaviest = new LongHeapPriorityQueue();
    long bar = -1;
    for (long weight : weights) {
      if (weight > bar) {
        heaviest.enqueue(weight);
        if (heaviest.size() > buckets) {
          heaviest.dequeueLong();
        }
        bar = heaviest.size() < buckets ? -1 : heaviest.firstLong();
      }
    }
    return heaviest.firstLong();
  }

  /**
   * The input with only some of its groups, each of them whole. Among them is every group that has
   * this weight or more, or that has a NULL for a weight.
   */
  Pipeline groupsOfAtLeast(long weight) {
    long least = Math.min(weight, UNBOUNDED);
    byte[] isHeavy = new byte[weights.length];
    for (int bucket = 0; bucket < isHeavy.length; bucket++) {
      isHeavy[bucket] = (byte) (weights[bucket] >= least ? 1 : 0);
    }
    Iterator<int[]> buckets = bucketsOfRows.iterator();
    Pipeline.Stored all = (Pipeline.Stored) input.source();
    return new Pipeline(
        all.only(pages.keeping((_, places) -> keep(isHeavy, buckets.next(), places))), List.of(),
        input.outputs());
  }

  private static int keep(byte[] isHeavy, int[] buckets, int[] rows) {
    int kept = 0;
    for (int i = 0; i < buckets.length; i++) {
      rows[kept] = i;
      kept += isHeavy[buckets[i]];
    }
    return kept;
  }

  private void fill(Scalar keys, Optional<Scalar> weight) {

    long[] hashes = new long[Page.MOST_ROWS];
    for (Iterator<Page> all = pages.read(); all.hasNext(); ) {
      Page page = all.next();
      int count = page.size();
      int[] buckets = new int[count];
      bucketsOfRows.add(buckets);
      if (count > 0) {

        Arrays.fill(hashes, 0, count, 0);
        keys.evaluate(page).forEach(field -> KeyHashes.include(hashes, field));
        toBuckets(hashes, weights.length - 1, buckets);
        weight.ifPresentOrElse(
            each -> add(each.evaluate(page).getFirst(), buckets, weights),
            () -> count(buckets, weights));
      }
    }
  }

  private static void toBuckets(long[] hashes, int mask, int[] buckets) {
    for (int row = 0; row < buckets.length; row++) {
      buckets[row] = (int) hashes[row] & mask;
    }
  }

  private static void count(int[] buckets, long[] weights) {
    for (int bucket : buckets) {
      weights[bucket]++;
    }
  }

  /** A negative number would lower the bound on the other groups in its bucket, so it weighs 0. */
  private static void add(Vector added, int[] buckets, long[] weights) {
    long[] values = added.narrowValues();
    for (int row = 0; row < buckets.length; row++) {
      long positive = values[row] & ~(values[row] >> 63);
      long room = UNBOUNDED - weights[buckets[row]];
      weights[buckets[row]] = positive < room ? UNBOUNDED - room + positive : UNBOUNDED;
    }
    boolean[] nulls = added.nulls();
    for (int row = 0; nulls != null && row < buckets.length; row++) {
      if (nulls[row]) {
        weights[buckets[row]] = UNBOUNDED;
      }
    }
  }
}
