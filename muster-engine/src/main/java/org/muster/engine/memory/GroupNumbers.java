package org.muster.engine.memory;

import java.util.Arrays;
import java.util.List;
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

  /** A row for each group that has any. A key that was read as a code is still one. */
  Rows result(Totals totals);

  /** The table that gave the numbers, which a later query needs if it is to go on with them. */
  default Optional<KeyTable> table() {
    return Optional.empty();
  }

  /** For rows whose addresses are not codes. */
  static GroupNumbers of(Pipeline keys, Interpreter interpreter, Optional<KeyTable> earlier) {
    return keys.outputs().isEmpty()
        ? new OneGroup()
        : new Hashed(
            interpreter.compile(keys.outputs()),
            earlier.orElseGet(() -> new KeyTable(Field.of(keys.types()))));
  }

  /**
   * For rows whose addresses are codes, which stand for them.
   *
   * @param earlier the table of an earlier query with the same keys, to go on with
   * @param mayUseCodes whether a code may be the group's number, which costs time for every code
   */
  static GroupNumbers of(
      Pipeline keys, CodedRows rows, Optional<KeyTable> earlier, boolean mayUseCodes) {
    List<Expression> outputs = keys.outputs();
    if (outputs.isEmpty()) {
      return new OneGroup();
    }
    CodedSource source = rows.source();
    List<Expression> coded = outputs.stream().map(source::coded).toList();
    Scalar fields = rows.interpreter().compile(coded);
    if (mayUseCodes && outputs.size() == 1 && !coded.equals(outputs)) {
      return new ByCode(fields, rows.dictionaryOf(outputs.getFirst().getColumn()));
    }
    Hashed hashed =
        new Hashed(
            fields,
            earlier.orElseGet(
                () -> new KeyTable(Field.of(Expressions.typesOf(coded, source.types())))));
    return source
        .onlyAddressOf(coded)
        .<GroupNumbers>map(column -> new OncePerAddress(rows.memo(column, hashed::number), hashed))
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

  /** The only key is an address, and its code is the group's number. The result is sorted. */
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
      int[] present = totals.withRows(Rows.numbers(0, dictionary.size()));
      Vector keys = new Vector(Field.INTEGER);
      keys.append(present, present.length);
      return totals.result(List.of(keys), present);
    }
  }

  /** The keys are looked up in a hash table. */
  record Hashed(Scalar keys, KeyTable numbers) implements GroupNumbers {
    @Override
    public void number(Page page, int[] groups) {
      List<Vector> fields = keys.evaluate(page);
      // Rows come nearly in the order of their times, so a whole page is often in one time bucket.
      if (fields.stream().allMatch(field -> field.isPlain() && field.isConstant())) {
        numbers.add(new Rows(fields).pick(new int[] {0}, 1).vectors(), groups);
        Arrays.fill(groups, 1, page.size(), groups[0]);
      } else {
        numbers.add(fields, groups);
      }
    }

    @Override
    public int count() {
      return Math.max(1, numbers.count());
    }

    @Override
    public Rows result(Totals totals) {
      int[] present = totals.withRows(Rows.numbers(0, numbers.count()));
      return totals.result(numbers.keys(present), present);
    }

    @Override
    public Optional<KeyTable> table() {
      return Optional.of(numbers);
    }
  }

  /** The keys are functions of one address, such as its subnet. */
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
