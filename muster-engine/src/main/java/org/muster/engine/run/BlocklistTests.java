package org.muster.engine.run;

import static org.muster.engine.rows.QueryException.checkPlan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.masking.MaskedBlocklist;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Column;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.engine.physical.Trees;

/**
 * Has a site that masks test addresses against its own blocklist by their real values, since
 * pseudonyms keep no subnets. See {@link MaskedBlocklist}.
 *
 * <p>The network must be an entry, unchanged. One that the asker had chosen would read a host's
 * address out bit by bit.
 */
final class BlocklistTests {
  private static final Type NETWORK =
      Type.newBuilder().setKind(Type.Kind.CIDR).setNullable(true).build();

  /** A relation, and for each of its columns whether it holds nothing but entries. */
  private record Traced(Relation relation, List<Boolean> entries) {}

  private final List<Traced> shared = new ArrayList<>();

  BlocklistTests(List<Relation> sharedRelations) {
    sharedRelations.forEach(relation -> shared.add(trace(relation)));
  }

  static boolean readsBlocklist(Relation relation) {
    return !Trees.allLeaves(relation, leaf -> leaf.getScan().getTable() != Table.BLOCKLIST);
  }

  List<Relation> shared() {
    return Lists.transform(shared, Traced::relation);
  }

  Relation rewrite(Relation relation) {
    return trace(relation).relation;
  }

  private Traced trace(Relation relation) {
    List<Traced> inputs = RelationTrees.inputs(relation).stream().map(this::trace).toList();
    List<Boolean> read = inputs.stream().flatMap(input -> input.entries.stream()).toList();
    Relation.Builder changed =
        RelationTrees.withInputs(relation, Lists.transform(inputs, Traced::relation)).toBuilder();
    if (relation.hasFilter()) {
      changed.getFilterBuilder().setCondition(rewrite(relation.getFilter().getCondition(), read));
    } else if (relation.hasProject()) {
      changed
          .getProjectBuilder()
          .clearExpressions()
          .addAllExpressions(rewrite(relation.getProject().getExpressionsList(), read));
    } else if (relation.hasJoin()) {
      changed
          .getJoinBuilder()
          .clearConditions()
          .addAllConditions(rewrite(relation.getJoin().getConditionsList(), read));
    }
    return new Traced(changed.build(), entriesOf(relation, inputs, read));
  }

  private List<Boolean> entriesOf(Relation relation, List<Traced> inputs, List<Boolean> read) {
    return switch (relation.getKindCase()) {
      case SCAN -> {
        List<Column> columns = Trees.tableOf(relation.getScan()).columns();
        yield relation.getScan().getColumnsList().stream()
            .map(at -> columns.get(at).getType().getKind() == Type.Kind.CIDR)
            .map(isNetwork -> isNetwork && readsBlocklist(relation))
            .toList();
      }
      case SHARED -> shared.get(relation.getShared()).entries;
      case VALUES -> followedByOthers(List.of(), relation.getValues().getTypesCount());
      case LIST -> followedByOthers(List.of(), relation.getList().getColumnsCount());
      case FILTER, SORT, RECEIVE, KIND_NOT_SET -> read;
      case PROJECT ->
          relation.getProject().getExpressionsList().stream()
              .map(each -> isEntry(each, read))
              .toList();
      case AGGREGATE ->
          followedByOthers(
              Lists.transform(relation.getAggregate().getKeysList(), read::get),
              relation.getAggregate().getMeasuresCount());
      case WINDOW -> followedByOthers(read, relation.getWindow().getCallsCount());
      case UNION ->
          IntStream.range(0, inputs.getFirst().entries.size())
              .mapToObj(column -> Iterables.all(inputs, input -> input.entries.get(column)))
              .toList();
      case JOIN ->
          switch (relation.getJoin().getKind()) {
            case SEMI, ANTI, UNRECOGNIZED -> inputs.getFirst().entries;
            case MARK -> followedByOthers(inputs.getFirst().entries, 1);
            case INNER, LEFT, RIGHT, FULL -> read;
          };
    };
  }

  private static List<Boolean> followedByOthers(List<Boolean> first, int others) {
    return Lists.newArrayList(Iterables.concat(first, Collections.nCopies(others, false)));
  }

  private static boolean isEntry(Expression value, List<Boolean> read) {
    return value.hasColumn() && read.get(value.getColumn());
  }

  private static List<Expression> rewrite(List<Expression> expressions, List<Boolean> read) {
    return expressions.stream().map(each -> rewrite(each, read)).toList();
  }

  private static Expression rewrite(Expression expression, List<Boolean> read) {
    if (!expression.hasCall()) {
      return expression;
    }
    Operator operator = expression.getCall().getOperator();
    checkPlan(operator != Operator.UNMASKED, "an operator that only a site may write");
    List<Expression> arguments = rewrite(expression.getCall().getArgumentsList(), read);
    if (operator == Operator.IP_IN && isEntry(arguments.getLast(), read)) {
      arguments = Lists.transform(arguments, BlocklistTests::unmasked);
    } else if (operator == Operator.GREATER
        && Iterables.all(arguments, side -> side.getCall().getOperator() == Operator.MASKLEN)
        && isEntry(operandOf(arguments.getLast()), read)) {
      // This is the other half of the operator <<.
      arguments =
          Lists.transform(arguments, side -> with(side, List.of(unmasked(operandOf(side)))));
    }
    return with(expression, arguments);
  }

  private static Expression operandOf(Expression call) {
    return call.getCall().getArguments(0);
  }

  private static Expression with(Expression call, List<Expression> arguments) {
    return call.toBuilder()
        .setCall(call.getCall().toBuilder().clearArguments().addAllArguments(arguments))
        .build();
  }

  private static Expression unmasked(Expression address) {
    return Expression.newBuilder()
        .setType(NETWORK)
        .setCall(Call.newBuilder().setOperator(Operator.UNMASKED).addArguments(address))
        .build();
  }
}
