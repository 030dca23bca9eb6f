package org.muster.peer.postgres.statement;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.muster.client.Answer;
import org.muster.peer.api.AnswerChain;
import org.muster.peer.postgres.wire.ResultColumn;
import org.muster.peer.postgres.wire.SqlError;
import org.muster.peer.postgres.wire.SqlError.State;
import org.muster.peer.postgres.wire.ValueType;
import org.muster.sql.lists.AnswerReferences;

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

    String of(Answer answer, Set<String> members, Set<String> missing) {
      return switch (this) {
        case MUSTER_COVERAGE ->
            Double.toString((double) (members.size() - missing.size()) / members.size());
        case MUSTER_MISSING -> String.join(",", missing);
        case MUSTER_WARNINGS ->
            answer.warnings().stream().map(Answer.Warning::code).distinct().collect(joining(","));
        case MUSTER_ANSWER_ID -> answer.id();
      };
    }

    boolean tellsOfALack(Answer answer, Set<String> missing) {
      return switch (this) {
        case MUSTER_COVERAGE, MUSTER_MISSING -> !missing.isEmpty();
        case MUSTER_WARNINGS -> !answer.warnings().isEmpty();
        case MUSTER_ANSWER_ID -> false;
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

  /** Whether the values depend on which sites the answer's sources lacked. */
  boolean needsSourcesOf(Answer answer) {
    return (facts.contains(Fact.MUSTER_COVERAGE) || facts.contains(Fact.MUSTER_MISSING))
        && !AnswerReferences.idsIn(answer.sql()).isEmpty();
  }

  /**
   * A site counts as missing if any of the sources lacks it. If no row could tell the client of a
   * lack that it has asked about, an error does.
   */
  Result addTo(JsonTable rows, AnswerChain sources) throws SqlError {
    Answer answer = rows.answer();
    Set<String> missing = new TreeSet<>(sources.missing());
    answer.manifest().missing().forEach(site -> missing.add(site.site()));
    Set<String> members = new HashSet<>(Sets.union(sources.members(), missing));
    answer.manifest().covered().forEach(site -> members.add(site.site()));
    List<String> values = facts.stream().map(fact -> fact.of(answer, members, missing)).toList();
    Result result = AnswerRows.of(rows, fields, values);
    if (rows.count() == 0
        && !question.has(question.size() - 2, "limit", "0")
        && facts.stream().anyMatch(fact -> fact.tellsOfALack(answer, missing))) {
      throw new SqlError(
              State.EMPTY_AND_PARTIAL,
              "No rows, but that is no all-clear: the answer %s. %s"
                  .formatted(result.notice().orElse(""), String.join(" ", result.warnings()))
                  .strip())
          .withHint("To get an empty result all the same, do not select its coverage or warnings.");
    }
    return result;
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
