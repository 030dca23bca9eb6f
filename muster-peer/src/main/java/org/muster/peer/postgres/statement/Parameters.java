package org.muster.peer.postgres.statement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.syntax.ArraySyntax;
import org.muster.sql.syntax.Lexeme;
import org.muster.sql.syntax.Rejection;

/**
 * The parameters of one execution of a statement. Most become literals in its text. A long array in
 * {@code ANY ($1)} or {@code ALL ($1)} becomes the attached list {@code parameter_1} instead, since
 * the text goes to every site with every question, and a list only once.
 */
public final class Parameters {
  private static final int LONGEST_WRITTEN_ARRAY = 1_000;

  /**
   * Where an array parameter stands: from one token to just before another.
   *
   * @param cast the type to which its elements are cast there
   */
  private record Use(int from, int until, Optional<String> cast) {}

  private final List<Integer> types;
  private final List<@Nullable String> texts = new ArrayList<>();
  private final Map<String, AttachedList> lists = new LinkedHashMap<>();

  public Parameters(List<Integer> types) {
    this.types = types;
  }

  /** Takes the value of the next parameter. */
  public void add(byte @Nullable [] value, boolean isBinary) throws SqlError {
    texts.add(
        value == null ? null : ParameterLiterals.textOf(types.get(texts.size()), value, isBinary));
  }

  /** The statement with subqueries in the place of long arrays. Its other parameters remain. */
  private SqlText attachLongArrays(SqlText statement, Interpreter interpreter) throws SqlError {
    SqlText.Edit edit = statement.edit();
    try {
      for (int index = 0; index < statement.size(); index++) {
        Optional<Use> use = searchAt(statement, index);
        int number = use.isEmpty() ? 0 : Integer.parseInt(statement.value(index));
        String text = number == 0 ? null : texts.get(number - 1);
        if (text == null) {
          continue;
        }
        Interruption.check();
        String name = "parameter_" + number;
        Optional<String> cast = use.orElseThrow().cast();
        if (!lists.containsKey(name)) {
          List<Optional<String>> elements = ArraySyntax.elementsOf(text);
          if (elements.size() > LONGEST_WRITTEN_ARRAY) {
            Optional<String> stated = elementType(types.get(number - 1)).or(() -> cast);
            String type =
                stated.isPresent() ? stated.get() : typeInUse(statement, number, interpreter);
            lists.put(name, listOf(name, elements, type));
          }
        }
        if (lists.containsKey(name)) {
          String value = cast.map(type -> "CAST(value AS " + type + ")").orElse("value");
          edit.replace(use.get().from(), use.get().until(), "SELECT " + value + " FROM " + name);
        }
      }
      Attachments.check(lists());
    } catch (Rejection | IllegalArgumentException unusable) {
      throw new SqlError(State.INVALID_VALUE, "An array cannot be used: " + unusable.getMessage());
    }
    return edit.result();
  }

  /** The statement with a literal or a list in the place of each parameter. */
  public SqlText bind(SqlText statement, Interpreter interpreter) throws SqlError {
    return new ParameterTyping(attachLongArrays(statement, interpreter), types, texts)
        .bind(interpreter, lists());
  }

  /** The statement with a NULL of the right type in the place of each parameter. */
  public static SqlText withNulls(SqlText statement, List<Integer> types, Interpreter interpreter)
      throws SqlError {
    SqlText described =
        Catalogue.covers(statement)
            ? CatalogueParameters.withStandIns(statement, types)
            : statement;
    return new ParameterTyping(described, types, Collections.nCopies(types.size(), null))
        .bind(interpreter, List.of());
  }

  public AnswerParameters answersIn(SqlText statement) {
    return AnswerParameters.of(statement, texts);
  }

  public List<AttachedList> lists() {
    return List.copyOf(lists.values());
  }

  /**
   * Finds {@code $1}, {@code $1::type[]} or {@code CAST($1 AS type[])}, as all that ANY or ALL
   * searches.
   */
  private static Optional<Use> searchAt(SqlText statement, int index) {
    if (statement.kind(index) != Lexeme.Kind.PARAMETER) {
      return Optional.empty();
    }
    Use use = new Use(index, index + 1, Optional.empty());
    int type = index + (statement.has(index + 1, ":", ":") ? 3 : 2);
    if (statement.kind(type) == Lexeme.Kind.WORD && statement.has(type + 1, "[", "]")) {
      boolean isCall = statement.has(index - 2, "cast", "(") && statement.has(index + 1, "as");
      use =
          new Use(
              isCall ? index - 2 : index,
              type + (isCall ? 4 : 3),
              Optional.of(statement.value(type)));
    }
    boolean isSearched =
        List.of("any", "some", "all").contains(statement.value(use.from() - 2))
            && statement.has(use.from() - 1, "(")
            && statement.has(use.until(), ")");
    return isSearched ? Optional.of(use) : Optional.empty();
  }

  /**
   * An array that is sent as texts has the type that the question gives it, as a short one does.
   */
  private String typeInUse(SqlText statement, int number, Interpreter interpreter) throws SqlError {
    List<Integer> declared =
        types.stream().map(oid -> ParameterLiterals.castOf(oid).isPresent() ? oid : 0).toList();
    SqlText written = withPlainValues(answersIn(statement).writeInto(statement));
    return elementType(interpreter.describeParameters(written, declared).get(number - 1))
        .orElse("text");
  }

  /**
   * Writes out the parameters but for searched arrays and those that need {@link ParameterTyping}.
   */
  private SqlText withPlainValues(SqlText statement) throws SqlError {
    List<String> literals = new ArrayList<>(Collections.nCopies(types.size(), ""));
    for (int place = 0; place < statement.size(); place++) {
      if (statement.kind(place) == Lexeme.Kind.PARAMETER) {
        int index = Integer.parseInt(statement.value(place)) - 1;
        String text = texts.get(index);
        boolean isPlain =
            literals.get(index).isEmpty()
                && searchAt(statement, place).isEmpty()
                && text != null
                && !TimeOffsets.hasOffset(text);
        literals.set(
            index, isPlain ? ParameterLiterals.of(types.get(index), text) : "$" + (index + 1));
      }
    }
    SqlText.checkLength(statement.boundLength(literals));
    return statement.bind(literals);
  }

  private static Optional<String> elementType(int oid) {
    return ValueType.withOid(oid)
        .flatMap(ValueType::element)
        .flatMap(ParameterLiterals::castTarget);
  }

  private static AttachedList listOf(String name, List<Optional<String>> elements, String type) {
    boolean ignoresOffsets = type.equals("timestamp");
    List<List<@Nullable String>> rows =
        elements.stream()
            .map(element -> ignoresOffsets ? element.map(TimeOffsets::withoutOffset) : element)
            .map(element -> Collections.<@Nullable String>singletonList(element.orElse(null)))
            .toList();
    return AttachedList.of(name, List.of(new AttachedList.Column("value", type)), rows);
  }
}
