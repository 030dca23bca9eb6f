package org.muster.peer.postgres.statement;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.peer.postgres.wire.ResultColumn;

/**
 * What a statement gives.
 *
 * @param command such as SELECT or SET
 * @param fields empty for a statement that gives no rows
 * @param rows values in PostgreSQL's text
 */
public record Result(
    String command,
    List<ResultColumn> fields,
    List<List<@Nullable String>> rows,
    Optional<String> notice,
    List<String> warnings) {
  static Result of(String command) {
    return new Result(command, List.of(), List.of(), Optional.empty(), List.of());
  }

  static Result select(List<ResultColumn> fields, List<List<@Nullable String>> rows) {
    return new Result("SELECT", fields, rows, Optional.empty(), List.of());
  }

  Result withNotice(String notice) {
    return new Result(command, fields, rows, Optional.of(notice), warnings);
  }

  Result withWarnings(List<String> others) {
    return new Result(command, fields, rows, notice, others);
  }

  /** About how much memory the rows take. */
  public long bytes() {
    return rows instanceof AnswerRows answer
        ? answer.bytes()
        : rows.stream()
            .flatMap(List::stream)
            .mapToLong(value -> value == null ? 8 : 64 + value.length())
            .sum();
  }

  public String tag(int rowsSent) {
    return command.equals("SELECT") ? "SELECT " + rowsSent : command;
  }
}
