package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.engine.kernels.KeyWords;
import org.muster.engine.kernels.Matching;
import org.muster.engine.kernels.ValueCopies;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.ordering.KeyHashes;

/**
 * Numbers the keys of a join's built side, and finds those of the probing side among them.
 *
 * <p>Where the probing side has codes for an address, the built side's is translated into those.
 * The first such key also indexes an array. If it is the only key nothing is hashed, and otherwise
 * most rows that match nothing are dropped before their other keys are read.
 */
final class JoinKeys {
  /** A search of a dictionary costs about as much as walking past so many of its codes. */
  private static final int CODES_PER_SEARCH = 32;

  private final List<HashJoin.Key> keys;
  private final List<Scalar> builtKeys = new ArrayList<>();
  private final Scalar probingKeys;
  private final Optional<Scalar> probingCodes;
  private final Optional<AddressDictionary> dictionary;
  private final List<Field> fields;
  private Optional<KeyTable> table;

  /** By the code, from the first of the range: its number plus one, or zero. */
  private int[] numberOfCode = {};

  private int firstCode;
  private int distinctCodes;

  /** There must be a key. If any has codes on the probing side, the first should. */
  JoinKeys(
      OpenInput built, OpenInput probing, List<HashJoin.Key> keys, boolean buildsLeft, Heap heap) {
    this.keys = keys;
    for (HashJoin.Key key : keys) {
      Expression own = key.of(buildsLeft);
      builtKeys.add(
          probing
              .dictionaryOf(key.of(!buildsLeft))
              .map(theirs -> translated(built, own, theirs, heap))
              .orElseGet(() -> built.compile(List.of(built.overSource(own)))));
    }
    List<Expression> read = keys.stream().map(key -> probing.coded(key.of(!buildsLeft))).toList();
    probingKeys = probing.compile(read);
    dictionary = probing.dictionaryOf(keys.getFirst().of(!buildsLeft));
    fields = Field.of(probing.typesOf(read));
    table =
        dictionary.isPresent() && keys.size() == 1
            ? Optional.empty()
            : Optional.of(new KeyTable(fields));
    probingCodes = dictionary.map(_ -> probing.compile(read.subList(0, 1)));
  }

  /** Forgets all keys. The first of the next ones will be in this range, if they are codes. */
  void clear(int fromCode, int toCode) {
    int codes = dictionary.map(all -> Math.min(toCode, all.size()) - fromCode).orElse(0);
    if (numberOfCode.length < codes) {
      numberOfCode = new int[codes];
    } else if (distinctCodes > 0) {
      ValueCopies.fill(numberOfCode, 0, numberOfCode.length, 0);
    }
    firstCode = fromCode;
    distinctCodes = 0;
    table.ifPresent(KeyTable::clear);
  }

  /** Forgets all keys, and lets go of their room. */
  void free() {
    numberOfCode = new int[0];
    distinctCodes = 0;
    table = table.map(_ -> new KeyTable(fields));
  }

  int count() {
    return table.map(KeyTable::count).orElse(distinctCodes);
  }

  long bytes() {
    return (long) Integer.BYTES * numberOfCode.length + table.map(KeyTable::bytes).orElse(0L);
  }

  /** Writes the number of each built row's key, or -1 if it can match nothing. */
  void add(Page page, int[] numbers) {
    List<Vector> all = new ArrayList<>();
    List<Vector> strict = new ArrayList<>();
    for (int key = 0; key < keys.size(); key++) {
      all.addAll(builtKeys.get(key).evaluate(page));
      if (!keys.get(key).nullsMatch()) {
        strict.add(all.getLast());
      }
    }
    if (dictionary.isPresent()) {
      distinctCodes =
          Matching.number(
              all.getFirst().values(),
              page.size(),
              firstCode,
              numberOfCode,
              distinctCodes,
              numbers);
    }
    table.ifPresent(hashed -> hashed.add(all, numbers));
    dropNulls(strict, numbers);
  }

  /** The rows of either side whose keys hash to one of so many parts. */
  Iterator<Page> within(int part, int parts, Iterator<Page> pages, boolean areBuilt) {
    if (parts == 1) {
      return pages;
    }
    int[] places = new int[Page.MOST_ROWS];
    long[] hashes = new long[Page.MOST_ROWS];
    return Iterators.filter(
        pages,
        page -> {
          Arrays.fill(hashes, 0, page.size(), 0);
          for (Scalar key : areBuilt ? builtKeys : List.of(probingKeys)) {
            key.evaluate(page).forEach(field -> KeyHashes.include(hashes, field));
          }
          for (int row = 0; row < page.size(); row++) {
            hashes[row] = KeyHashes.bucket(hashes[row], parts);
          }
          return page.narrowTo(
                      places, Matching.selectBetween(hashes, page.size(), part, part + 1, places))
                  .size()
              > 0;
        });
  }

  static void dropNulls(List<Vector> fields, int[] numbers) {
    for (Vector field : fields) {
      boolean[] nulls = field.nulls();
      for (int row = 0, size = field.size(); nulls != null && row < size; row++) {
        numbers[row] |= nulls[row] ? -1 : 0;
      }
    }
  }

  /** Makes candidates of the page's rows whose keys have numbers. The supplier gives their page. */
  void find(Page page, Matching matches, Supplier<Page> candidates) {
    if (probingCodes.isPresent()) {
      matches.takeNumbered(
          probingCodes.get().evaluate(page).getFirst().values(),
          page.size(),
          firstCode,
          numberOfCode);
    } else {
      matches.takeAll(page.size());
    }
    if (table.isPresent() && matches.count() > 0) {
      table.get().find(probingKeys.evaluate(candidates.get()), matches.numbers());
      matches.dropUnnumbered();
    }
  }

  /** An address as its code in another dictionary, or as -1 if that lacks it. */
  private static Scalar translated(
      OpenInput side, Expression address, AddressDictionary theirs, Heap heap) {
    Optional<AddressDictionary> own = side.dictionaryOf(address);
    if (own.equals(Optional.of(theirs))) {
      return side.compile(List.of(side.coded(address)));
    }
    Optional<int[]> table =
        own.filter(
                ours -> (ours.size() + theirs.size()) / CODES_PER_SEARCH <= side.pages().mostRows())
            .map(theirs::codesOf);
    table.ifPresent(codes -> heap.requireHeap(codes.length, Integer.BYTES));
    Scalar read =
        side.compile(List.of(table.isPresent() ? side.coded(address) : side.overSource(address)));
    Vector result = new Vector(Field.INTEGER);
    return page -> {
      List<Vector> fields = read.evaluate(page);
      result.clear();
      result.grow(page.size());
      long[] values = result.values();
      table.ifPresent(
          all -> KeyWords.lookUp(fields.getFirst().values(), page.size(), 0, all, values));
      for (int row = 0; table.isEmpty() && row < page.size(); row++) {
        values[row] = fields.getFirst().isNull(row) ? -1 : theirs.codeOf(fields, row);
      }
      return List.of(result);
    };
  }
}
