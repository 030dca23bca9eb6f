package org.muster.engine.memory;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.engine.kernels.CodeShift;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;

/**
 * All the groups of an {@link Aggregation}, as they wait for a question's next pass. Batches change
 * the codes meanwhile, but not their order. The rows are only ever copied, so threads can share
 * them.
 *
 * @param versions by the column, that of the dictionary whose codes it has
 */
record KeptGroups(List<Rows> runs, Map<Integer, AddressDictionary.Version> versions) {
  static KeptGroups of(HeldRows groups, Map<Integer, AddressDictionary> dictionaries) {
    return new KeptGroups(
        ImmutableList.copyOf(groups.read()),
        Map.copyOf(Maps.transformValues(dictionaries, AddressDictionary::version)));
  }

  long bytes() {
    long bytes = 0;
    for (Rows run : runs) {
      bytes += run.bytes();
    }
    return bytes;
  }

  /** The groups with the codes of an aggregation that has the same name, unless those are new. */
  Optional<HeldRows> recodedFor(Aggregation aggregation) {
    HeldRows groups = new HeldRows();
    runs.forEach(run -> groups.accept(copyOf(run)));
    int[] fields = Field.firsts(aggregation.heldTypes());
    for (Map.Entry<Integer, AddressDictionary> column : aggregation.dictionaries().entrySet()) {
      Optional<CodeShift> shift =
          Optional.ofNullable(versions.get(column.getKey())).flatMap(column.getValue()::shiftSince);
      if (shift.isEmpty()) {
        return Optional.empty();
      }
      for (Iterator<Rows> each = groups.read(); each.hasNext(); ) {
        Rows run = each.next();
        shift.get().apply(run.vector(fields[column.getKey()]).values(), run.size());
      }
    }
    return Optional.of(groups);
  }

  private static Rows copyOf(Rows run) {
    Rows copy = Rows.empty(run.fields());
    copy.append(run);
    return copy;
  }
}
