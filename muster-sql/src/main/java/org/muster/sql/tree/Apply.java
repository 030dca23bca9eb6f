package org.muster.sql.tree;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Call.Operator;
import org.muster.core.runtime.Interruption;
import org.muster.sql.syntax.Rejection;

/** An operator and its arguments. {@code size} counts the parts of the whole term. */
public record Apply(Operator operator, SqlType type, List<Term> arguments, int size)
    implements Term {
  /** Substitution can double a term at each step, so a short query could otherwise fill memory. */
  private static final int MAX_SIZE = 200_000;

  public static Apply of(Operator operator, SqlType type, Term... arguments) {
    return of(operator, type, Arrays.asList(arguments));
  }

  public static Apply of(Operator operator, SqlType type, List<? extends Term> arguments) {
    Interruption.check();

    long size = 1;
    for (Term argument : arguments) {
      size += argument instanceof Apply apply ? apply.size : 1;
    }
    if (size > MAX_SIZE) {
      throw new Rejection("an expression is too large");
    }
    return new Apply(operator, type, List.copyOf(arguments), (int) size);
  }

  public Term argument(int index) {
    return arguments.get(index);
  }

  public Apply mapArguments(UnaryOperator<Term> change) {
    List<Term> changed = arguments.stream().map(change).toList();
    return changed.equals(arguments) ? this : of(operator, type, changed);
  }
}
