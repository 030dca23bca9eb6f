package org.muster.sql.distribute;

import com.google.protobuf.Message;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.plan.Call;
import org.muster.plan.Exchange;
import org.muster.plan.Expression;
import org.muster.plan.Join;
import org.muster.plan.Measure;
import org.muster.plan.Plan;
import org.muster.plan.Relation;
import org.muster.plan.Sieve;

/**
 * Finds one narrow shape: a semi join with the keys that more than k rows from the sites have,
 * where nothing else reads either side's exchange.
 */
public final class Sieves {
  private Sieves() {}

  public static Plan mark(Plan plan) {
    return relationsIn(plan)
        .filter(Relation::hasJoin)
        .flatMap(relation -> sieveOf(plan, relation.getJoin()).stream())
        .findFirst()
        .map(sieve -> plan.toBuilder().setSieve(sieve).build())
        .orElse(plan);
  }

  private static Optional<Sieve> sieveOf(Plan plan, Join join) {
    Call test = join.getRight().getFilter().getCondition().getCall();
    Relation projection = join.getRight().getFilter().getInput();
    List<Expression> projected = projection.getProject().getExpressionsList();
    Relation totals = projection.getProject().getInput();
    if (join.getKind() != Join.Kind.SEMI
        || test.getOperator() != Call.Operator.GREATER
        || !isColumn(test.getArguments(0), 1)
        || !test.getArguments(1).getLiteral().hasInteger()
        || projected.size() != 2
        || !isColumn(projected.get(0), 0)
        || projected.get(1).getCall().getOperator() != Call.Operator.COALESCE
        || !isColumn(projected.get(1).getCall().getArguments(0), 1)
        || !countsRows(plan, totals)
        || !joinsFirstColumns(join)) {
      return Optional.empty();
    }
    int counted = totals.getAggregate().getInput().getReceive();
    Optional<Integer> probing = keyedSource(join.getLeft());
    if (probing.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> sifted = Stream.of(counted, probing.get()).distinct().toList();
    Plan.Builder withoutMerges = plan.toBuilder();
    withoutMerges.getExchangesBuilderList().forEach(Exchange.Builder::clearMerge);
    long readers =
        relationsIn(withoutMerges.build())
            .filter(relation -> relation.hasReceive() && sifted.contains(relation.getReceive()))
            .count();
    boolean keyedAlike =
        sifted.stream()
            .map(plan::getExchanges)
            .allMatch(
                exchange ->
                    exchange.getStage() == 0
                        && exchange.getKeysList().equals(List.of(0))
                        && exchange.getTypes(0).equals(plan.getExchanges(counted).getTypes(0)));
    int threshold = Math.clamp(test.getArguments(1).getLiteral().getInteger(), 0, 1 << 30);
    return readers == 2 && keyedAlike && threshold > 0
        ? Optional.of(
            Sieve.newBuilder()
                .setCounted(counted)
                .setThreshold(threshold)
                .addAllSifted(sifted)
                .build())
        : Optional.empty();
  }

  /** A sum, for each key, of a column that is 1 in every row that a site sends. */
  private static boolean countsRows(Plan plan, Relation totals) {
    var aggregate = totals.getAggregate();
    if (!aggregate.getKeysList().equals(List.of(0))
        || !aggregate.getInput().hasReceive()
        || aggregate.getMeasuresCount() != 1
        || aggregate.getMeasures(0).getFunction() != Measure.Function.SUM
        || aggregate.getMeasures(0).hasFilter()) {
      return false;
    }
    Relation source = plan.getExchanges(aggregate.getInput().getReceive()).getSource();
    int summed = aggregate.getMeasures(0).getArguments(0);
    return source.hasProject()
        && source.getProject().getExpressions(summed).getLiteral().getInteger() == 1;
  }

  private static boolean joinsFirstColumns(Join join) {
    if (join.getConditionsCount() != 1 || !join.getLeft().hasAggregate()) {
      return false;
    }
    var left = join.getLeft().getAggregate();
    Call condition = join.getConditions(0).getCall();
    return condition.getOperator() == Call.Operator.EQUAL
        && isColumn(condition.getArguments(0), left.getKeysCount() + left.getMeasuresCount())
        && isColumn(condition.getArguments(1), 0);
  }

  /** The exchange whose rows with one key alone decide this relation's rows with that key. */
  private static Optional<Integer> keyedSource(Relation relation) {
    if (relation.hasReceive()) {
      return Optional.of(relation.getReceive());
    }
    if (relation.getAggregate().getKeysList().equals(List.of(0))) {
      return keyedSource(relation.getAggregate().getInput());
    }
    return relation.getJoin().getKind() == Join.Kind.SEMI
        ? keyedSource(relation.getJoin().getLeft())
        : Optional.empty();
  }

  private static boolean isColumn(Expression expression, int column) {
    return expression.hasColumn() && expression.getColumn() == column;
  }

  private static Stream<Relation> relationsIn(Object part) {
    return switch (part) {
      case Expression _ -> Stream.empty();
      case List<?> parts -> parts.stream().flatMap(Sieves::relationsIn);
      case Message message ->
          Stream.concat(
              message instanceof Relation relation ? Stream.of(relation) : Stream.empty(),
              message.getAllFields().values().stream().flatMap(Sieves::relationsIn));
      default -> Stream.empty();
    };
  }
}
