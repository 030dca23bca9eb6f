package org.muster.engine.rows.deltas;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Delta;
import org.muster.core.query.TypedBatch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.packing.BatchWriter;
import org.muster.engine.rows.packing.Batches;

/**
 * Encodes each of a site's batches as a delta from the most similar earlier one.
 *
 * <p>Questions about the same minutes send mostly the same keys, and often the same values. Packed
 * rows do not line up on bytes, so a general compressor would find none of that.
 */
public final class DeltaEncoder {
  /** A larger batch travels as it is, since its rows would be on the heap several times over. */
  static final long MOST_VALUES = 2 << 20;

  private static final int LEAST_BYTES = 1 << 10;

  /** Bases are tried on this many of the first rows. */
  private static final int SAMPLE_ROWS = 256;

  private DeltaEncoder() {}

  /** Gives only the first of the batches, if those already take so many bytes. */
  public static List<TypedBatch> encode(List<TypedBatch> group, int enoughBytes) {
    List<Rows> samples = new ArrayList<>();
    List<TypedBatch> encoded = new ArrayList<>();
    long bytes = 0;
    for (int place = 0; place < group.size() && bytes < enoughBytes; place++) {
      samples.add(firstPage(group.get(place)));
      encoded.add(encode(group, samples, place));
      bytes += encoded.getLast().getSerializedSize();
    }
    return encoded;
  }

  private static TypedBatch encode(List<TypedBatch> group, List<Rows> samples, int place) {
    TypedBatch typed = group.get(place);
    ByteString data = typed.getBatch().getData();
    if (data.size() < LEAST_BYTES) {
      return typed;
    }
    Delta.Builder delta = Delta.newBuilder().setChecksum(checksum(data));
    for (int base = 0; base < place; base++) {
      if (group.get(base).getBatch().getData().equals(data)) {
        return asDelta(typed, delta.setBase(base));
      }
    }
    int base = nearest(group, samples, place);
    if (base < 0 || !describe(group.get(base), typed, delta.setBase(base))) {
      return typed;
    }
    TypedBatch asDelta = asDelta(typed, delta);
    return asDelta.getSerializedSize() < typed.getSerializedSize() ? asDelta : typed;
  }

  /** Negative if no earlier batch shares enough of its first column. */
  private static int nearest(List<TypedBatch> group, List<Rows> samples, int place) {
    Type key = group.get(place).getTypes(0);
    Rows sample = samples.get(place);
    int rows = Math.min(SAMPLE_ROWS, sample.size());
    int nearest = -1;
    long least = Alignment.mostUsefulWeight(rows);
    for (int base = 0; rows > 0 && base < place; base++) {
      if (group.get(base).getTypes(0).equals(key) && samples.get(base).size() > 0) {
        long weight = new Alignment(samples.get(base), sample, Field.of(key).size(), rows).weight();
        if (weight <= least) {
          nearest = base;
          least = weight;
        }
      }
    }
    return nearest;
  }

  private static boolean describe(TypedBatch earlier, TypedBatch typed, Delta.Builder delta) {
    Rows target = Rows.empty(Field.of(typed.getTypesList()));
    for (Iterator<Rows> pages = pages(target, typed.getBatch()); pages.hasNext(); ) {
      // Otherwise it was written in several runs, and would not be packed again as it was.
      if (target.size() % BatchWriter.PAGE_ROWS != 0) {
        return false;
      }
      target.append(pages.next());
    }
    Rows base = unpack(Field.of(earlier.getTypesList()), earlier.getBatch());
    int keyFields = Field.of(typed.getTypes(0)).size();
    if (!IntStream.range(0, keyFields)
        .allMatch(field -> base.vector(field).isPlain() && target.vector(field).isPlain())) {
      return false;
    }
    Alignment alignment = new Alignment(base, target, keyFields, target.size());
    delta
        .setEdits(BatchWriter.pack(alignment.edits()))
        .setInserted(BatchWriter.pack(alignment.insertedOf(target)));
    if (keyFields < target.vectors().size()) {
      Rows values = new Rows(target.vectors().subList(keyFields, target.vectors().size()));
      delta.setChanged(BatchWriter.pack(alignment.changedOf(values)));
    }
    return true;
  }

  private static TypedBatch asDelta(TypedBatch typed, Delta.Builder delta) {
    return typed.toBuilder()
        .setBatch(typed.getBatch().toBuilder().clearData())
        .setDelta(delta)
        .build();
  }

  /** Empty for a batch that is too large to compare. */
  private static Rows firstPage(TypedBatch typed) {
    List<Field> fields = Field.of(typed.getTypesList());
    Iterator<Rows> pages = new Batches(fields, List.of(typed.getBatch())).read();
    return fits(fields, typed.getBatch()) && pages.hasNext() ? pages.next() : Rows.empty(fields);
  }

  static Rows unpack(List<Field> fields, Batch batch) {
    Rows rows = Rows.empty(fields);
    pages(rows, batch).forEachRemaining(rows::append);
    return rows;
  }

  /** Makes room in {@code rows} for the pages. */
  private static Iterator<Rows> pages(Rows rows, Batch batch) {
    if (!fits(rows.fields(), batch)) {
      throw QueryException.damagedBatch();
    }
    rows.vectors().forEach(vector -> vector.reserve((int) batch.getRows()));
    return new Batches(rows.fields(), List.of(batch)).read();
  }

  static boolean fits(List<Field> fields, Batch batch) {
    return batch.getRows() >= 0 && batch.getRows() <= MOST_VALUES / fields.size();
  }

  static int checksum(ByteString data) {
    Hasher hasher = Hashing.crc32c().newHasher();
    data.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return hasher.hash().asInt();
  }
}
