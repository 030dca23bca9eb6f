package org.muster.peer.postgres.statement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.core.runtime.Interruption;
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
    return inReadingOrder(statement, Set.of(number)).stream().findFirst().orElse(statement.size());
  }

  /** The index of each of these parameters' first use, in the order in which they are read. */
  static List<Integer> inReadingOrder(SqlText statement, Set<Integer> numbers) {
    Interruption.check();
    Deque<Level> outer = new ArrayDeque<>();
    Level level = new Level();
    for (int index = 0; index < statement.size(); index++) {
      String value = statement.value(index);
      Kind kind = statement.kind(index);
      if (kind == Kind.PARAMETER && numbers.contains(Integer.parseInt(value))) {
        level.offer(List.of(index));
      } else if (kind == Kind.SYMBOL && value.equals("(")) {
        outer.push(level);
        level = new Level();
      } else if (kind == Kind.SYMBOL && value.equals(")") && !outer.isEmpty()) {
        List<Integer> inner = level.firstUses(statement);
        level = outer.pop();
        level.offer(inner);
        level.leaveDistinctOn();
      } else if (kind == Kind.WORD && mayBeginClause(statement, index)) {
        level.read(value);
      }
    }
    return level.firstUses(statement);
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
    private final SortedMap<Integer, List<Integer>> usesByRank = new TreeMap<>();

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

    void offer(List<Integer> uses) {
      usesByRank
          .computeIfAbsent(branch * CLAUSES.size() + clause, _ -> new ArrayList<>())
          .addAll(uses);
    }

    List<Integer> firstUses(SqlText statement) {
      Set<String> seen = new HashSet<>();
      List<Integer> firsts = new ArrayList<>();
      for (List<Integer> uses : usesByRank.values()) {
        for (int use : uses) {
          if (seen.add(statement.value(use))) {
            firsts.add(use);
          }
        }
      }
      return firsts;
    }
  }
}
