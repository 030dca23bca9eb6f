package org.muster.sql.rewrite;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Equality;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Join.Kind;
import org.muster.sql.tree.Node.Union.Branch;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Splits a join with a list on {@code src_ip <<= l.ip OR dst_ip <<= l.ip} into one join for each
 * alternative (OR-expansion). Each of those can look its matches up, where the whole condition
 * would have to be tested for every pair of rows. The same goes for a join of a site's own rows, as
 * of its flows with its blocklist.
 *
 * <p>An inner join of plain columns at home waits until its rows have been {@linkplain #narrow
 * narrowed} and perhaps grouped, so that this is done once for all the alternatives.
 */
final class SplitAlternativeMatches implements Rule {
  private static final int MOST_ALTERNATIVES = 8;
  private static final int MOST_TESTED_IN_TURN = 32;
  private static final List<Operator> KEYED = List.of(Operator.EQUAL, Operator.IP_IN);

  /** Leaves out the joins that wait. */
  static Node early(Node node) {
    return node instanceof Node.Join join && waits(join)
        ? node
        : new SplitAlternativeMatches().apply(node);
  }

  private static boolean waits(Node.Join join) {
    return join.kind() == Kind.INNER
        && Home.runs(join)
        && Home.isConstant(join.left()) != Home.isConstant(join.right())
        && alternativeMatches(join).filter(SplitAlternativeMatches::comparesColumns).isPresent();
  }

  /** Sites can then mark their rows by a search, which needs no memory. */
  private static boolean comparesColumns(Term either) {
    return either.argumentsOf(Operator.OR).stream()
        .allMatch(
            each -> {
              List<Term> sides = operandsOf(each).toList();
              boolean contains = !each.argumentsOf(Operator.IP_IN).isEmpty();
              return sides.size() == 2
                  && sides.getFirst() instanceof Variable
                  && (sides.getLast() instanceof Variable
                      || (contains
                          && sides.getLast().argumentsOf(Operator.CAST).stream()
                              .anyMatch(Variable.class::isInstance)));
            });
  }

  private static Stream<Term> operandsOf(Term test) {
    return KEYED.stream().flatMap(operator -> test.argumentsOf(operator).stream());
  }

  /**
   * Gives a join that waits only the rows that match, and has it read NULL for a key that does not.
   * Rows that differ only in such a key can then be grouped.
   */
  static Node narrow(Node node) {
    if (!(node instanceof Node.Join join)) {
      return node;
    }
    return alternativeMatches(join)
        .filter(_ -> waits(join))
        .map(either -> narrow(join, either))
        .orElse(node);
  }

  private static Node narrow(Node.Join join, Term either) {
    boolean listIsLeft = Home.isConstant(join.left());
    Node list = ComputeOnce.repeatable(listIsLeft ? join.left() : join.right());
    Node rows = listIsLeft ? join.right() : join.left();
    List<Term> alternatives = either.argumentsOf(Operator.OR);
    List<Term> marks = new ArrayList<>();
    Node marked = mark(new Node.Join(Kind.INNER, rows, list, List.of()), alternatives, marks);
    Map<Variable, Term> columns = Terms.identity(rows.outputs());
    List<Term> narrowed = new ArrayList<>();
    for (Term alternative : alternatives) {
      Term mark = marks.get(narrowed.size());
      Map<Variable, Term> ifMatched = new HashMap<>();
      operandsOf(alternative)
          .filter(rows.outputs()::contains)
          .forEach(
              key -> ifMatched.put((Variable) key, Terms.assign(columns, Terms.onlyIf(mark, key))));
      narrowed.add(alternative.substitute(ifMatched));
    }
    Node matching = new Node.Project(marked.filter(List.of(Terms.or(marks))), columns);
    List<Term> conditions = new ArrayList<>(join.conditions());
    conditions.set(conditions.indexOf(either), Terms.or(narrowed));
    return new Node.Project(
        new Node.Join(Kind.INNER, matching, list, conditions), Terms.identity(join.outputs()));
  }

  /** The condition by which the join is to be split. */
  private static Optional<Term> alternativeMatches(Node.Join join) {
    if (!(isMadeOfLists(join.left()) || isMadeOfLists(join.right()) || joinsOwnRows(join))
        || join.conditions().stream()
            .anyMatch(condition -> isKeyed(join, condition) && !equatesSites(join, condition))) {
      return Optional.empty();
    }
    return join.conditions().stream()
        .filter(condition -> isKeyedInEachCase(join, condition))
        .findFirst();
  }

  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join)) {
      return node;
    }
    Optional<Term> either = alternativeMatches(join);
    if (either.isEmpty()) {
      return node;
    }
    List<Term> common = new ArrayList<>(join.conditions());
    common.remove(either.get());
    // The sides are about to be copied, and every copy must give the same rows.
    Node.Join settled = join.with(repeatable(join.left()), repeatable(join.right()), common);
    List<Term> alternatives = either.get().argumentsOf(Operator.OR);
    return join.kind().onlyTests() ? test(settled, alternatives) : pair(settled, alternatives);
  }

  /** No condition reads the measures of partial groups, so their last bits may differ. */
  private static Node repeatable(Node side) {
    return side instanceof Node.Aggregate groups && groups.step() == Node.Aggregate.Step.PARTIAL
        ? side.mapInputs(SplitAlternativeMatches::repeatable)
        : ComputeOnce.repeatable(side);
  }

  /** Whether the node is an attached list, or a long one that the question spells out. */
  static boolean isList(Node node) {
    return node instanceof Node.ListScan
        || (node instanceof Node.Values values && values.rows().size() > MOST_TESTED_IN_TURN);
  }

  private static boolean isMadeOfLists(Node side) {
    return side.contains(SplitAlternativeMatches::isList) && Home.isConstant(side);
  }

  /** Such a join moves no rows, so splitting it costs only further readings of its sides. */
  private static boolean joinsOwnRows(Node.Join join) {
    return Home.runs(join) && !Home.isConstant(join.left()) && !Home.isConstant(join.right());
  }

  /** At home that leaves every pair. */
  private static boolean equatesSites(Node.Join join, Term condition) {
    List<Term> sides = condition.argumentsOf(Operator.EQUAL);
    return !sides.isEmpty()
        && joinsOwnRows(join)
        && Sets.union(
                Home.siteColumns(join.left()).orElseThrow(),
                Home.siteColumns(join.right()).orElseThrow())
            .containsAll(sides);
  }

  private static boolean isKeyedInEachCase(Node.Join join, Term condition) {
    List<Term> alternatives = condition.argumentsOf(Operator.OR);
    return !alternatives.isEmpty()
        && alternatives.size() <= MOST_ALTERNATIVES
        && alternatives.stream()
            .allMatch(each -> Terms.conjuncts(each).stream().anyMatch(part -> isKeyed(join, part)));
  }

  private static boolean isKeyed(Node.Join join, Term condition) {
    return KEYED.stream()
        .map(condition::argumentsOf)
        .anyMatch(
            sides ->
                !sides.isEmpty()
                    && (Equality.spans(join, sides.getFirst(), sides.getLast())
                        || Equality.spans(join, sides.getLast(), sides.getFirst())));
  }

  /** Marks the left rows once for each alternative, and adds the marks to the list. */
  private static Node mark(Node.Join join, List<Term> alternatives, List<Term> marks) {
    Node rows = join.left();
    for (Term alternative : alternatives) {
      Map<Variable, Variable> renamed = new HashMap<>();
      Node right = Nodes.copy(join.right(), renamed);
      Variable mark = new Variable("matched", SqlType.BOOLEAN, Variety.FEW);
      marks.add(mark);
      rows =
          new Node.Join(Kind.MARK, rows, right, with(join.conditions(), alternative), mark)
              .mapTerms(term -> term.substitute(renamed));
    }
    return rows;
  }

  /** The join has only the other conditions. */
  private static Node test(Node.Join join, List<Term> alternatives) {
    List<Term> marks = new ArrayList<>();
    Node rows = mark(join, alternatives, marks);
    Term any = Terms.or(marks);
    Map<Variable, Term> outputs = Terms.identity(join.left().outputs());
    if (join.mark() != null) {
      outputs.put(join.mark(), any);
    } else {
      rows = rows.filter(List.of(join.kind() == Kind.SEMI ? any : Terms.not(any)));
    }
    return new Node.Project(rows, outputs);
  }

  /** A pair comes from the first alternative that it meets. An outer join adds unmatched rows. */
  private static Node pair(Node.Join join, List<Term> alternatives) {
    List<Branch> branches = new ArrayList<>();
    List<Term> conditions = new ArrayList<>(join.conditions());
    for (Term alternative : alternatives) {
      branches.add(
          branch(
              new Node.Join(Kind.INNER, join.left(), join.right(), with(conditions, alternative)),
              join));
      conditions.add(Terms.not(Terms.coalesce(alternative, Constant.FALSE)));
    }
    if (join.kind() != Kind.INNER) {
      branches.add(
          branch(
              test(
                  new Node.Join(Kind.ANTI, join.left(), join.right(), join.conditions()),
                  alternatives),
              join));
    }
    if (join.kind() == Kind.FULL) {
      branches.add(
          branch(
              test(
                  new Node.Join(Kind.ANTI, join.right(), join.left(), join.conditions()),
                  alternatives),
              join));
    }
    return new Node.Union(join.outputs(), branches);
  }

  /** A copy of the rows, with NULL for those of the join's columns that they lack. */
  private static Branch branch(Node rows, Node.Join join) {
    Map<Variable, Variable> renamed = new HashMap<>();
    Node copy = Nodes.copy(rows, renamed);
    List<Variable> present = rows.outputs();
    return new Branch(
        copy,
        join.outputs().stream()
            .map(
                column ->
                    present.contains(column)
                        ? column.substitute(renamed)
                        : Constant.nullOf(column.type()))
            .toList());
  }

  private static List<Term> with(List<Term> conditions, Term alternative) {
    return Stream.concat(Terms.conjuncts(alternative).stream(), conditions.stream()).toList();
  }
}
