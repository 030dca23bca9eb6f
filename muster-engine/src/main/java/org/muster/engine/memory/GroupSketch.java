package org.muster.engine.memory;

import com.google.common.collect.Maps;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Matching;
import org.muster.engine.kernels.Sketching;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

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

  /** The rows of one page, or only the first if they follow it, and the hashes of their keys. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Hashed(Segment segment, int[] rows, int[] hashes) {}

  private final Pipeline input;
  private final StoredPages pages;
  private final List<Scalar> keys;
  private final int buckets;

  private final int shift;
  private final List<Hashed> hashed = new ArrayList<>();

  private GroupSketch(Pipeline input, StoredPages pages, List<Scalar> keys, int buckets) {
    this.input = input;
    this.pages = pages;
    this.keys = keys;
    this.buckets = buckets;
    shift = Integer.numberOfLeadingZeros(buckets) + 1;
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

  /** The column, if the only key is an address. Its groups are many only in a flood. */
  static Optional<Integer> onlyAddress(Pipeline input, List<Expression> keys) {
    if (!(input.source() instanceof Pipeline.Stored log) || !input.supports(keys)) {
      return Optional.empty();
    }
    List<Expression> read = varying(input, keys);
    return read.size() == 1 && read.getFirst().hasColumn()
        ? Optional.of(read.getFirst().getColumn()).filter(log::isAddress)
        : Optional.empty();
  }

  private static List<Expression> varying(Pipeline input, List<Expression> keys) {
    return input.project(keys).outputs().stream().filter(key -> !key.hasLiteral()).toList();
  }

  /**
   * Empty unless the groups are likely to be many, and so are the rows.
   *
   * @param keys expressions over the input's outputs
   */
  static Optional<GroupSketch> of(
      Pipeline input, List<Expression> keys, int mostBuckets, Resources resources) {
    Optional<Integer> address = onlyAddress(input, keys);
    if (address.isEmpty() && !suits(input, keys)) {
      return Optional.empty();
    }
    StoredPages pages = (StoredPages) Pages.of(input, resources);
    long rows = pages.mostRows();
    CodedRows coded = pages.coded().orElseThrow();
    if (rows < LEAST_ROWS
        || address.filter(column -> coded.dictionaryOf(column).size() < rows * 3 / 4).isPresent()) {
      return Optional.empty();
    }
    int buckets = (int) Math.min(mostBuckets, 2 * Long.highestOneBit(rows));
    resources.requireHeap(rows + buckets / 2, Long.BYTES);
    SharedCodes.Maker sharedCodes = new SharedCodes.Maker(rows, resources);
    List<Scalar> values = new ArrayList<>();
    for (Expression key : varying(input, keys)) {
      values.add(
          EitherAddress.of(key, coded, sharedCodes)
              .map(EitherAddress::codes)
              .orElseGet(() -> coded.interpreter().compile(coded.source().identity(key))));
    }
    return Optional.of(new GroupSketch(input, pages, values, buckets));
  }

  /** The input with only some of its groups, each whole. All that have so many rows are there. */
  Pipeline groupsOfAtLeast(long rows) {
    // A byte for each bucket keeps a million of them in the cache.
    byte[] counts = new byte[buckets];
    read((_, hashes) -> Sketching.count(hashes, shift, counts));
    return keeping(counts, Math.clamp(rows, 0, Byte.MAX_VALUE));
  }

  /**
   * The weight of each bucket.
   *
   * @param weight a whole number over the input's outputs. Without it, each row weighs one
   * @param nullsLead whether a bucket with a NULL weight is heavier than any other
   */
  long[] weigh(Optional<Expression> weight, boolean nullsLead) {
    long[] weights = new long[buckets];
    if (weight.isEmpty()) {
      read((_, hashes) -> Sketching.count(hashes, shift, weights));
      return weights;
    }
    Scalar values =
        pages
            .coded()
            .orElseThrow()
            .interpreter()
            .compile(input.project(List.of(weight.get())).outputs());
    read(
        (page, hashes) -> {
          Vector added = values.evaluate(page).getFirst();
          Sketching.add(hashes, shift, added.narrowValues(), weights);
          boolean[] nulls = added.nulls();
          if (nulls != null && nullsLead) {
            Sketching.unbound(hashes, shift, nulls, weights);
          }
        });
    return weights;
  }

  /** As {@link #groupsOfAtLeast}, for the groups whose buckets weigh so much. */
  Pipeline groupsWeighing(long least, long[] weights) {
    return keeping(Sketching.markAtLeast(weights, Math.min(least, Sketching.UNBOUNDED)), 1);
  }

  private Pipeline keeping(byte[] weights, int least) {
    Map<Segment, IntArrayList> chosen = new HashMap<>();
    int[] kept = new int[Page.MOST_ROWS];
    for (Hashed page : hashed) {
      int count = Sketching.keep(page.hashes, shift, weights, least, kept);
      if (page.rows.length == 1) {
        Sketching.shift(kept, count, page.rows[0]);
      } else {
        Matching.pick(page.rows, kept, count, kept);
      }
      IntArrayList rows = chosen.computeIfAbsent(page.segment, _ -> new IntArrayList());
      rows.addElements(rows.size(), kept, 0, count);
    }
    Pipeline.Stored all = (Pipeline.Stored) input.source();
    // The chosen rows have met the conditions.
    return new Pipeline(
        all.only(pages.selectionOf(Maps.transformValues(chosen, IntArrayList::toIntArray))),
        List.of(),
        input.outputs());
  }

  private void read(BiConsumer<Page, int[]> reader) {
    pages.forEach(
        (segment, page) -> {
          int[] hashes = new int[page.size()];
          int[] rows = page.rows();
          hashed.add(
              new Hashed(
                  segment,
                  Arrays.copyOf(rows, Picks.areRun(rows, page.size()) ? 1 : page.size()),
                  hashes));
          List<Vector> fields = new ArrayList<>();
          keys.forEach(key -> Scalar.addFields(key, page, fields));
          for (Vector field : fields) {
            boolean isText = field.field() == Field.VARCHAR;
            Sketching.include(isText ? field.placesIn(String::hashCode) : field.values(), hashes);
          }
          reader.accept(page, hashes);
        });
  }
}
