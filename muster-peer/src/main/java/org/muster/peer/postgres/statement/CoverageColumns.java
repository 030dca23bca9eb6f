package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.muster.client.Answer;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;

/**
 * Calls such as {@code muster_coverage()} at the end of a question's select list, for dashboards,
 * which read only rows. Their values are known only once the answer is, so they are taken out of
 * the question and added to its rows.
 */
final class CoverageColumns {
  private enum Fact {
    MUSTER_COVERAGE(ValueType.DOUBLE),
    MUSTER_MISSING(ValueType.TEXT),
    MUSTER_WARNINGS(ValueType.TEXT),
    MUSTER_ANSWER_ID(ValueType.TEXT);

    final ValueType type;

    Fact(ValueType type) {
      this.type = type;
    }

    String function() {
      return name().toLowerCase(Locale.ROOT);
    }

    String of(Answer answer) {
      Answer.Manifest manifest = answer.manifest();
      return switch (this) {
        case MUSTER_COVERAGE ->
            Double.toString((double) manifest.covered().size() / manifest.members());
        case MUSTER_MISSING ->
            manifest.missing().stream().map(Answer.Missing::site).collect(joining(","));
        case MUSTER_WARNINGS ->
            answer.warnings().stream().map(Answer.Warning::code).distinct().collect(joining(","));
        case MUSTER_ANSWER_ID -> answer.id();
      };
    }
  }

  private static final int CALL_TOKENS = 3;

  private final List<Fact> facts = new ArrayList<>();
  private final List<ResultColumn> fields = new ArrayList<>();
  private final SqlText question;

  CoverageColumns(SqlText statement) throws SqlError {
    int first = 0;
    while (first < statement.size() && factAt(statement, first).isEmpty()) {
      first++;
    }
    if (first == statement.size()) {
      question = statement;
      return;
    }
    int end = first - 1;
    while (statement.has(end, ",") && factAt(statement, end + 1).isPresent()) {
      end = take(statement, end + 1);
    }
    if (facts.isEmpty() || statement.token(first).depth() != 0 || !statement.has(end, "from")) {
      throw new SqlError(
              State.UNSUPPORTED,
              statement.value(first)
                  + "() can only stand by itself, at the end of the outermost select list.")
          .at(statement.token(first).start() + 1);
    }
    SqlText.Edit edit = statement.edit();
    edit.replace(first - 1, end, "");
    question = edit.result();
  }

  /** Returns the question without the calls. */
  SqlText question() {
    return question;
  }

  List<ResultColumn> fields() {
    return fields;
  }

  List<String> values(Answer answer) {
    return facts.stream().map(fact -> fact.of(answer)).toList();
  }

  /** Removes one call, and returns the index after the call and its alias. */
  private int take(SqlText statement, int call) {
    Fact fact = factAt(statement, call).orElseThrow();
    int next = call + CALL_TOKENS + (statement.has(call + CALL_TOKENS, "as") ? 1 : 0);
    boolean named = statement.isName(next) && !statement.has(next, "from");
    facts.add(fact);
    fields.add(new ResultColumn(named ? statement.value(next) : fact.function(), fact.type));
    return named ? next + 1 : next;
  }

  private static Optional<Fact> factAt(SqlText statement, int index) {
    return Arrays.stream(Fact.values())
        .filter(fact -> statement.has(index, fact.function(), "(", ")"))
        .findFirst();
  }
}
