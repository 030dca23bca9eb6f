package org.muster.sql.filter;

import java.math.BigInteger;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.plan.checks.ColumnBounds;
import org.muster.core.plan.checks.ContributionBounds;
import org.muster.core.plan.checks.RelationBounds;

/**
 * A place where a plan counts the sites that have each address: an exchange on which each site
 * sends one row for an address, with that address first and a 1 in this column.
 */
record SiteCount(int exchange, int column) {
  static List<SiteCount> allIn(Plan plan, ContributionBounds bounds) {
    return IntStream.range(0, plan.getExchangesCount())
        .filter(number -> isMergedByAddress(plan.getExchanges(number), number))
        .boxed()
        .flatMap(
            number ->
                columnsOfOnes(plan.getExchanges(number), bounds)
                    .mapToObj(column -> new SiteCount(number, column)))
        .filter(count -> count.isMergedBySum(plan))
        .toList();
  }

  /** Whether the measure adds up this column of all the exchange's rows. */
  boolean isSum(Measure measure) {
    return measure.getFunction() == Measure.Function.SUM
        && measure.getArgumentsList().equals(List.of(column))
        && !measure.getDistinct()
        && !measure.hasFilter();
  }

  private static boolean isMergedByAddress(Exchange exchange, int number) {
    Aggregate merge = exchange.getMerge().getAggregate();
    return exchange.getStage() == 0
        && exchange.getDistribution() == Exchange.Distribution.HASH
        && exchange.getKeysList().equals(List.of(0))
        && exchange.getTypes(0).getKind() == Type.Kind.INET
        && !exchange.hasSpreadAgainst()
        && merge.getInput().hasReceive()
        && merge.getInput().getReceive() == number
        && merge.getKeysList().equals(List.of(0));
  }

  private static IntStream columnsOfOnes(Exchange exchange, ContributionBounds bounds) {
    RelationBounds rows = bounds.of(exchange);
    return IntStream.range(1, exchange.getTypesCount())
        .filter(column -> Set.of(0).equals(rows.key()) && isOne(rows.columns().get(column)))
        .filter(column -> exchange.getTypes(column).getKind() == Type.Kind.BIGINT);
  }

  private static boolean isOne(ColumnBounds column) {
    return !column.nullable()
        && column.least().equals(BigInteger.ONE)
        && column.greatest().equals(BigInteger.ONE);
  }

  private boolean isMergedBySum(Plan plan) {
    return isSum(plan.getExchanges(exchange).getMerge().getAggregate().getMeasures(column - 1));
  }
}
