package org.muster.sql.rewrite;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand.Comparison;
import org.muster.sql.tree.Variable;

/**
 * Decides, from a simplified tree without its window, whether a sweep finds all. That takes two
 * things. More records may only give more rows, so that all times together find whatever a window
 * would. And a row may need only one entry of a list, so that the new entries can be sought alone.
 */
final class SweepProof {
  private final Node root;
  private final Set<String> sought = new TreeSet<>();
  private final Set<String> readOtherwise = new TreeSet<>();
  private final Set<String> exceptions = new TreeSet<>();
  private final Map<Variable, Aggregation> measures = new HashMap<>();

  /** The columns that are computed from several rows. */
  private final Set<Variable> summaries = new HashSet<>();

  private boolean isMonotone = true;
  private boolean hasThreshold;

  SweepProof(Node root) {
    this.root = root;
    findScans(root, true, new HashSet<>());
    checkTests(root);
  }

  /** The lists whose entries can be sought alone. */
  Set<String> sweepable() {
    return Set.copyOf(
        Sets.filter(
            sought,
            list ->
                isMonotone
                    && !readOtherwise.contains(list)
                    && !exceptions.contains(list)
                    && entriesNeeded(root, list, new HashMap<>()) == 1));
  }

  /** All lists but those whose entries only rule rows out. */
  Set<String> mayFindRows() {
    return Set.copyOf(Sets.union(sought, readOtherwise));
  }

  /** Whether one record is enough to give a row, whatever else its window has. */
  boolean isPerRecord() {
    return isMonotone && !hasThreshold && logsNeeded(root) == 1;
  }

  /**
   * @param isSought whether more rows of this node can only give the query more matches
   * @param asserted the columns that a filter above wants to be true
   */
  private void findScans(Node node, boolean isSought, Set<Variable> asserted) {
    switch (node) {
      case Node.ListScan scan -> (isSought ? sought : readOtherwise).add(scan.list().getName());
      case Node.Scan scan -> isMonotone &= isSought || !scan.definition().isLog();
      case Node.Join join -> {
        join.conditions().forEach(condition -> noteAsserted(condition, asserted));
        findScans(join.left(), isSought && join.kind() != Node.Join.Kind.FULL, asserted);
        if (isSought && join.kind() == Node.Join.Kind.ANTI && isPlainList(join.right())) {
          exceptions.add(listOf(join.right()));
        } else {
          boolean needsMatch = join.kind().needsMatch() || asserted.contains(join.mark());
          findScans(join.right(), isSought && needsMatch, asserted);
        }
      }
      case Node.Filter filter -> {
        noteAsserted(filter.condition(), asserted);
        findScans(filter.input(), isSought, asserted);
      }
      default -> node.inputs().forEach(input -> findScans(input, isSought, asserted));
    }
  }

  private static boolean isPlainList(Node node) {
    return node instanceof Node.ListScan
        || (node.inputs().size() == 1 && isPlainList(node.inputs().getFirst()));
  }

  private static String listOf(Node plain) {
    return plain instanceof Node.ListScan scan
        ? scan.list().getName()
        : listOf(plain.inputs().getFirst());
  }

  private static void noteAsserted(Term condition, Set<Variable> asserted) {
    if (condition instanceof Variable column) {
      asserted.add(column);
    } else if (condition instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      call.arguments().forEach(part -> noteAsserted(part, asserted));
    }
  }

  private void checkTests(Node node) {
    node.inputs().forEach(this::checkTests);
    switch (node) {
      case Node.Project project -> project.assignments().forEach(this::derive);
      case Node.Union union ->
          union.branches().forEach(branch -> union.definitions(branch).forEach(this::derive));
      case Node.Window window -> summaries.addAll(window.functions().keySet());
      case Node.Sort sort -> isMonotone &= sort.keepsAllRows() || !readsData(sort);
      case Node.Join join -> isMonotone &= join.conditions().stream().noneMatch(this::isSummary);
      case Node.Aggregate groups -> {
        isMonotone &= groups.keys().values().stream().noneMatch(this::isSummary);
        if (readsData(groups)) {
          measures.putAll(groups.measures());
          summaries.addAll(groups.measures().keySet());
        }
      }
      case Node.Filter filter when isSummary(filter.condition()) -> {
        hasThreshold = true;
        isMonotone &=
            isThreshold(filter.condition())
                && filter.input() instanceof Node.Aggregate groups
                && matchesWholeGroups(groups.input(), Set.copyOf(groups.keys().values()));
        if (filter.input() instanceof Node.Aggregate groups) {
          noteCountedLists(groups);
        }
      }
      default -> {}
    }
  }

  private void derive(Variable column, Term value) {
    if (isSummary(value)) {
      summaries.add(column);
    }
  }

  private boolean isSummary(Term term) {
    return term.variables().stream().anyMatch(summaries::contains);
  }

  /** Whether further rows in a group can never make the test false. */
  private boolean isThreshold(Term condition) {
    if (condition instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      return call.arguments().stream().allMatch(part -> !isSummary(part) || isThreshold(part));
    }
    return Comparison.of(condition)
        .map(test -> test.first() instanceof Constant ? test.withFirst(test.second()) : test)
        .filter(test -> test.second() instanceof Constant)
        .filter(test -> passesWithMore(uncast(test.first()), test.operator()))
        .isPresent();
  }

  private boolean passesWithMore(Term value, Operator test) {
    Aggregation measure = measures.get(value);
    boolean wantsMore = test == Operator.GREATER || test == Operator.GREATER_OR_EQUAL;
    return measure != null
        && measure.arguments().stream().noneMatch(this::isSummary)
        && switch (measure.kind()) {
          case COUNT, MAX -> wantsMore;
          // No column of a log is negative, though one that is computed may be.
          case SUM -> wantsMore && isStored(uncast(measure.arguments().getFirst()));
          case MIN -> !wantsMore;
          default -> false;
        };
  }

  private boolean isStored(Term term) {
    return root.contains(node -> node instanceof Node.Scan && node.outputs().contains(term));
  }

  private static Term uncast(Term term) {
    return term.is(Operator.CAST) ? uncast(term.argumentsOf(Operator.CAST).getFirst()) : term;
  }

  /** Otherwise a group could reach its threshold only with old and new entries together. */
  private static boolean matchesWholeGroups(Node node, Set<Term> keys) {
    if (node instanceof Node.Join join
        && join.kind() != Node.Join.Kind.ANTI
        && join.inputs().stream().anyMatch(side -> logsNeeded(side) == 0 && readsData(side))) {
      Set<Variable> compared = Terms.variables(join.conditions());
      if (join.inputs().stream()
          .noneMatch(
              side -> keys.containsAll(Sets.intersection(compared, Set.copyOf(side.outputs()))))) {
        return false;
      }
    }
    return node.inputs().stream().allMatch(input -> matchesWholeGroups(input, keys));
  }

  /** A threshold that counts entries, or their values, may need old and new ones together. */
  private void noteCountedLists(Node.Aggregate groups) {
    if (logsNeeded(groups) == 0
        || groups.measures().values().stream()
            .filter(Aggregation::distinct)
            .flatMap(measure -> Terms.variables(measure.arguments()).stream())
            .anyMatch(column -> !isStored(column))) {
      readOtherwise.addAll(
          Sets.filter(sought, list -> entriesNeeded(groups, list, new HashMap<>()) > 0));
    }
  }

  /** How many of a list's entries one row may need. */
  private static int entriesNeeded(Node node, String list, Map<Variable, Integer> marks) {
    List<Integer> inputs =
        node.inputs().stream().map(input -> entriesNeeded(input, list, marks)).toList();
    int tested = node.terms().stream().mapToInt(term -> entriesNeeded(term, marks)).sum();
    return switch (node) {
      case Node.ListScan scan -> scan.list().getName().equals(list) ? 1 : 0;
      case Node.Union _ -> inputs.stream().reduce(0, Math::max);
      case Node.Join join when join.mark() != null -> {
        marks.put(join.mark(), inputs.getLast());
        yield inputs.getFirst() + tested;
      }
      default -> inputs.stream().reduce(tested, Integer::sum);
    };
  }

  private static int entriesNeeded(Term term, Map<Variable, Integer> marks) {
    if (term instanceof Apply call) {
      IntStream parts = call.arguments().stream().mapToInt(part -> entriesNeeded(part, marks));
      return call.is(Operator.OR) ? parts.max().orElse(0) : parts.sum();
    }
    return term instanceof Variable column ? marks.getOrDefault(column, 0) : 0;
  }

  private static int logsNeeded(Node node) {
    IntStream inputs = node.inputs().stream().mapToInt(SweepProof::logsNeeded);
    return switch (node) {
      case Node.Scan scan -> scan.definition().isLog() ? 1 : 0;
      case Node.Union _ -> inputs.max().orElse(0);
      default -> inputs.sum();
    };
  }

  private static boolean readsData(Node node) {
    return node.contains(each -> each instanceof Node.Scan || each instanceof Node.ListScan);
  }
}
