package org.muster.sql.functions;

import java.util.List;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.ValueText;
import org.muster.sql.typing.Conversions;

/**
 * The arguments of a call, converted on request to what the function takes.
 *
 * @param now the statement's one instant
 * @param typesOnly whether the statement is bound just for its types, so that NULL may stand for a
 *     value that is yet to come
 */
public record Arguments(String function, List<Term> terms, Constant now, boolean typesOnly) {
  public int size() {
    return terms.size();
  }

  public Term get(int index) {
    return terms.get(index);
  }

  public Term as(int index, SqlType type) {
    try {
      return Conversions.coerce(get(index), type);
    } catch (Rejection rejection) {
      throw new Rejection(
          "argument " + (index + 1) + " of " + function + ": " + rejection.getMessage());
    }
  }

  public Term text(int index) {
    return as(index, SqlType.TEXT);
  }

  /** A timestamp of any kind. A date or a literal becomes one of the given kind. */
  Term timestamp(int index, SqlType otherwise) {
    return as(index, Conversions.timestampOf(otherwise, get(index)));
  }

  /** For a function that PostgreSQL has for both types, of which it prefers timestamptz. */
  Term timestamp(int index) {
    return timestamp(index, SqlType.TIMESTAMPTZ);
  }

  Term integer(int index) {
    return as(index, SqlType.INTEGER);
  }

  public Term number(int index) {
    Term term = Conversions.read(get(index), SqlType.DOUBLE);
    return term.type().isNumber() ? term : as(index, SqlType.DOUBLE);
  }

  /** An address or a network. */
  Term address(int index) {
    Term term = Conversions.read(get(index), SqlType.INET);
    return term.type().isAddress() ? term : as(index, SqlType.INET);
  }

  /**
   * An argument whose value the planner must know.
   *
   * @param standIn any valid value, which serves to find the types while there is none
   */
  public Constant constant(int index, SqlType type, String standIn) {
    if (Folding.fold(as(index, type)) instanceof Constant constant
        && (typesOnly || !constant.isNull())) {
      return constant.isNull() ? ValueText.parse(standIn, type) : constant;
    }
    throw new Rejection("argument " + (index + 1) + " of " + function + " must be a constant");
  }

  String constantText(int index, String standIn) {
    return constant(index, SqlType.TEXT, standIn).asText();
  }
}
