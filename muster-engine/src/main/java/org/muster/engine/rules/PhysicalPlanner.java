package org.muster.engine.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.runtime.Interruption;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.physical.PhysicalPlan;
import org.muster.engine.physical.SiteRow;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.Trees;
import org.muster.engine.rows.Fallback;

/**
 * Turns a stage into a {@link PhysicalPlan}, from its leaves up. Each relation starts as a step of
 * DuckDB's, and passes through all the rules for its kind. No rule looks at rows, so EXPLAIN shows
 * the plan that is run.
 */
public final class PhysicalPlanner {
  /** Gives a better step with the same rows, if it knows one. */
  private interface Rule {
    Optional<Step> apply(Step step, PhysicalPlanner planner);
  }

  private static final Map<Relation.KindCase, Rule[]> RULES =
      new EnumMap<>(
          Maps.toMap(
              EnumSet.allOf(Relation.KindCase.class), kind -> rulesFor(kind).toArray(Rule[]::new)));

  /**
   * A later rule overrides an earlier one, so the general come first, and those that prune inputs
   * last.
   */
  private static List<Rule> rulesFor(Relation.KindCase kind) {
    return switch (kind) {
      case SCAN -> List.of(ScanCopy::plan, ConstantRows::planOwnSite);
      case VALUES -> List.of(ConstantRows::plan);
      case LIST -> List.of(KeptList::plan);
      case FILTER ->
          List.of(FilterRows::plan, KeptList::plan, PartitionTopN::plan, FrequentGroups::plan);
      case PROJECT -> List.of(ProjectRows::plan, KeptList::plan);
      case AGGREGATE -> List.of(HashAggregate::plan, MergeAggregate::plan, KeptList::plan);
      case JOIN ->
          List.of(
              JoinRows::plan,
              BandWithoutBuckets::plan,
              NetworkSearch::plan,
              ListLookUp::plan,
              DynamicFilter::plan,
              BlocklistPrefilter::plan);
      case SORT ->
          List.of(BreakTies::plan, SortRows::plan, TopGroups::plan, TopEstimates::plan, TopN::plan);
      case UNION -> List.of(Concatenate::plan);
      case WINDOW -> List.of(WindowRows::plan);
      case RECEIVE, SHARED, KIND_NOT_SET -> List.of();
    };
  }

  private final Plan plan;
  private final Optional<SiteRow> site;
  private final List<Step> shared = new ArrayList<>();

  private PhysicalPlanner(Plan plan, Optional<SiteRow> site) {
    this.plan = plan;
    this.site = site;
  }

  /** The whole of a stage, as any peer runs it. */
  public static PhysicalPlan plan(Plan plan, int stage) {
    Stream<Relation> outputs =
        stage == plan.getStagesCount() - 1
            ? Stream.concat(
                Stream.of(plan.getResult()),
                Stream.of(plan.getCounterexamples()).filter(_ -> plan.hasCounterexamples()))
            : plan.getExchangesList().stream()
                .filter(exchange -> exchange.getStage() == stage)
                .map(Exchange::getSource);
    Optional<SiteRow> anySite = Optional.of(new SiteRow("", "", "")).filter(_ -> stage == 0);
    return plan(plan, anySite, plan.getStages(stage).getSharedList(), outputs.toList());
  }

  /** Some relations of a stage. The site is absent after the first. */
  public static PhysicalPlan plan(
      Plan plan, Optional<SiteRow> site, List<Relation> shared, List<Relation> outputs) {
    PhysicalPlanner planner = new PhysicalPlanner(plan, site);
    for (Relation relation : shared) {
      planner.shared.add(planner.stepFor(relation));
    }
    return new PhysicalPlan(planner.shared, planner.stepsFor(outputs));
  }

  /** What EXPLAIN says of a stage. */
  public static List<String> explain(Plan plan, int stage) {
    PhysicalPlan physical = plan(plan, stage);
    String inMemory = stage == 0 ? "in memory, or by DuckDB for older rows" : "in memory";
    return Stream.concat(
            Stream.of(
                "Computed " + (physical.inMemory() ? inMemory : "by DuckDB, at least in part")),
            physical.describe().stream().map(line -> "  " + line))
        .toList();
  }

  Exchange exchange(int number) {
    return plan.getExchanges(number);
  }

  Optional<SiteRow> site() {
    return site;
  }

  /** The expression with the site's name written out. */
  Expression named(Expression expression) {
    return site.isPresent() ? Expressions.atSite(expression, site.get().name()) : expression;
  }

  /** What computes a shared relation if the step only reads one, and otherwise the step. */
  Step behind(Step step) {
    return step.relation().hasShared() ? behind(shared.get(step.relation().getShared())) : step;
  }

  /** Plans a projection of a step that has been planned. */
  Step project(Step input, List<Expression> expressions) {
    return stepFor(Trees.project(input.relation(), expressions), List.of(input));
  }

  /** Plans a join of two steps that have been planned. */
  Step join(Join.Kind kind, List<Step> sides, List<Expression> conditions) {
    Join.Builder join =
        Join.newBuilder()
            .setKind(kind)
            .setLeft(sides.getFirst().relation())
            .setRight(sides.getLast().relation())
            .addAllConditions(conditions);
    return stepFor(Relation.newBuilder().setJoin(join).build(), sides);
  }

  private Step stepFor(Relation relation) {
    Interruption.check();
    if (relation.hasReceive()) {
      return ReadExchange.of(relation, plan);
    }
    if (relation.hasShared()) {
      return ReadShared.of(relation, shared);
    }
    return stepFor(relation, stepsFor(RelationTrees.inputs(relation)));
  }

  private List<Step> stepsFor(List<Relation> relations) {
    List<Step> steps = new ArrayList<>(2);
    for (Relation relation : relations) {
      steps.add(stepFor(relation));
    }
    return steps;
  }

  private Step stepFor(Relation relation, List<Step> inputs) {
    Step step = Step.inDuckDb(relation, inputs);
    for (Rule rule : requireNonNull(RULES.get(relation.getKindCase()))) {
      step = apply(rule, step);
    }
    return step;
  }

  private Step apply(Rule rule, Step step) {
    try {
      return rule.apply(step, this).orElse(step);
    } catch (Fallback expressionTooLarge) {
      return step;
    }
  }
}
