package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;

/** The times from one microsecond to just before another. It is empty unless they ascend. */
public record TimeWindow(long from, long until) {
  /** The start of a window that has none. */
  public static final long ALWAYS = Long.MIN_VALUE;

  static final TimeWindow ALL = new TimeWindow(ALWAYS, Long.MAX_VALUE);
  static final TimeWindow NEVER = before(ALWAYS);

  /** The window that a condition on the logs asks for, if it compares their time to a constant. */
  static Optional<TimeWindow> of(Expression condition, int timeColumn) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    if (operands.size() != 2) {
      return Optional.empty();
    }
    boolean mirrored = operands.getFirst().hasLiteral();
    Expression subject = operands.get(mirrored ? 1 : 0);
    Literal constant = operands.get(mirrored ? 0 : 1).getLiteral();
    if (!subject.hasColumn() || subject.getColumn() != timeColumn || !constant.hasInteger()) {
      return Optional.empty();
    }
    long time = constant.getInteger();
    return Optional.ofNullable(
        switch (condition.getCall().getOperator()) {
          case EQUAL -> new TimeWindow(time, time + 1);
          case GREATER -> mirrored ? before(time) : since(time + 1);
          case GREATER_OR_EQUAL -> mirrored ? before(time + 1) : since(time);
          case LESS -> mirrored ? since(time + 1) : before(time);
          case LESS_OR_EQUAL -> mirrored ? since(time) : before(time + 1);
          default -> null;
        });
  }

  static TimeWindow since(long time) {
    return new TimeWindow(time, Long.MAX_VALUE);
  }

  static TimeWindow before(long time) {
    return new TimeWindow(ALWAYS, time);
  }

  TimeWindow and(TimeWindow other) {
    return new TimeWindow(Math.max(from, other.from), Math.min(until, other.until));
  }

  boolean isEmpty() {
    return from >= until;
  }
}
