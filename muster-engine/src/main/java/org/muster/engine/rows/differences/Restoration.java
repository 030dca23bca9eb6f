package org.muster.engine.rows.differences;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.query.Batch;
import org.muster.core.query.Cargo;
import org.muster.core.query.Difference;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.FirstColumn;
import org.muster.engine.rows.packing.BatchWriter;

/** Undoes {@link Differences}, to the byte, and trusts nothing that it is given. */
public final class Restoration {
  private final Rows base;
  private final Rows inserted;
  private final int keyFields;
  private final boolean copyable;

  /** For each row, its place among the base's rows, then the inserted, then the changed. */
  private final int[] keyPicks;

  private final int[] valuePicks;
  private int size;

  private Restoration(Cargo earlier, Cargo cargo) {
    List<Field> fields = Field.of(cargo.getTypesList());
    check(cargo.getTypesCount() > 0 && earlier.getTypesCount() > 0);
    check(cargo.getTypes(0).equals(earlier.getTypes(0)));
    check(Differences.fits(fields, cargo.getBatch()));
    base = Differences.unpack(Field.of(earlier.getTypesList()), earlier.getBatch());
    inserted = Differences.unpack(fields, cargo.getDifference().getInserted());
    keyFields = FirstColumn.of(cargo.getTypesList()).width();
    copyable = Alignment.canCopy(base.fields(), fields);
    keyPicks = new int[(int) cargo.getBatch().getRows()];
    valuePicks = new int[keyPicks.length];
  }

  /** The batches that the cargoes stand for. Together they may be as large as one bundle. */
  public static List<Batch> restore(List<Cargo> cargoes) {
    List<Cargo> restored = new ArrayList<>();
    long bytes = 0;
    for (Cargo cargo : cargoes) {
      Cargo.Builder whole = cargo.toBuilder().clearDifference();
      if (cargo.hasDifference()) {
        whole.getBatchBuilder().setData(dataOf(cargo, restored));
      }
      restored.add(whole.build());
      bytes += whole.getBatch().getData().size();
      BatchWriter.checkSize(bytes);
    }
    return restored.stream().map(Cargo::getBatch).toList();
  }

  private static ByteString dataOf(Cargo cargo, List<Cargo> restored) {
    Difference difference = cargo.getDifference();
    check(difference.getBase() >= 0 && difference.getBase() < restored.size());
    Cargo earlier = restored.get(difference.getBase());
    ByteString data =
        difference.hasEdits()
            ? Differences.pack(new Restoration(earlier, cargo).apply(difference)).getData()
            : earlier.getBatch().getData();
    check(Differences.checksum(data) == difference.getChecksum());
    return data;
  }

  private Rows apply(Difference difference) {
    List<Field> fields = inserted.fields();
    List<Field> valueFields = fields.subList(keyFields, fields.size());
    Rows changed =
        valueFields.isEmpty()
            ? Rows.empty(fields)
            : Differences.unpack(valueFields, difference.getChanged());
    follow(Differences.unpack(Alignment.EDIT, difference.getEdits()), changed.size());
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
