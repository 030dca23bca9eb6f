package org.muster.sql.filter;

import static org.muster.core.plan.Call.Operator.AND;
import static org.muster.core.plan.Call.Operator.BUCKET;
import static org.muster.core.plan.Call.Operator.GREATER;
import static org.muster.core.plan.Call.Operator.LESS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Filter;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Proofs;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.checks.ContributionBounds;
import org.muster.sql.tree.SqlType;

/**
 * A plan that could use a leased filter, and how it would.
 *
 * @param origin where the counted addresses come from
 * @param withheld the column of the address, for each exchange that would lose rows
 * @param threshold the result does not depend on addresses that are at this many sites or fewer
 * @param stage a stage that receives the counts
 */
record Opportunity(
    Plan plan,
    SiteCount count,
    Origin origin,
    Map<Integer, Integer> withheld,
    long threshold,
    int stage) {
  /** One member's word is not enough to show that an address is in the filter. */
  private static final int LEAST_VOUCHES = 2;

  private static final Type BIGINT = SqlType.BIGINT.toPlan(true);
  private static final Type INTEGER = SqlType.INTEGER.toPlan(true);
  private static final Type BOOLEAN = SqlType.BOOLEAN.toPlan(true);

  static List<Opportunity> allIn(Plan plan, long leastThreshold) {
    ContributionBounds bounds = new ContributionBounds(plan);
    return SiteCount.allIn(plan, bounds).stream()
        .flatMap(count -> at(count, plan, bounds, leastThreshold).stream())
        .toList();
  }

  /** Starts with the exchange that counts, and adds each other one that can do without the rows. */
  private static Optional<Opportunity> at(
      SiteCount count, Plan plan, ContributionBounds bounds, long leastThreshold) {
    Map<Integer, Integer> withheld = new LinkedHashMap<>(Map.of(count.exchange(), 0));
    OptionalLong threshold = DependenceAnalysis.threshold(plan, count, withheld, leastThreshold);
    Optional<Origin> origin =
        Origin.of(plan.getExchanges(count.exchange()).getSource(), 0, plan, bounds);
    int stage =
        IntStream.range(1, plan.getStagesCount() - 1)
            .filter(each -> !plan.getStages(each).getSingle())
            .filter(each -> plan.getStages(each).getReadsList().contains(count.exchange()))
            .findFirst()
            .orElse(-1);
    if (threshold.isEmpty() || origin.isEmpty() || stage < 0) {
      return Optional.empty();
    }
    for (int number = 0; number < plan.getExchangesCount(); number++) {
      Exchange exchange = plan.getExchanges(number);
      for (int column = 0; column < exchange.getTypesCount(); column++) {
        if (exchange.getStage() == 0
            && !withheld.containsKey(number)
            && exchange.getTypes(column).getKind() == Type.Kind.INET
            && Origin.of(exchange.getSource(), column, plan, bounds).isPresent()) {
          withheld.put(number, column);
          if (!DependenceAnalysis.threshold(plan, count, withheld, leastThreshold)
              .equals(threshold)) {
            withheld.remove(number);
          }
        }
      }
    }
    return Optional.of(
        new Opportunity(plan, count, origin.get(), withheld, threshold.getAsLong(), stage));
  }

  /** The plan as it runs under these leases, with its proof. */
  Plan using(FilterKind kind, FilterRole.Use leases) {
    Plan.Builder filtered = plan.toBuilder();
    withheld.forEach(
        (number, column) ->
            filtered.getExchangesBuilder(number).getWithholdingBuilder().setAddress(column));
    int vouch = addVouches(filtered.getExchangesBuilder(count.exchange()));

    // An address that no more sites have sent fails the test, even if as many withheld it as may.
    long safe = threshold - kind.getMostSites();
    int doubtful = filtered.getExchangesCount();
    filtered.addExchanges(doubtful(vouch, Math.min(safe, kind.getMostSites())));
    filtered.getStagesBuilder(plan.getStagesCount() - 1).addReads(doubtful);

    Relation received = Relation.newBuilder().setReceive(doubtful).build();
    Expression isTrue =
        Expression.newBuilder()
            .setType(BOOLEAN)
            .setLiteral(Literal.newBuilder().setBoolean(true))
            .build();
    return filtered
        .setCounterexamples(project(filter(received, compare(GREATER, 1, safe)), List.of(isTrue)))
        .setFilter(
            FilterRole.newBuilder()
                .setKind(kind)
                .setUse(leases.toBuilder().setSuspects(suspects(received))))
        .build();
  }

  /** Adds a last column, which the sites overwrite and the merge adds up. Gives its position. */
  private static int addVouches(Exchange.Builder exchange) {
    int vouch = exchange.getTypesCount();
    Relation source = exchange.getSource();
    Project.Builder wider = source.getProject().toBuilder();
    if (!source.hasProject()) {
      wider.setInput(source);
      IntStream.range(0, vouch)
          .forEach(column -> wider.addExpressions(column(column, exchange.getTypes(column))));
    }
    exchange.getSourceBuilder().setProject(wider.addExpressions(constant(0, BIGINT)));
    exchange.addTypes(BIGINT).getWithholdingBuilder().setVouch(vouch);
    exchange.getMergeBuilder().getAggregateBuilder().addMeasures(sum(vouch));
    return vouch;
  }

  /**
   * Sends to the last stage each address that too few sites have vouched for and that more than
   * this many have sent, with that number. Those that do not yet fail the proof are included,
   * because an address that is spreading soon would.
   */
  private Exchange doubtful(int vouch, long senders) {
    Type address = plan.getExchanges(count.exchange()).getTypes(0);
    Relation.Builder totals = Relation.newBuilder();
    totals.setAggregate(
        Aggregate.newBuilder()
            .setInput(Relation.newBuilder().setReceive(count.exchange()))
            .addKeys(0)
            .addMeasures(sum(count.column()))
            .addMeasures(sum(vouch)));
    Expression isDoubtful =
        call(AND, BOOLEAN, compare(GREATER, 1, senders), compare(LESS, 2, LEAST_VOUCHES));
    return Exchange.newBuilder()
        .setStage(stage)
        .setDistribution(Exchange.Distribution.GATHER)
        .setSource(
            project(
                filter(totals.build(), isDoubtful), List.of(column(0, address), column(1, BIGINT))))
        .addTypes(address)
        .addTypes(BIGINT)
        .build();
  }

  /** The buckets of the doubtful addresses that the most sites have sent. */
  private Relation suspects(Relation doubtful) {
    Type address = plan.getExchanges(count.exchange()).getTypes(0);
    Sort.Builder first =
        Sort.newBuilder()
            .setInput(doubtful)
            .addKeys(SortKey.newBuilder().setColumn(1).setDescending(true))
            .setLimit(Proofs.MOST_SUSPECTS);
    return project(
        Relation.newBuilder().setSort(first).build(),
        List.of(
            call(BUCKET, INTEGER, constant(FilterBitmap.BUCKETS, INTEGER), column(0, address))));
  }

  private static Relation filter(Relation input, Expression condition) {
    return Relation.newBuilder()
        .setFilter(Filter.newBuilder().setInput(input).setCondition(condition))
        .build();
  }

  private static Relation project(Relation input, List<Expression> outputs) {
    return Relation.newBuilder()
        .setProject(Project.newBuilder().setInput(input).addAllExpressions(outputs))
        .build();
  }

  private static Measure sum(int column) {
    return Measure.newBuilder()
        .setFunction(Measure.Function.SUM)
        .addArguments(column)
        .setType(BIGINT)
        .build();
  }

  private static Expression compare(Call.Operator operator, int column, long value) {
    return call(operator, BOOLEAN, column(column, BIGINT), constant(value, BIGINT));
  }

  private static Expression call(Call.Operator operator, Type type, Expression... arguments) {
    return Expression.newBuilder()
        .setType(type)
        .setCall(Call.newBuilder().setOperator(operator).addAllArguments(List.of(arguments)))
        .build();
  }

  private static Expression column(int position, Type type) {
    return Expression.newBuilder().setType(type).setColumn(position).build();
  }

  private static Expression constant(long value, Type type) {
    return Expression.newBuilder()
        .setType(type)
        .setLiteral(Literal.newBuilder().setInteger(value))
        .build();
  }
}
