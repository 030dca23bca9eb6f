package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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

  @SuppressWarnings("ArrayRecordComponent")
  private record Compiled(Scalar test, int[] fields) {}

  /** A test that computes, and so may fail on a row that it need not have seen. */
  private interface Risky extends Picks.Test {}

  private final CodedRows rows;
  private final int sourcePlace;
  private final int[] @Nullable [] codesOfSerials;
  private final Page page;

  private final IdentityHashMap<IsTrue, Compiled> compiled = new IdentityHashMap<>();
  private final IdentityHashMap<Any, Alternatives> alternatives = new IdentityHashMap<>();

  SegmentFilter(CodedRows rows, SegmentFormat format) {
    sourcePlace = format.sortedBy().orElse(-1);
    this.rows = rows;
    codesOfSerials = format.codesOfSerials();
    page = new Page(rows.source().types());
  }

  /** The place of the vector by which segments are sorted, or -1. */
  int sourcePlace() {
    return sourcePlace;
  }

  /** The code of each source's serial number. */
  int[] sourceCodes() {
    return sourcePlace < 0 ? new int[0] : Objects.requireNonNull(codesOfSerials[sourcePlace]);
  }

  /** The codes that a condition wants, as {@link CodeSet#ranges}, if it tests the source. */
  Optional<int[]> sourcesOf(StoredCondition condition) {
    return condition instanceof HasAddress test && rows.vectorOf(test.column()) == sourcePlace
        ? test.codes().ranges()
        : Optional.empty();
  }

  /** A segment's rows, with all the source's columns. */
  Page.Block blockOf(Segment segment) {
    return rows.blockOf(segment.coded(codesOfSerials));
  }

  /** The block is the segment's. */
  Picks.Test testOf(StoredCondition condition, Segment segment, Page.Block block) {
    return switch (condition) {
      case HasValue test -> testOfValue(test, segment);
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
    ListedCombinations listed = null;
    int cheap = 0;
    for (StoredCondition part : parts) {
      Picks.Test test = testOf(part, segment, block);
      if (test instanceof ListedCombinations more) {
        listed = listed == null ? more : listed.with(more, needsAll);
        test = listed.simplified();
      } else if (!test.passesAll() && !test.passesNone()) {
        tests.add(test);
        cheap += part instanceof HasValue && cheap == tests.size() - 1 ? 1 : 0;
      }
      if (needsAll ? test.passesNone() : test.passesAll()) {
        return List.of(deciding);
      }
    }
    if (listed != null && listed.simplified() instanceof ListedCombinations) {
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
    for (Picks.Test part : parts) {
      if (part instanceof Risky) {
        return (Risky) whole::narrow;
      }
    }
    return whole;
  }

  private Picks.Test testOfValue(HasValue test, Segment segment) {
    int place = rows.vectorOf(test.column());
    long spread = segment.bounds(place).greatest() - segment.bounds(place).least();
    // Several ranges may take a table with a byte for each value.
    if (spread > Combinations.MOST && (test.values().ranges() > 1 || test.values().hasNull())) {
      rows.reserve(Math.min(spread, 1 << Character.SIZE));
    }
    return segment.within(place, test.values());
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
    if (listed.isPresent()) {
      return listed.get();
    }
    return (Risky)
        picks -> {
          int[] picked = picks.rows();
          picks.keepFirst(
              ready.test.select(page.turnTo(block, picked, picks.count()), picked, picked));
        };
  }

  private Optional<Picks.Test> listed(Scalar test, Combinations combinations) {
    try {
      Vector truths = test.evaluate(combinations.onto(page)).getFirst();
      byte[] table = new byte[combinations.count()];
      for (int i = 0; i < table.length; i++) {
        table[i] = (byte) truths.value(i);
      }
      return Optional.of(new ListedCombinations(combinations.ofRows(), table));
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
