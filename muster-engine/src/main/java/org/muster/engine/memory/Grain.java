package org.muster.engine.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.engine.rows.Field;

/**
 * What some expressions over a log can tell apart, and so what a roll-up must keep apart for them.
 */
final class Grain {
  private static final long SECOND_MICROS = 1_000_000;

  private final Pipeline.Stored log;
  private final BitSet places = new BitSet();
  private boolean bySource;

  /** Of the buckets of time. */
  private final LongArrayList widths = new LongArrayList();

  /** The times that are told apart from those just before them. */
  private final LongArrayList cuts = new LongArrayList();

  Grain(Pipeline.Stored log) {
    this.log = log.weighted(this);
  }

  /** The log as weighted rows of this grain. It is these that the expressions must read. */
  Pipeline.Stored log() {
    return log;
  }

  /** Makes the grain fine enough for one more expression. False if no roll-up is that fine. */
  boolean include(Expression expression) {
    if (expression.hasColumn()) {
      return include(
          log.searchOf(expression).map(CodedSource.Search::column).orElse(expression.getColumn()));
    }
    int time = log.time().orElseThrow();
    List<Expression> operands = expression.getCall().getArgumentsList();
    Optional<TimeWindow> window = TimeWindow.of(expression, time);
    if (window.isPresent()) {
      cuts.add(window.get().from());
      cuts.add(window.get().until());
      return true;
    }
    if (expression.getCall().getOperator() == Call.Operator.TIME_BUCKET
        && operands.size() == 2
        && operands.getFirst().getLiteral().getInteger() > 0
        && operands.getLast().hasColumn()
        && operands.getLast().getColumn() == time) {
      widths.add(operands.getFirst().getLiteral().getInteger());
      return true;
    }
    return includeAll(operands);
  }

  boolean includeAll(List<Expression> expressions) {
    for (Expression each : expressions) {
      if (!each.hasLiteral() && !include(each)) {
        return false;
      }
    }
    return true;
  }

  private boolean include(int column) {
    if (log.source().equals(Optional.of(column))) {
      bySource = true;
      return true;
    }
    if (column >= log.columns().size()
        || !FewValues.suit(Field.of(log.columns().get(column)).getFirst())) {
      return false;
    }
    places.set(log.vectorOf(column));
    return true;
  }

  /**
   * Whether each expression has one value for all the records that a row of the roll-up stands for.
   */
  boolean allows(RollUp rollUp) {
    boolean bySecond = rollUp.by() == RollUp.By.SECOND;
    if (bySecond && bySource) {
      return false;
    }
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      if (!rollUp.keys().get(place)) {
        return false;
      }
    }
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    for (Segment segment : rollUp.of()) {
      earliest = Math.min(earliest, segment.earliest());
      latest = Math.max(latest, segment.latest());
    }
    for (int i = 0; i < cuts.size(); i++) {
      long cut = cuts.getLong(i);
      if (cut > earliest && cut <= latest && !(bySecond && cut % SECOND_MICROS == 0)) {
        return false;
      }
    }
    for (int i = 0; i < widths.size(); i++) {
      long width = widths.getLong(i);
      if (Math.floorDiv(earliest, width) != Math.floorDiv(latest, width)
          && !(bySecond && width % SECOND_MICROS == 0)) {
        return false;
      }
    }
    return true;
  }
}
