package org.muster.peer.postgres.statement;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.ValueType;

/** Plans a statement without asking it, to learn the types that its parameters must have. */
interface Critic {
  /** No type but text can read this, so the objection to it names the type that is expected. */
  String PROBE = "'parameter under test'";

  /** A probe that has become a text before it is cast says nothing of the parameter's own type. */
  Pattern OBJECTION_TO_PROBE =
      Pattern.compile("(?<!the text cannot be cast: )" + PROBE + " is not a valid ([a-z]+)");

  /** Why the planner would reject the statement, if it would. */
  Optional<String> objectionTo(SqlText statement) throws SqlError;

  /** The type as which the statement reads {@link #PROBE}, unless that is text or an array. */
  default Optional<ValueType> typeOfProbe(SqlText statement) throws SqlError {
    return typeNamedIn(objectionTo(statement));
  }

  static Optional<ValueType> typeNamedIn(Optional<String> objection) {
    return objection
        .map(OBJECTION_TO_PROBE::matcher)
        .filter(Matcher::find)
        .map(
            found ->
                switch (found.group(1)) {
                  case "boolean" -> ValueType.BOOLEAN;
                  case "integer" -> ValueType.INTEGER;
                  case "bigint" -> ValueType.BIGINT;
                  case "numeric" -> ValueType.NUMERIC;
                  case "double" -> ValueType.DOUBLE;
                  case "date" -> ValueType.DATE;
                  case "timestamp" -> ValueType.TIMESTAMP;
                  case "interval" -> ValueType.INTERVAL;
                  case "inet" -> ValueType.INET;
                  case "cidr" -> ValueType.CIDR;
                  default -> null;
                });
  }
}
