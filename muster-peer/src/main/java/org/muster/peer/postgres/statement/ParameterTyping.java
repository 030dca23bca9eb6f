package org.muster.peer.postgres.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.syntax.Lexeme;
import org.muster.sql.tree.SqlType;

/**
 * Writes parameters as literals that mean what the parameters would in PostgreSQL.
 *
 * <p>A quoted literal takes its type from its own place, which mostly does. But a parameter has the
 * type of its first use everywhere, and a time's offset counts or not by that type. In those cases
 * the planner is asked for the types, and the literals state them.
 */
final class ParameterTyping {
  private final SqlText statement;
  private final List<Integer> oids;
  private final List<@Nullable String> texts;
  private final Multiset<Integer> uses = HashMultiset.create();

  ParameterTyping(SqlText statement, List<Integer> oids, List<@Nullable String> texts)
      throws SqlError {
    // The planner reads a value at each use, so it must not be given more than a statement can
    // hold.
    SqlText.checkLength(statement.boundLength(texts.stream().map(String::valueOf).toList()));
    this.oids = new ArrayList<>(oids);
    this.texts = new ArrayList<>(texts);
    SqlText.Edit edit = statement.edit();
    for (int index = 0; index < statement.size(); index++) {
      if (statement.kind(index) == Lexeme.Kind.PARAMETER) {
        int number = Integer.parseInt(statement.value(index));
        // One that is sent as text is read anew in each place, so each needs a type of its own.
        if (uses.contains(number) && oids.get(number - 1) != 0 && hasOffset(number)) {
          number = copyOf(number);
          edit.replace(index, index + 1, "$" + number);
        }
        uses.add(number);
      }
    }
    this.statement = edit.result();
  }

  private int copyOf(int number) {
    oids.add(oids.get(number - 1));
    texts.add(texts.get(number - 1));
    return oids.size();
  }

  SqlText bind(Interpreter interpreter, List<AttachedList> lists) throws SqlError {
    List<String> literals = new ArrayList<>();
    Map<Integer, Optional<String>> open = new HashMap<>();
    for (int number = 1; number <= oids.size(); number++) {
      int oid = oids.get(number - 1);
      if ((isRepeated(number) || hasOffset(number)) && ParameterLiterals.castOf(oid).isEmpty()) {
        open.put(number, withoutOffset(number));
        literals.add("$" + number);
      } else {
        boolean isLocal =
            oid == ValueType.TIMESTAMP.oid() || oid == ValueType.TIMESTAMP_ARRAY.oid();
        Optional<String> text = isLocal ? withoutOffset(number) : text(number);
        literals.add(ParameterLiterals.of(oid, text.orElse(null)));
      }
    }
    Map<Integer, SqlType> types =
        open.isEmpty() ? Map.of() : interpreter.parameterTypes(with(literals), lists, open);
    for (int number : open.keySet()) {
      literals.set(number - 1, literal(number, types.getOrDefault(number, SqlType.TEXT)));
    }
    return with(literals);
  }

  private String literal(int number, SqlType type) {
    SqlType scalar = Objects.requireNonNullElse(type.element(), type);
    boolean isLocal = scalar.equals(SqlType.LOCAL_TIMESTAMP);
    String literal =
        (isLocal ? withoutOffset(number) : text(number)).map(SqlText::quote).orElse("NULL");
    // This port calls the tables' times timestamptz, so beside them an offset counts.
    if (scalar.isTimestamp() && !isLocal && hasOffset(number)) {
      String brackets = type.element() == null ? "" : "[]";
      // The type decides which way AT TIME ZONE converts, so the client's zone must not change it.
      return ParameterLiterals.cast(literal, "timestamptz" + brackets)
          + (scalar.equals(SqlType.TIMESTAMP) ? "::timestamp" + brackets : "");
    }
    if (!isRepeated(number) || scalar.equals(SqlType.TEXT)) {
      return literal;
    }
    return ParameterLiterals.cast(literal, type.toString());
  }

  private SqlText with(List<String> literals) throws SqlError {
    SqlText.checkLength(statement.boundLength(literals));
    return statement.bind(literals);
  }

  private boolean isRepeated(int number) {
    return oids.get(number - 1) == 0 && uses.count(number) > 1;
  }

  private boolean hasOffset(int number) {
    return uses.contains(number) && text(number).filter(TimeOffsets::hasOffset).isPresent();
  }

  private Optional<String> withoutOffset(int number) {
    return text(number).map(TimeOffsets::withoutOffset);
  }

  private Optional<String> text(int number) {
    return Optional.ofNullable(texts.get(number - 1));
  }
}
