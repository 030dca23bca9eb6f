package org.muster.sql.rewrite;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.Variable;

/** Applies the rules, in phases. */
public final class Optimizer {
  /** Every step leaves a correct plan, so it is safe to stop early if the rules ever disagree. */
  private static final int MAX_ROUNDS = 40;

  private static final List<Rule> TIDYING =
      List.of(new SimplifyTerms(), new MergeProjects(), new RemoveRedundantAggregate());

  private static final List<Rule> FILTERING =
      ImmutableList.<Rule>builder()
          .addAll(TIDYING)
          .add(
              new PushFilter(),
              new PushFilterIntoJoin(),
              new PushJoinConditions(),
              new JoinAtHomeFirst())
          .build();

  private Optimizer() {}

  /**
   * The first steps for a bound query. They leave it simplified, with any ranking in it laid bare,
   * and that is the form in which hints are looked for.
   */
  public static QueryTree prepare(QueryTree query) {
    QueryTree refined =
        RefineInexactNumerics.refine(query.withRoot(KeepSignOfRoundedZero.apply(query.root())));
    return prepareShared(refined.withRoot(ComputeOnce.share(refined.root(), refined.columns())));
  }

  /** Takes a computation's tree through all the steps, for readers that need only these columns. */
  public static Node optimizeComputation(Node root, List<Variable> columns) {
    return optimize(prepareShared(new QueryTree(root, columns, List.of()))).root();
  }

  private static QueryTree prepareShared(QueryTree query) {
    Node node = simplify(query).root();
    if (node.contains(SplitAlternativeMatches::isList)) {
      node = simplify(query.withRoot(upward(node, SplitAlternativeMatches::early))).root();
    }
    node = once(node, new JoinToTotals());
    node = once(node, new TotalRowsRatherThanGroups());
    return query.withRoot(once(node, new TakeFirstRowsEarly()));
  }

  /**
   * Moves filters down, drops unused columns, and frees a ranking from the ranks and totals that
   * are shown with it. Other joins and aggregates stay as they were written.
   */
  public static QueryTree simplify(QueryTree query) {
    Node node = filterEarly(query.root(), query.columns());
    node = once(node, new JoinToTotals());
    node = once(node, new TotalRowsRatherThanGroups());
    node = once(node, new TakeFirstRowsEarly());
    return query.withRoot(node);
  }

  /** Moves filters down, and drops all that these columns do not need. */
  static Node filterEarly(Node root, List<Variable> columns) {
    Node node = root;
    for (int pass = 0; pass < 2; pass++) {
      node = PruneColumns.prune(repeat(node, FILTERING), columns);
    }
    return node;
  }

  /** Rewrites a prepared query so that less leaves the sites. */
  public static QueryTree optimize(QueryTree query) {
    Node node = once(query.root(), new TestBeforeJoining());
    node = once(node, new CompareWithExtremes());
    node = once(node, new TestRowsRatherThanExtremes());
    node = upward(node, new SearchEndsOfBuckets());
    node = upward(node, new KeepLocalExtremes());
    node = upward(node, new CutOffAtOwnMatches());
    node = upward(node, new CutOffAtOwnLeaders());
    node = upward(node, new JoinOnCoarseTimes());
    node = once(node, new RestrictToListedRows());
    node = repeat(node, List.of(new PushListTestThroughAggregate(), new MergeProjects()));
    node = CentreCovariances.centre(node);
    node = once(node, new ExpandOrderStatistics());
    node = once(node, new CountValuesRatherThanGroups());
    node = once(node, new SplitDistinctAggregates());
    node = once(node, new SendBucketsAsBits());
    node = upward(node, new DropOwnMatches());
    node = once(node, new TestGroupsRatherThanRows());
    node = once(node, new CountSitesBelowJoin());
    node = upward(node, new MatchNetworksBeforeListings());
    node = upward(node, SplitAlternativeMatches::narrow);
    node = once(node, new PushAggregateThroughJoin());
    node = upward(node, new SplitAlternativeMatches());
    return query.withRoot(narrow(node, query.columns()));
  }

  /** Tidies a tree that will run in one place, and gives the same columns. */
  public static Node tidy(Node node) {
    return PruneColumns.prune(repeat(node, TIDYING), node.outputs());
  }

  @SuppressWarnings("ReferenceEquality")
  private static Node repeat(Node root, List<Rule> rules) {
    Node node = root;
    for (int round = 0; round < MAX_ROUNDS; round++) {
      Node before = node;
      node = once(node, top -> applyAll(top, rules));
      if (node == before) {
        break;
      }
    }
    return node;
  }

  private static Node applyAll(Node top, List<Rule> rules) {
    Node node = top;
    for (Rule rule : rules) {
      node = rule.apply(node);
    }
    return node;
  }

  /** Drops the columns of an optimized tree that are not needed, and moves no filter. */
  static Node narrow(Node node, List<Variable> columns) {
    return PruneColumns.prune(
        repeat(node, List.of(new SimplifyTerms(), new MergeProjects())), columns);
  }

  /** From the bottom up, so the rule never sees what it has made. */
  static Node upward(Node node, Rule rule) {
    return rule.apply(node.mapInputs(input -> upward(input, rule)));
  }

  /** From the top down, so the rule also sees what it has just put below a node. */
  private static Node once(Node node, Rule rule) {
    return rule.apply(node).mapInputs(input -> once(input, rule));
  }
}
