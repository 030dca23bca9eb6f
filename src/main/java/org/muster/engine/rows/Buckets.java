package org.muster.engine.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.muster.plan.Exchange;
import org.muster.plan.Plan;
import org.muster.plan.Type;
import org.muster.query.Batch;
import org.muster.query.Bundle;

/**
 * The rows of a counting pass: a bucket's number and its count. A bucket counts every key that
 * hashes to it, so it can only overcount. Reducers take ranges, which keeps the gaps small.
 */
public final class Buckets {
  /** At 3,000 full-size sites, about 16 rare keys share a bucket: well below a threshold of 40. */
  private static final int BITS = 22;

  private static final int BUCKETS = 1 << BITS;
  private static final int FULL = 255;
  private static final int COUNTS = 0;
  private static final int SURVIVORS = 1;
  private static final Type NUMBER = Type.newBuilder().setKind(Type.Kind.INTEGER).build();
  private static final Exchange LAYOUT =
      Exchange.newBuilder().addTypes(NUMBER).addTypes(NUMBER).addKeys(0).build();
  private static final List<Field> FIELDS = Field.of(LAYOUT.getTypesList());

  private Buckets() {}

  public static Bundle count(Plan plan, Bundle contribution) {
    int number = plan.getSieve().getCounted();
    Exchange exchange = exchange(plan, number);
    KeyHashes keys = wholeKeys(exchange);
    Rows rows = Rows.empty(FIELDS);
    Vector buckets = rows.vector(0);
    for (Iterator<Rows> pages = read(number, exchange, contribution); pages.hasNext(); ) {
      long[] hashes = keys.of(pages.next());
      int first = buckets.grow(hashes.length);
      for (int row = 0; row < hashes.length; row++) {
        buckets.values()[first + row] = bucketOf(hashes[row]);
      }
    }
    rows.vector(1).grow(buckets.size());
    Arrays.fill(rows.vector(1).values(), 1);
    Packer packer = new Packer(COUNTS, LAYOUT, false);
    packer.accept(rows);
    return Batches.bundle(List.of(packer.finish()));
  }

  public static Bundle merge(List<Bundle> bundles) {
    Rows totals = totals(COUNTS, bundles, 0);
    return write(COUNTS, totals, 0, totals.size());
  }

  public static List<Bundle> split(Bundle merged, int partitions) {
    Rows rows = Rows.empty(FIELDS);
    read(COUNTS, LAYOUT, merged).forEachRemaining(rows::append);
    long[] buckets = rows.vector(0).values();
    List<Bundle> slices = new ArrayList<>();
    int to = 0;
    for (long partition = 1; partition <= partitions; partition++) {
      int from = to;
      while (to < rows.size() && buckets[to] < partition * BUCKETS / partitions) {
        to++;
      }
      slices.add(write(COUNTS, rows, from, to));
    }
    return slices;
  }

  public static List<Bundle> reduce(List<Bundle> slices, int threshold, int partitions) {
    Rows survivors = totals(COUNTS, slices, Math.clamp(threshold, 0, FULL - 1));
    Arrays.fill(survivors.vector(1).values(), 1);
    List<Bundle> outputs =
        new ArrayList<>(Collections.nCopies(partitions, Bundle.getDefaultInstance()));
    outputs.set(0, write(SURVIVORS, survivors, 0, survivors.size()));
    return outputs;
  }

  public static ByteString filter(List<Bundle> slices) {
    List<Batch> survivors =
        slices.stream().flatMap(slice -> slice.getBatchesList().stream()).toList();
    return Batches.bundle(survivors).toByteString();
  }

  public static Bundle sift(Plan plan, Bundle contribution, ByteString filter) {
    long[] passing = passing(filter);
    List<Batch> batches = new ArrayList<>();
    for (Batch batch : contribution.getBatchesList()) {
      int number = batch.getExchange();
      if (!plan.getSieve().getSiftedList().contains(number)) {
        batches.add(batch);
        continue;
      }
      Exchange exchange = exchange(plan, number);
      KeyHashes keys = wholeKeys(exchange);
      Rows kept = Rows.empty(Field.of(exchange.getTypesList()));
      int[] picks = new int[BatchWriter.PAGE_ROWS];
      for (Iterator<Rows> pages = read(number, exchange, contribution); pages.hasNext(); ) {
        Rows page = pages.next();
        long[] hashes = keys.of(page);
        int count = 0;
        for (int row = 0; row < hashes.length; row++) {
          int bucket = bucketOf(hashes[row]);
          picks[count] = row;
          count += (int) (passing[bucket >>> 6] >>> bucket) & 1;
        }
        kept.append(page, picks, 0, count);
      }
      batches.add(write(number, kept, 0, kept.size()).getBatches(0));
    }
    return Batches.bundle(batches);
  }

  private static long[] passing(ByteString filter) {
    long[] passing = new long[BUCKETS / Long.SIZE];
    try {
      for (Iterator<Rows> pages = read(SURVIVORS, LAYOUT, Bundle.parseFrom(filter));
          pages.hasNext(); ) {
        Rows page = pages.next();
        long[] buckets = page.vector(0).values();
        for (int row = 0, size = page.size(); row < size; row++) {
          int bucket = (int) buckets[row] & (BUCKETS - 1);
          passing[bucket >>> 6] |= 1L << bucket;
        }
      }
    } catch (InvalidProtocolBufferException e) {
      throw QueryException.damagedBatch();
    }
    return passing;
  }

  /** The buckets whose counts add up to more than the threshold, in order. */
  private static Rows totals(int exchange, List<Bundle> bundles, int threshold) {
    byte[] counts = new byte[BUCKETS];
    long[] above = new long[BUCKETS / Long.SIZE];
    for (Iterator<Rows> pages = Batches.of(exchange, FIELDS, bundles).read(); pages.hasNext(); ) {
      Rows page = pages.next();
      long[] buckets = page.vector(0).values();
      long[] amounts = page.vector(1).values();
      for (int row = 0, size = page.size(); row < size; row++) {
        int bucket = (int) buckets[row] & (BUCKETS - 1);
        int total = Math.min(FULL, (counts[bucket] & FULL) + ((int) amounts[row] & FULL));
        counts[bucket] = (byte) total;
        above[bucket >>> 6] |= (long) ((threshold - total) >>> 31) << bucket;
      }
    }
    BitSet found = BitSet.valueOf(above);
    Rows rows = Rows.empty(FIELDS);
    int size = found.cardinality();
    rows.vectors().forEach(vector -> vector.grow(size));
    long[] buckets = rows.vector(0).values();
    long[] totals = rows.vector(1).values();
    for (int row = 0, bucket = -1; row < size; row++) {
      bucket = found.nextSetBit(bucket + 1);
      buckets[row] = bucket;
      totals[row] = counts[bucket] & FULL;
    }
    return rows;
  }

  private static Bundle write(int exchange, Rows rows, int from, int to) {
    BatchWriter writer = new BatchWriter(Rows.empty(rows.fields()), new NumberPacking());
    writer.write(rows, Rows.numbers(from, to), 0, to - from);
    return Batches.bundle(List.of(writer.finish(exchange).build()));
  }

  private static Iterator<Rows> read(int number, Exchange exchange, Bundle bundle) {
    return Batches.of(number, Field.of(exchange.getTypesList()), List.of(bundle)).read();
  }

  private static Exchange exchange(Plan plan, int number) {
    QueryException.checkPlan(number >= 0 && number < plan.getExchangesCount(), "no such exchange");
    return plan.getExchanges(number);
  }

  private static KeyHashes wholeKeys(Exchange exchange) {
    return new KeyHashes(exchange.toBuilder().setByPrefix(false).build());
  }

  private static int bucketOf(long hash) {
    return (int) (hash >>> (Long.SIZE - BITS));
  }
}
