package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;

/** A grouping by keys that tell all of its input's rows apart is only a projection. */
final class SingleRowGroups {
  private SingleRowGroups() {}

  /** Present if the input is groups, the keys include theirs, and each measure is a plain one. */
  static Optional<Pipeline> of(Pipeline input, Grouping grouping) {
    if (grouping.keyCount() == 0
        || !(input.source() instanceof Pipeline.Encoded encoded
            && encoded.codes() instanceof Grouped groups)) {
      return Optional.empty();
    }
    Pipeline read = input.project(grouping.columns());
    if (!read.outputs()
        .subList(0, grouping.keyCount())
        .containsAll(Expressions.columns(groups.keyCount()))) {
      return Optional.empty();
    }
    List<Expression> outputs = new ArrayList<>(Expressions.columns(grouping.keyCount()));
    for (Measure measure : grouping.aggregate().getMeasuresList()) {
      ofOneRow(measure, read.types()).ifPresent(outputs::add);
    }
    return outputs.size() == grouping.resultTypes().size() && read.supports(outputs)
        ? Optional.of(read.project(outputs))
        : Optional.empty();
  }

  private static Optional<Expression> ofOneRow(Measure measure, List<Type> types) {
    if (measure.getFunction() == Measure.Function.COUNT && measure.getArgumentsCount() == 0) {
      return Optional.of(Expressions.literal(Type.Kind.BIGINT, Literal.newBuilder().setInteger(1)));
    }
    if (!EnumSet.of(Measure.Function.SUM, Measure.Function.MIN, Measure.Function.MAX)
        .contains(measure.getFunction())) {
      return Optional.empty();
    }
    Expression argument = Expressions.column(measure.getArguments(0));
    Type.Kind kind = measure.getType().getKind();
    if (types.get(argument.getColumn()).getKind() != kind) {
      argument = Expressions.call(measure.getType(), Call.Operator.CAST, List.of(argument));
    }
    // A sum turns -0 into 0, and may spell a decimal otherwise.
    return Optional.of(argument).filter(_ -> kind != Type.Kind.DOUBLE && kind != Type.Kind.DECIMAL);
  }
}
