package org.muster.sql.filter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.sql.filter.Dependence.Kind;

/**
 * Decides whether a plan gives the same result when sites withhold the rows of some addresses,
 * provided that none of those addresses is at more than some number of sites. It follows the rows
 * from the sites to the result. The rows of each address must stay apart from all others until a
 * test of its number of sites has dropped them.
 */
final class DependenceAnalysis {
  private final Plan plan;
  private final SiteCount count;
  private final long leastThreshold;
  private final Map<Integer, Dependence> received = new HashMap<>();
  private final List<Dependence> shared = new ArrayList<>();
  private long threshold = Long.MAX_VALUE;
  private boolean readsCountUngrouped;

  private DependenceAnalysis(Plan plan, SiteCount count, long leastThreshold) {
    this.plan = plan;
    this.count = count;
    this.leastThreshold = leastThreshold;
  }

  /**
   * The greatest k such that addresses at k sites or fewer may be withheld. Empty if there is no
   * such k of at least {@code leastThreshold}.
   *
   * @param withheld the column of the address, for each exchange that is to lose rows
   */
  static OptionalLong threshold(
      Plan plan, SiteCount count, Map<Integer, Integer> withheld, long leastThreshold) {
    DependenceAnalysis analysis = new DependenceAnalysis(plan, count, leastThreshold);
    return analysis.result(withheld).isExact()
            && !analysis.readsCountUngrouped
            && analysis.threshold < Long.MAX_VALUE
        ? OptionalLong.of(analysis.threshold)
        : OptionalLong.empty();
  }

  private Dependence result(Map<Integer, Integer> withheld) {
    for (int stage = 0; stage < plan.getStagesCount(); stage++) {
      shared.clear();
      if (stage > 0) {
        plan.getStages(stage).getSharedList().forEach(each -> shared.add(follow(each)));
      }
      for (int number = 0; number < plan.getExchangesCount(); number++) {
        Exchange exchange = plan.getExchanges(number);
        if (exchange.getStage() == stage) {
          Integer address = withheld.get(number);
          received.put(
              number, stage > 0 ? follow(exchange.getSource()) : fromSites(exchange, address));
        }
      }
    }
    return follow(plan.getResult());
  }

  private static Dependence fromSites(Exchange exchange, @Nullable Integer address) {
    int width = exchange.getTypesCount();
    return address == null
        ? Dependence.none(width)
        : Dependence.of(Kind.BY_ADDRESS, width, Set.of(address), Set.of());
  }

  private Dependence follow(Relation relation) {
    return switch (relation.getKindCase()) {
      case RECEIVE -> {
        // The exchange is to get one more column, which only an aggregate would not notice.
        readsCountUngrouped |= relation.getReceive() == count.exchange();
        yield received(relation.getReceive());
      }
      case SHARED -> shared.get(relation.getShared());
      case VALUES -> Dependence.none(relation.getValues().getTypesCount());
      case LIST -> Dependence.none(relation.getList().getColumnsCount());
      case FILTER ->
          filter(follow(relation.getFilter().getInput()), relation.getFilter().getCondition());
      case PROJECT -> project(relation.getProject());
      case AGGREGATE -> aggregate(relation.getAggregate());
      case JOIN -> join(relation.getJoin());
      case SORT, UNION -> mixing(relation, 0);
      case WINDOW -> mixing(relation, relation.getWindow().getCallsCount());
      default -> Dependence.any(0);
    };
  }

  private Dependence received(int exchange) {
    return requireNonNull(received.get(exchange));
  }

  /** A relation in which one address's rows can affect those of another. */
  private Dependence mixing(Relation relation, int addedColumns) {
    List<Dependence> inputs = RelationTrees.inputs(relation).stream().map(this::follow).toList();
    int width = inputs.getFirst().width() + addedColumns;
    return inputs.stream().allMatch(Dependence::isExact)
        ? Dependence.none(width)
        : Dependence.any(width);
  }

  private Dependence filter(Dependence input, Expression condition) {
    long demanded = input.kind() == Kind.BY_ADDRESS ? sitesExceeded(condition, input) : -1;
    if (demanded < leastThreshold) {
      return input;
    }
    threshold = Math.min(threshold, demanded);
    return input.as(Kind.TESTED);
  }

  /** A number of sites that the address of every passing row exceeds, or -1. */
  private static long sitesExceeded(Expression condition, Dependence rows) {
    List<Expression> operands = condition.getCall().getArgumentsList();
    return switch (condition.getCall().getOperator()) {
      case AND -> operands.stream().mapToLong(each -> sitesExceeded(each, rows)).max().orElse(-1);
      case GREATER -> bound(operands.getFirst(), operands.getLast(), rows);
      case LESS -> bound(operands.getLast(), operands.getFirst(), rows);
      case GREATER_OR_EQUAL -> bound(operands.getFirst(), operands.getLast(), rows) - 1;
      case LESS_OR_EQUAL -> bound(operands.getLast(), operands.getFirst(), rows) - 1;
      default -> -1;
    };
  }

  private static long bound(Expression subject, Expression constant, Dependence rows) {
    return isCount(subject, rows) && constant.getLiteral().hasInteger()
        ? Math.clamp(constant.getLiteral().getInteger(), -1, Integer.MAX_VALUE)
        : -1;
  }

  private static boolean isCount(Expression expression, Dependence rows) {
    if (expression.hasColumn()) {
      return rows.counts().contains(expression.getColumn());
    }
    List<Expression> operands = expression.getCall().getArgumentsList();
    return expression.getCall().getOperator() == Call.Operator.COALESCE
        && operands.size() == 2
        && isCount(operands.getFirst(), rows)
        && operands.getLast().getLiteral().hasInteger()
        && operands.getLast().getLiteral().getInteger() == 0;
  }

  private Dependence project(Project project) {
    Dependence input = follow(project.getInput());
    List<Expression> outputs = project.getExpressionsList();
    return Dependence.of(
        input.kind(),
        outputs.size(),
        columns(
            outputs.size(),
            at ->
                outputs.get(at).hasColumn()
                    && input.addresses().contains(outputs.get(at).getColumn())),
        columns(outputs.size(), at -> isCount(outputs.get(at), input)));
  }

  private Dependence aggregate(Aggregate aggregate) {
    Relation below = aggregate.getInput();
    boolean addsSites = below.hasReceive() && below.getReceive() == count.exchange();
    Dependence input = addsSites ? received(count.exchange()) : follow(below);
    int keys = aggregate.getKeysCount();
    int width = keys + aggregate.getMeasuresCount();
    return Dependence.of(
        input.kind(),
        width,
        columns(keys, at -> input.addresses().contains(aggregate.getKeys(at))),
        columns(
            width, at -> addsSites && at >= keys && count.isSum(aggregate.getMeasures(at - keys))));
  }

  private Dependence join(Join join) {
    Dependence left = follow(join.getLeft());
    Dependence right = follow(join.getRight()).after(left.width());
    boolean isInner = join.getKind() == Join.Kind.INNER;
    int width =
        switch (join.getKind()) {
          case SEMI, ANTI -> left.width();
          case MARK -> left.width() + 1;
          default -> right.width();
        };
    if (join.getKind() == Join.Kind.RIGHT || join.getKind() == Join.Kind.FULL) {
      return left.isExact() && right.isExact() ? Dependence.none(width) : Dependence.any(width);
    }
    if (left.kind() == Kind.ANY || right.kind() == Kind.ANY) {
      return Dependence.any(width);
    }
    // The left columns that the join equates with the right side's address.
    Set<Integer> equated = columns(left.width(), at -> isEquated(join, at, right.addresses()));
    boolean onAddress = equated.stream().anyMatch(left.addresses()::contains);
    if (right.isExact()) {
      boolean needsMatch = isInner || join.getKind() == Join.Kind.SEMI;
      if (needsMatch && right.kind() == Kind.TESTED && left.kind() == Kind.NONE) {
        return Dependence.of(Kind.TESTED, width, equated, Set.of());
      }
      boolean isTested = needsMatch && right.kind() == Kind.TESTED && onAddress;
      return (isTested ? left.as(Kind.TESTED) : left).widenedTo(width, Set.of());
    }
    Set<Integer> rightCounts =
        isInner || join.getKind() == Join.Kind.LEFT ? right.counts() : Set.of();
    if (onAddress) {
      return left.widenedTo(width, rightCounts);
    }
    if (!left.isExact()) {
      return Dependence.any(width);
    }
    return isInner ? right : Dependence.of(Kind.BY_ADDRESS, width, equated, rightCounts);
  }

  private static boolean isEquated(Join join, int column, Set<Integer> others) {
    for (Expression condition : join.getConditionsList()) {
      List<Expression> operands = condition.getCall().getArgumentsList();
      if (condition.getCall().getOperator() == Call.Operator.EQUAL
          && operands.stream()
              .allMatch(each -> each.hasColumn() && each.getType().getKind() == Type.Kind.INET)) {
        int one = operands.getFirst().getColumn();
        int other = operands.getLast().getColumn();
        if (Math.min(one, other) == column && others.contains(Math.max(one, other))) {
          return true;
        }
      }
    }
    return false;
  }

  private static Set<Integer> columns(int width, IntPredicate test) {
    return IntStream.range(0, width).filter(test).boxed().collect(ImmutableSet.toImmutableSet());
  }
}
