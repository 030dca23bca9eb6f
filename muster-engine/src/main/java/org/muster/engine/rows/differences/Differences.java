package org.muster.engine.rows.differences;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Type;
import org.muster.core.query.Batch;
import org.muster.core.query.Cargo;
import org.muster.core.query.Difference;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.FirstColumn;
import org.muster.engine.rows.packing.BatchWriter;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.NumberPacking;

/**
 * Tells each of a site's batches as its difference from the most similar earlier one.
 *
 * <p>Questions about the same minutes send mostly the same keys, and often the same values. Packed
 * rows do not line up on bytes, so a general compressor would find none of that.
 */
public final class Differences {
  /** A larger batch travels as it is, since its rows would be on the heap several times over. */
  static final long MOST_VALUES = 2 << 20;

  private static final int LEAST_BYTES = 1 << 10;

  /** Bases are tried on this many of the first rows. */
  private static final int SAMPLE_ROWS = 256;

  private Differences() {}

  public static List<Cargo> shrink(List<Cargo> cargoes) {
    List<Rows> samples = cargoes.stream().map(Differences::firstPage).toList();
    List<Cargo> shrunk = new ArrayList<>();
    for (int place = 0; place < cargoes.size(); place++) {
      shrunk.add(shrink(cargoes, samples, place));
    }
    return shrunk;
  }

  private static Cargo shrink(List<Cargo> cargoes, List<Rows> samples, int place) {
    Cargo cargo = cargoes.get(place);
    ByteString data = cargo.getBatch().getData();
    if (data.size() < LEAST_BYTES) {
      return cargo;
    }
    Difference.Builder difference = Difference.newBuilder().setChecksum(checksum(data));
    for (int base = 0; base < place; base++) {
      if (cargoes.get(base).getBatch().getData().equals(data)) {
        return told(cargo, difference.setBase(base));
      }
    }
    int base = nearest(cargoes, samples, place);
    if (base < 0 || !describe(cargoes.get(base), cargo, difference.setBase(base))) {
      return cargo;
    }
    Cargo told = told(cargo, difference);
    return told.getSerializedSize() < cargo.getSerializedSize() ? told : cargo;
  }

  /** Negative if no earlier batch has the same first column. */
  private static int nearest(List<Cargo> cargoes, List<Rows> samples, int place) {
    Type key = cargoes.get(place).getTypes(0);
    Rows sample = samples.get(place);
    int rows = Math.min(SAMPLE_ROWS, sample.size());
    int nearest = -1;
    long least = Long.MAX_VALUE;
    for (int base = 0; rows > 0 && base < place; base++) {
      if (cargoes.get(base).getTypes(0).equals(key) && samples.get(base).size() > 0) {
        long weight = new Alignment(samples.get(base), sample, Field.of(key).size(), rows).weight();
        if (weight <= least) {
          nearest = base;
          least = weight;
        }
      }
    }
    return nearest;
  }

  private static boolean describe(Cargo earlier, Cargo cargo, Difference.Builder difference) {
    Rows target = Rows.empty(Field.of(cargo.getTypesList()));
    for (Iterator<Rows> pages = pages(target, cargo.getBatch()); pages.hasNext(); ) {
      // Otherwise it was written in several runs, and would not be packed again as it was.
      if (target.size() % BatchWriter.PAGE_ROWS != 0) {
        return false;
      }
      target.append(pages.next());
    }
    Rows base = unpack(Field.of(earlier.getTypesList()), earlier.getBatch());
    FirstColumn key = FirstColumn.of(cargo.getTypesList());
    if (!key.isComparable(base) || !key.isComparable(target)) {
      return false;
    }
    Alignment alignment = new Alignment(base, target, key.width(), target.size());
    difference.setEdits(pack(alignment.edits())).setInserted(pack(alignment.insertedOf(target)));
    if (key.width() < target.vectors().size()) {
      Rows values = new Rows(target.vectors().subList(key.width(), target.vectors().size()));
      difference.setChanged(pack(alignment.changedOf(values)));
    }
    return true;
  }

  private static Cargo told(Cargo cargo, Difference.Builder difference) {
    return cargo.toBuilder()
        .setBatch(cargo.getBatch().toBuilder().clearData())
        .setDifference(difference)
        .build();
  }

  /** Empty for a batch that is too large to compare. */
  private static Rows firstPage(Cargo cargo) {
    List<Field> fields = Field.of(cargo.getTypesList());
    Iterator<Rows> pages = new Batches(fields, List.of(cargo.getBatch())).read();
    return fits(fields, cargo.getBatch()) && pages.hasNext() ? pages.next() : Rows.empty(fields);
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

  static Batch pack(Rows rows) {
    // The exchange only decides whether the batch is marked as sorted, which nobody asks here.
    Exchange any = Exchange.newBuilder().addTypes(Type.getDefaultInstance()).build();
    BatchWriter writer = new BatchWriter(any, Rows.empty(rows.fields()), new NumberPacking());
    writer.write(rows, null, rows.size());
    return writer.finish(0).clearSorted().build();
  }

  static int checksum(ByteString data) {
    Hasher hasher = Hashing.crc32c().newHasher();
    data.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return hasher.hash().asInt();
  }
}
