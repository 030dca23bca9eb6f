package org.muster.sql.tree;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;

/** A typed expression over the columns of one row. */
public sealed interface Term permits Variable, Constant, Apply {
  SqlType type();

  /** Replaces the outermost parts for which the function gives something. */
  default Term replace(Function<Term, @Nullable Term> replacement) {
    Term replaced = replacement.apply(this);
    if (replaced != null) {
      return replaced;
    }
    return this instanceof Apply apply
        ? apply.mapArguments(argument -> argument.replace(replacement))
        : this;
  }

  default Term substitute(Map<? extends Term, ? extends Term> definitions) {
    return replace(part -> part instanceof Variable ? definitions.get(part) : null);
  }

  default Set<Variable> variables() {
    return Terms.variables(List.of(this));
  }

  /** Whether this reads no columns but these. */
  default boolean readsOnly(Collection<Variable> columns) {
    return columns.containsAll(variables());
  }

  /** The arguments, if this applies that operator; otherwise none. */
  default List<Term> argumentsOf(Operator operator) {
    return this instanceof Apply apply && apply.operator() == operator
        ? apply.arguments()
        : List.of();
  }

  default boolean is(Operator operator) {
    return this instanceof Apply apply && apply.operator() == operator;
  }
}
