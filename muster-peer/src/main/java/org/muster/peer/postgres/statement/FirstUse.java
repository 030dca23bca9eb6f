package org.muster.peer.postgres.statement;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.muster.sql.syntax.Lexeme.Kind;

/** Finds the use of a parameter that PostgreSQL reads first, and that decides its type. */
final class FirstUse {
  /** In the order in which they are read, after any WITH queries. */
  private static final List<String> CLAUSES =
      List.of(
          "from",
          "select",
          "where",
          "having",
          "order",
          "group",
          "distinct",
          "offset",
          "limit",
          "window");

  private static final List<String> SET_OPERATIONS = List.of("union", "intersect", "except");

  private FirstUse() {}

  /** Returns its token's index, which lies beyond the statement if the parameter is not used. */
  static int of(SqlText statement, int number) {
    String name = Integer.toString(number);
    Deque<Level> outer = new ArrayDeque<>();
    Level level = new Level();
    for (int index = 0; index < statement.size(); index++) {
      String value = statement.value(index);
      Kind kind = statement.kind(index);
      if (kind == Kind.PARAMETER && value.equals(name)) {
        level.offer(index);
      } else if (kind == Kind.SYMBOL && value.equals("(")) {
        outer.push(level);
        level = new Level();
      } else if (kind == Kind.SYMBOL && value.equals(")") && !outer.isEmpty()) {
        int inner = level.first;
        level = outer.pop();
        level.offer(inner);
        level.leaveDistinctOn();
      } else if (kind == Kind.WORD && mayBeginClause(statement, index)) {
        level.read(value);
      }
    }
    return level.first < 0 ? statement.size() : level.first;
  }

  /** These words are also names, and parts of IS DISTINCT FROM and WITHIN GROUP. */
  private static boolean mayBeginClause(SqlText statement, int index) {
    return !statement.has(index - 1, "as")
        && !statement.has(index - 1, ".")
        && !statement.has(index - 1, "distinct", "from")
        && !statement.has(index - 1, "within", "group")
        && (!statement.has(index, "distinct") || statement.has(index + 1, "on"));
  }

  /** The statement, or what is inside one pair of brackets. */
  private static final class Level {
    private boolean isQuery;
    private int branch;
    private int clause = -1;
    private int first = -1;
    private int rankOfFirst = Integer.MAX_VALUE;

    void read(String word) {
      isQuery |= word.equals("select");
      if (SET_OPERATIONS.contains(word)) {
        branch++;
      } else if (isQuery && CLAUSES.contains(word)) {
        clause = CLAUSES.indexOf(word);
      }
    }

    void leaveDistinctOn() {
      if (clause == CLAUSES.indexOf("distinct")) {
        read("select");
      }
    }

    void offer(int use) {
      int rank = branch * CLAUSES.size() + clause;
      if (use >= 0 && rank < rankOfFirst) {
        first = use;
        rankOfFirst = rank;
      }
    }
  }
}
