package org.muster.sql.bind;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Rows that the query spells out, with a column that numbers them as they were written. SQL leaves
 * their order open, but PostgreSQL's string_agg keeps it, and people count on that.
 */
record WrittenOrder(Node rows, Variable position) {
  /** Empty unless the rows come from one table of constants, with no join or grouping. */
  static Optional<WrittenOrder> of(Node rows) {
    return switch (rows) {
      case Node.Values values when values.rows().size() > 1 -> Optional.of(numbered(values));
      case Node.Filter filter ->
          of(filter.input())
              .map(below -> new WrittenOrder(filter.mapInputs(_ -> below.rows), below.position));
      case Node.Project project -> of(project.input()).map(below -> below.through(project));
      default -> Optional.empty();
    };
  }

  private static WrittenOrder numbered(Node.Values values) {
    Variable position = new Variable("position", SqlType.INTEGER, Variety.SOME);
    List<List<Constant>> rows =
        IntStream.range(0, values.rows().size())
            .mapToObj(row -> append(values.rows().get(row), Constant.integer(row)))
            .toList();
    return new WrittenOrder(new Node.Values(append(values.outputs(), position), rows), position);
  }

  private WrittenOrder through(Node.Project project) {
    Map<Variable, Term> assignments = Terms.identity(List.of(position));
    assignments.putAll(project.assignments());
    return new WrittenOrder(new Node.Project(rows, assignments), position);
  }

  private static <T> List<T> append(List<T> list, T last) {
    return ImmutableList.<T>builder().addAll(list).add(last).build();
  }
}
