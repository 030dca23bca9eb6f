package org.muster.engine.memory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Vector;

/** One dictionary for the addresses of several columns, which each have their own. */
final class SharedCodes {
  private final AddressDictionary all;
  private final Map<AddressDictionary, int[]> tables = new HashMap<>();

  private SharedCodes(AddressDictionary all) {
    this.all = all;
  }

  /** Makes those that one operator needs, each once. */
  static final class Maker {
    /** Sharing so many codes costs about what a row then saves. */
    private static final int MOST_CODES_PER_ROW = 6;

    private final long mostRows;
    private final Heap heap;
    private final Map<Set<AddressDictionary>, Optional<SharedCodes>> made = new HashMap<>();

    Maker(long mostRows, Heap heap) {
      this.mostRows = mostRows;
      this.heap = heap;
    }

    /** Empty if the rows are too few to repay it, or if the heap has no room to spare. */
    Optional<SharedCodes> of(List<AddressDictionary> dictionaries) {
      return made.computeIfAbsent(Set.copyOf(dictionaries), this::make);
    }

    private Optional<SharedCodes> make(Set<AddressDictionary> own) {
      long codes = own.stream().mapToLong(AddressDictionary::size).sum();
      long bytes = own.stream().mapToLong(AddressDictionary::bytes).sum() + Integer.BYTES * codes;
      return codes / MOST_CODES_PER_ROW <= mostRows && heap.reserveSpareHeap(bytes, 0)
          ? own.stream().reduce(AddressDictionary::union).map(SharedCodes::new)
          : Optional.empty();
    }
  }

  AddressDictionary dictionary() {
    return all;
  }

  /** Turns the codes of one of the dictionaries into shared ones. */
  Scalar translated(Scalar codes, AddressDictionary own) {
    int[] table = tables.computeIfAbsent(own, all::codesOf);
    Vector result = new Vector(Field.INTEGER);
    return page -> {
      result.clear();
      result.grow(page.size());
      KeyWords.lookUp(
          codes.evaluate(page).getFirst().values(), page.size(), 0, table, result.values());
      return List.of(result);
    };
  }
}
