package org.muster.engine.memory;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.engine.kernels.Filters;
import org.muster.engine.memory.StoredCondition.All;
import org.muster.engine.memory.StoredCondition.Any;
import org.muster.engine.memory.StoredCondition.HasAddress;
import org.muster.engine.memory.StoredCondition.HasValue;
import org.muster.engine.memory.StoredCondition.IsTrue;
import org.muster.engine.memory.expressions.Combinations;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.ValueSet;
import org.muster.engine.rows.Vector;

/**
 * Makes the test of one scan's conditions for each segment. Parts that the segment's bounds decide
 * fall away, and all that read only its {@link Combinations} become one look-up for each row.
 */
final class SegmentFilter {
  /** A test by the row's combination. The table has a one for each that passes. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Listed(byte[] ofRows, byte[] table) implements Picks.Test {
    @Override
    public void narrow(Picks picks) {
      picks.keepListed(ofRows, table);
    }

    Listed with(Listed other, boolean needsBoth) {
      byte[] merged = new byte[table.length];
      for (int i = 0; i < merged.length; i++) {
        merged[i] = (byte) (needsBoth ? table[i] & other.table[i] : table[i] | other.table[i]);
      }
      return new Listed(ofRows, merged);
    }

    Picks.Test simplified() {
      return !Bytes.contains(table, (byte) 0)
          ? ALL
          : !Bytes.contains(table, (byte) 1) ? NONE : this;
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Compiled(Scalar test, int[] fields) {}

  /** A test that computes, and so may fail on a row that it need not have seen. */
  private interface Risky extends Picks.Test {}

  private final CodedRows rows;
  private final int sourcePlace;
  private final Page page;

  private final IdentityHashMap<IsTrue, Compiled> compiled = new IdentityHashMap<>();
  private final IdentityHashMap<Any, Alternatives> alternatives = new IdentityHashMap<>();

  SegmentFilter(CodedRows rows, SegmentFormat format) {
    sourcePlace = format.source().orElse(-1);
    this.rows = rows;
    page = new Page(rows.source().types());
  }

  /** The block is the segment's, with all the source's columns. */
  Picks.Test testOf(StoredCondition condition, Segment segment, Page.Block block) {
    return switch (condition) {
      case HasValue test -> {
        // Several ranges may take a table with a byte for each value.
        rows.reserve(
            test.values().ranges() > 1 || test.values().hasNull() ? 1 << Character.SIZE : 0);
        yield segment.within(rows.vectorOf(test.column()), test.values());
      }
      case HasAddress test -> testOfAddress(test, segment);
      case IsTrue test -> testOfExpression(test, block);
      case All all -> inTurn(testsOf(all.parts(), true, segment, block));
      case Any any -> {
        List<Picks.Test> tests = testsOf(any.parts(), false, segment, block);
        if (tests.size() <= 1) {
          yield tests.isEmpty() ? Picks.Test.NONE : tests.getFirst();
        }
        Alternatives room =
            alternatives.computeIfAbsent(
                any,
                _ -> {
                  rows.reserve(Segment.MOST_ROWS);
                  return new Alternatives();
                });
        boolean mayFail = tests.stream().anyMatch(each -> each instanceof Risky);
        yield like(tests, picks -> room.keepAny(tests, picks, mayFail));
      }
    };
  }

  /** Without those that change nothing, and with only one if that decides. */
  private List<Picks.Test> testsOf(
      List<StoredCondition> parts, boolean needsAll, Segment segment, Page.Block block) {
    Picks.Test deciding = needsAll ? Picks.Test.NONE : Picks.Test.ALL;
    List<Picks.Test> tests = new ArrayList<>();
    Listed listed = null;
    int cheap = 0;
    for (StoredCondition part : parts) {
      Picks.Test test = testOf(part, segment, block);
      if (test instanceof Listed more) {
        listed = listed == null ? more : listed.with(more, needsAll);
        test = listed.simplified();
      } else if (!test.passesAll() && !test.passesNone()) {
        tests.add(test);
        cheap += part instanceof HasValue && cheap == tests.size() - 1 ? 1 : 0;
      }
      if (test.equals(deciding)) {
        return List.of(deciding);
      }
    }
    if (listed != null && listed.simplified() instanceof Listed) {
      tests.add(cheap, listed);
    }
    return tests;
  }

  private static Picks.Test inTurn(List<Picks.Test> tests) {
    if (tests.size() <= 1) {
      return tests.isEmpty() ? Picks.Test.ALL : tests.getFirst();
    }
    return like(
        tests,
        picks -> {
          for (int i = 0; i < tests.size() && picks.count() > 0; i++) {
            tests.get(i).narrow(picks);
          }
        });
  }

  private static Picks.Test like(List<Picks.Test> parts, Picks.Test whole) {
    return parts.stream().anyMatch(Risky.class::isInstance) ? (Risky) whole::narrow : whole;
  }

  private Picks.Test testOfAddress(HasAddress test, Segment segment) {
    CodeSet wanted = test.codes();
    if (wanted.isEmpty() || wanted.isFull()) {
      return wanted.isEmpty() ? Picks.Test.NONE : Picks.Test.ALL;
    }
    int place = rows.vectorOf(test.column());
    Optional<int[]> ranges =
        wanted.ranges().filter(ends -> ends.length == 2 && place == sourcePlace);
    if (ranges.isPresent()) {
      int[] codes = rows.dictionaryOf(test.column()).codesOfSerials();
      int from = segment.search(place, codes, ranges.get()[0], 0);
      int to = segment.search(place, codes, ranges.get()[1], from);
      return from == to ? Picks.Test.NONE : picks -> picks.keepBetween(from, to);
    }
    return wanted
        .onlySerial()
        .map(serial -> segment.within(place, ValueSet.between(serial, serial)))
        .orElseGet(() -> segment.marked(place, wanted.bitsOfSerials()));
  }

  private Picks.Test testOfExpression(IsTrue condition, Page.Block block) {
    Compiled ready = compiled.computeIfAbsent(condition, this::compile);
    Combinations combinations = block.combinationsOf(ready.fields);
    Optional<Picks.Test> listed =
        combinations == null ? Optional.empty() : listed(ready.test, combinations);
    return listed.orElse(
        (Risky)
            picks -> {
              int[] picked = picks.rows();
              picks.keepFirst(
                  ready.test.select(page.turnTo(block, picked, picks.count()), picked, picked));
            });
  }

  private Optional<Picks.Test> listed(Scalar test, Combinations combinations) {
    try {
      Vector truths = test.evaluate(combinations.onto(page)).getFirst();
      byte[] table = new byte[combinations.count()];
      for (int i = 0; i < table.length; i++) {
        table[i] = (byte) truths.value(i);
      }
      return Optional.of(new Listed(combinations.ofRows(), table));
    } catch (Fallback perhapsOnExcludedRows) {
      return Optional.empty();
    }
  }

  private Compiled compile(IsTrue condition) {
    Expression test = condition.expression();
    return new Compiled(
        rows.compileCondition(test),
        Field.positions(rows.source().types(), Expressions.columnsOf(test)));
  }

  /**
   * The room in which an OR is tested. Once a fair part of the rows has passed, later alternatives
   * see only the others.
   */
  private static final class Alternatives {
    private final Picks undecided = new Picks(Page.MOST_ROWS);
    private byte[] passed = {};

    void keepAny(List<Picks.Test> tests, Picks picks, boolean mayFail) {
      int count = picks.count();
      int base = picks.first();
      int span = picks.last() - base + 1;
      passed = passed.length < span ? new byte[Math.max(span, Page.MOST_ROWS)] : passed;
      Filters.fill(passed, 0, span, (byte) 0);
      int passing = 0;
      for (Picks.Test test : tests) {
        undecided.clear();
        if (span == count && passing <= (mayFail ? 0 : count / 2)) {
          undecided.add(base, count);
        } else {
          undecided.takeFlagged(picks, passed, 0);
        }
        if (undecided.count() > 0) {
          test.narrow(undecided);
        }
        if (undecided.count() == count) {
          return;
        }
        Filters.flag(undecided.rows(), undecided.count(), passed, base);
        passing += undecided.count();
      }
      if (passing == 0) {
        picks.clear();
      } else {
        picks.takeFlagged(picks, passed, 1);
      }
    }
  }
}
