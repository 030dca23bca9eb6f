package org.muster.engine.rows.deltas;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.query.Batch;
import org.muster.core.query.Delta;
import org.muster.core.query.TypedBatch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.BatchWriter;

/** Undoes {@link DeltaEncoder}, to the byte, and trusts nothing that it is given. */
public final class DeltaDecoder {
  /** Without a limit, a few bytes of deltas could stand for more than the heap holds. */
  private static final long MOST_BYTES = 16 << 20;

  private final Rows base;
  private final Rows inserted;
  private final int keyFields;
  private final boolean copyable;

  /** For each row, its place among the base's rows, then the inserted, then the changed. */
  private final int[] keyPicks;

  private final int[] valuePicks;
  private int size;

  private DeltaDecoder(TypedBatch earlier, TypedBatch typed) {
    List<Field> fields = Field.of(typed.getTypesList());
    check(typed.getTypesCount() > 0 && earlier.getTypesCount() > 0);
    check(typed.getTypes(0).equals(earlier.getTypes(0)));
    check(DeltaEncoder.fits(fields, typed.getBatch()));
    base = DeltaEncoder.unpack(Field.of(earlier.getTypesList()), earlier.getBatch());
    inserted = DeltaEncoder.unpack(fields, typed.getDelta().getInserted());
    keyFields = Field.of(typed.getTypes(0)).size();
    copyable = Alignment.canCopy(base.fields(), fields);
    keyPicks = new int[(int) typed.getBatch().getRows()];
    valuePicks = new int[keyPicks.length];
  }

  /** The batches that the group stands for. */
  public static List<Batch> decode(List<TypedBatch> group) {
    List<TypedBatch> restored = new ArrayList<>();
    long bytes = 0;
    for (TypedBatch typed : group) {
      TypedBatch.Builder whole = typed.toBuilder().clearDelta();
      if (typed.hasDelta()) {
        whole.getBatchBuilder().setData(dataOf(typed, restored));
      }
      restored.add(whole.build());
      bytes += whole.getBatch().getData().size();
      check(bytes <= MOST_BYTES);
    }
    return restored.stream().map(TypedBatch::getBatch).toList();
  }

  private static ByteString dataOf(TypedBatch typed, List<TypedBatch> restored) {
    Delta delta = typed.getDelta();
    check(delta.getBase() >= 0 && delta.getBase() < restored.size());
    TypedBatch earlier = restored.get(delta.getBase());
    ByteString data =
        delta.hasEdits()
            ? BatchWriter.pack(new DeltaDecoder(earlier, typed).apply(delta)).getData()
            : earlier.getBatch().getData();
    check(DeltaEncoder.checksum(data) == delta.getChecksum());
    return data;
  }

  private Rows apply(Delta delta) {
    List<Field> fields = inserted.fields();
    List<Field> valueFields = fields.subList(keyFields, fields.size());
    Rows changed =
        valueFields.isEmpty()
            ? Rows.empty(fields)
            : DeltaEncoder.unpack(valueFields, delta.getChanged());
    follow(DeltaEncoder.unpack(Alignment.EDIT, delta.getEdits()), changed.size());
    Rows rows = Rows.empty(fields);
    for (int field = 0; field < fields.size(); field++) {
      boolean isKey = field < keyFields;
      Vector sources = new Vector(fields.get(field));
      sources.reserve(base.size() + inserted.size() + changed.size());
      if (isKey || copyable) {
        sources.append(base.vector(field), 0, base.size());
      } else {
        sources.grow(base.size());
      }
      sources.append(inserted.vector(field), 0, inserted.size());
      if (!isKey) {
        sources.append(changed.vector(field - keyFields), 0, changed.size());
      }
      rows.vector(field).append(sources, isKey ? keyPicks : valuePicks, 0, size);
    }
    return rows;
  }

  private void follow(Rows edits, int changedRows) {
    long[] copies = edits.vector(Alignment.COPIED).values();
    long[] skips = edits.vector(Alignment.SKIPPED).values();
    long[] inserts = edits.vector(Alignment.INSERTED).values();
    long[] changes = edits.vector(Alignment.CHANGED).values();
    int baseEnd = base.size();
    int insertedEnd = baseEnd + inserted.size();
    int from = 0;
    int nextInserted = baseEnd;
    int nextChanged = insertedEnd;
    for (int edit = 0, count = edits.size(); edit < count; edit++) {
      from += take(within(copies[edit], copyable ? baseEnd - from : 0), from, from);
      from += within(skips[edit], baseEnd - from);
      nextInserted +=
          take(within(inserts[edit], insertedEnd - nextInserted), nextInserted, nextInserted);
      int left = Math.min(baseEnd - from, insertedEnd + changedRows - nextChanged);
      int taken = take(within(changes[edit], left), from, nextChanged);
      from += taken;
      nextChanged += taken;
    }
    check(size == keyPicks.length);
  }

  private int take(int count, int firstKey, int firstValue) {
    check(count <= keyPicks.length - size);
    for (int row = 0; row < count; row++) {
      keyPicks[size + row] = firstKey + row;
      valuePicks[size + row] = firstValue + row;
    }
    size += count;
    return count;
  }

  private static int within(long count, int most) {
    check(count >= 0 && count <= most);
    return (int) count;
  }

  private static void check(boolean holds) {
    if (!holds) {
      throw QueryException.damagedBatch();
    }
  }
}
