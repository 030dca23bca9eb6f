package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.operators.Totals;

/** Gives each row of an aggregate the number of its group, and later each group its keys. */
sealed interface GroupNumbers {
  /** Writes the group of each row of a page. */
  void number(Page page, int[] groups);

  /** More than the greatest number so far. */
  int count();

  /** A row for each group that has any. */
  Rows result(Totals totals);

  /** The table that gave the numbers, which a later query needs if it is to go on with them. */
  default Optional<KeyTable> table() {
    return Optional.empty();
  }

  /** For rows from anywhere but a site's logs. */
  static GroupNumbers of(Pipeline keys, Interpreter interpreter) {
    return keys.outputs().isEmpty()
        ? new OneGroup()
        : new Hashed(
            interpreter.compile(keys.outputs()), new KeyTable(Field.of(keys.types())), Map.of());
  }

  /**
   * For a site's logs, where an address's code stands for it.
   *
   * @param earlier the table of an earlier query with the same keys, to go on with
   * @param mayUseCodes whether a code may be the group's number, which costs time for every code
   */
  static GroupNumbers of(
      Pipeline keys, StoredRows stored, Optional<KeyTable> earlier, boolean mayUseCodes) {
    List<Expression> outputs = keys.outputs();
    if (outputs.isEmpty()) {
      return new OneGroup();
    }
    List<Expression> coded = new ArrayList<>();
    Map<Integer, AddressDictionary> dictionaries = new HashMap<>();
    int field = 0;
    for (Expression key : outputs) {
      boolean isAddress =
          key.hasColumn() && stored.source().onlyAddressOf(List.of(key)).isPresent();
      coded.add(isAddress ? stored.source().codesOf(key.getColumn()) : key);
      if (isAddress) {
        dictionaries.put(field, stored.recent().dictionaryOf(key.getColumn()));
      }
      field = Field.of(Expressions.typesOf(coded, stored.source().types())).size();
    }
    Scalar fields = stored.interpreter().compile(coded);
    AddressDictionary only = field == 1 ? dictionaries.get(0) : null;
    if (mayUseCodes && only != null) {
      return new ByCode(fields, only);
    }
    Hashed hashed =
        new Hashed(
            fields,
            earlier.orElseGet(
                () -> new KeyTable(Field.of(Expressions.typesOf(coded, stored.source().types())))),
            dictionaries);
    return stored
        .source()
        .onlyAddressOf(coded)
        .<GroupNumbers>map(
            column -> new OncePerAddress(stored.memo(column, hashed::number), hashed))
        .orElse(hashed);
  }

  /** Without keys, every row is of group 0, which exists even if it has no rows. */
  record OneGroup() implements GroupNumbers {
    @Override
    public void number(Page page, int[] groups) {}

    @Override
    public int count() {
      return 1;
    }

    @Override
    public Rows result(Totals totals) {
      return totals.result(List.of(), new int[] {0});
    }
  }

  /** The only key is a stored address, and its code is the group's number. The result is sorted. */
  record ByCode(Scalar codes, AddressDictionary dictionary) implements GroupNumbers {
    @Override
    public void number(Page page, int[] groups) {
      long[] values = codes.evaluate(page).getFirst().values();
      for (int row = 0, size = page.size(); row < size; row++) {
        groups[row] = (int) values[row];
      }
    }

    @Override
    public int count() {
      return dictionary.size();
    }

    @Override
    public Rows result(Totals totals) {
      int[] present = totals.withRows(dictionary.codesInOrder());
      Vector keys = new Vector(Field.INTEGER);
      keys.append(present, present.length);
      return totals.result(dictionary.decode(keys), present);
    }
  }

  /** The keys are looked up in a hash table. The fields that are codes have dictionaries. */
  record Hashed(Scalar keys, KeyTable numbers, Map<Integer, AddressDictionary> dictionaries)
      implements GroupNumbers {
    @Override
    public void number(Page page, int[] groups) {
      numbers.add(keys.evaluate(page), groups);
    }

    @Override
    public int count() {
      return Math.max(1, numbers.count());
    }

    @Override
    public Rows result(Totals totals) {
      int[] present = totals.withRows(Rows.numbers(0, numbers.count()));
      List<Vector> stored = numbers.keys(present);
      List<Vector> fields = new ArrayList<>();
      for (int field = 0; field < stored.size(); field++) {
        AddressDictionary dictionary = dictionaries.get(field);
        fields.addAll(
            dictionary == null ? List.of(stored.get(field)) : dictionary.decode(stored.get(field)));
      }
      return totals.result(fields, present);
    }

    @Override
    public Optional<KeyTable> table() {
      return Optional.of(numbers);
    }
  }

  /** The keys are functions of one stored address, such as its subnet. */
  record OncePerAddress(AddressMemo memo, Hashed hashed) implements GroupNumbers {
    @Override
    public void number(Page page, int[] groups) {
      memo.apply(page, groups);
    }

    @Override
    public int count() {
      return hashed.count();
    }

    @Override
    public Rows result(Totals totals) {
      return hashed.result(totals);
    }

    @Override
    public Optional<KeyTable> table() {
      return hashed.table();
    }
  }
}
