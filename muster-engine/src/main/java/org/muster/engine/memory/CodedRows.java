package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.engine.kernels.Widening;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * One scan of a {@link CodedSource}. It gives all the source's columns, from the rows as they are
 * held.
 */
final class CodedRows {
  /**
   * Where a field is read from: a vector as it is held, or a part of the addresses whose codes it
   * has.
   */
  private record Origin(int vector, @Nullable AddressDictionary dictionary, int part) {}

  private final CodedSource source;
  private final IntFunction<AddressDictionary> dictionaries;
  private final Interpreter interpreter;
  private final List<Origin> fields = new ArrayList<>();
  private final int[] vectors;
  private final int[] fieldsOfCodes;

  /** The function gives the dictionary of a column of addresses. */
  CodedRows(CodedSource source, IntFunction<AddressDictionary> dictionaries, Resources resources) {
    this.source = source;
    this.dictionaries = dictionaries;
    List<Origin> codes = new ArrayList<>();
    vectors = new int[source.columns().size()];
    fieldsOfCodes = new int[vectors.length];
    int firstCode = Field.of(source.columns()).size();
    for (int column = 0, vector = 0; column < vectors.length; column++) {
      vectors[column] = vector;
      fieldsOfCodes[column] = firstCode + codes.size();
      for (int part = 0; part < Field.of(source.columns().get(column)).size(); part++) {
        fields.add(
            source.isAddress(column)
                ? new Origin(vector, dictionaries.apply(column), part)
                : new Origin(vector++, null, 0));
      }
      if (source.isAddress(column)) {
        codes.add(new Origin(vector++, null, 0));
      }
    }
    fields.addAll(codes);
    interpreter = new Interpreter(source.types(), resources);
  }

  CodedSource source() {
    return source;
  }

  AddressDictionary dictionaryOf(int column) {
    return dictionaries.apply(column);
  }

  Interpreter interpreter() {
    return interpreter;
  }

  /** As {@link CodedSource#vectorOf}. */
  int vectorOf(int column) {
    return vectors[column];
  }

  /** The field that has the codes of a column of addresses. */
  int fieldOfCodes(int column) {
    return fieldsOfCodes[column];
  }

  private void appendFound(
      CodedSource.Search search, Page.Block held, Vector target, int[] rows, int count) {
    long[] bits = dictionaryOf(search.column()).codesIn(search.networks()).bits();
    int first = target.size();
    held.appendTo(vectors[search.column()], target, rows, count);
    Widening.replaceWithBits(target.values(), first, first + count, bits);
  }

  Page.Block blockOf(Page.Block held) {
    return new Page.Block() {
      @Override
      public @Nullable Combinations combinationsOf(int[] wanted) {
        int[] places = new int[wanted.length];
        for (int i = 0; i < places.length; i++) {
          if (wanted[i] >= fields.size()) {
            return null;
          }
          places[i] = fields.get(wanted[i]).vector;
        }
        Combinations found = held.combinationsOf(places);
        return found == null
            ? null
            : new Combinations(found.ofRows(), found.count(), blockOf(found.values()));
      }

      @Override
      public void appendTo(int field, Vector target, int[] rows, int count) {
        if (field >= fields.size()) {
          appendFound(source.searches().get(field - fields.size()), held, target, rows, count);
          return;
        }
        Origin origin = fields.get(field);
        int first = target.size();
        held.appendTo(origin.vector, target, rows, count);
        if (origin.dictionary != null) {
          origin.dictionary.decode(origin.part, target, first);
        }
      }
    };
  }

  /** The scalar gives one where the condition is true. It may give false for NULL. */
  Scalar compileCondition(Expression condition) {
    Scalar test = interpreter.compile(condition);
    return source
        .onlyAddressOf(List.of(condition))
        .map(column -> onceForEachAddress(column, test))
        .orElse(test);
  }

  AddressMemo memo(int column, AddressMemo.Calculation calculation) {
    return new AddressMemo(
        interpreter.compile(source.coded(Expressions.column(column))),
        dictionaryOf(column).size(),
        new Page(source.types()),
        calculation);
  }

  private Scalar onceForEachAddress(int column, Scalar condition) {
    AddressMemo memo =
        memo(
            column,
            (page, numbers) -> {
              long[] truths = condition.evaluate(page).getFirst().values();
              for (int row = 0, size = page.size(); row < size; row++) {
                numbers[row] = (int) truths[row];
              }
            });
    int[] numbers = new int[Page.MOST_ROWS];
    Vector truths = new Vector(Field.BOOLEAN);
    return page -> {
      memo.apply(page, numbers);
      truths.clear();
      truths.append(numbers, page.size());
      return List.of(truths);
    };
  }
}
