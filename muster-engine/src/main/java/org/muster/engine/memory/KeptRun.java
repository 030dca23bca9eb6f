package org.muster.engine.memory;

import java.util.ArrayList;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;
import com.google.common.collect.Iterables;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.NarrowVector;
import java.util.List;
/** Some of the groups that a {@link Grouped} keeps. There is at least one. */
sealed interface KeptRun {
  RunPages.Run all();

  /** The value of a row's first field. */
  long code(int row);

  long bytes();

  /** The rows as they were made. */
  record Wide(Rows rows) implements KeptRun {
    @Override
    public RunPages.Run all() {
      return RunPages.Run.of(rows);
    }

    @Override
    public long code(int row) {
      return rows.vector(0).value(row);
    }

    @Override
    public long bytes() {
      return rows.bytes();
    }
  }

  /**
   * A copy in about a third of the bytes. A flood's groups leave the processor's cache, and then
   * narrowing them costs less than writing, reading and collecting them whole.
   */
  final class Narrow implements KeptRun {
    private final RunPages.Run all;
    private final NarrowVector codes;
    private long bytes;

    /** Overwrites the rows. Their first field must be codes. */
    Narrow(Rows rows) {
      codes = NarrowVector.unpatched(Field.INTEGER, rows.vector(0));
      List<Page.Block> fields = new ArrayList<>(List.of(blockOf(codes)));
      for (Vector vector : Iterables.skip(rows.vectors(), 1)) {
        fields.add(vector.isPlain() && !vector.repeats() ? blockOf(NarrowVector.unpatched(vector.field(), vector)) : copyOf(vector));
      }
      all = new RunPages.Run((field, target, picks, count) -> fields.get(field).appendTo(0, target, picks, count), rows.size());
    }

    private Page.Block blockOf(NarrowVector vector) {
      bytes += vector.bytes();
      return (_, target, picks, count) -> vector.appendTo(target, picks, count);
    }

    private Page.Block copyOf(Vector vector) {
      Vector copy = new Vector(vector.field());
      copy.append(vector, 0, vector.size());
      bytes += copy.bytes();
      return RunPages.Run.of(new Rows(List.of(copy))).block();
    }

    @Override
    public RunPages.Run all() {
      return all;
    }

    @Override
    public long code(int row) {
      return codes.value(row);
    }

    @Override
    public long bytes() {
      return bytes;
    }
  }
}
