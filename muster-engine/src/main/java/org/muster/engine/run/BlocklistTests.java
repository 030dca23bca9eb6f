package org.muster.engine.run;

import static org.muster.engine.rows.QueryException.checkPlan;

import java.util.List;
import org.muster.core.masking.MaskedBlocklist;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.engine.physical.Trees;

/**
 * Has a site that masks test addresses against its own blocklist by their real values, since
 * pseudonyms keep no subnets. An entry is known by its value, whatever operators it has come
 * through.
 *
 * <p>{@code UNMASKED} is {@link MaskedBlocklist#unmasked} of an address, and {@link
 * MaskedBlocklist#entryShownAs} of a network.
 */
final class BlocklistTests {
  private static final Type NETWORK =
      Type.newBuilder().setKind(Type.Kind.CIDR).setNullable(true).build();

  private BlocklistTests() {}

  static boolean readsBlocklist(Relation relation) {
    return !Trees.allLeaves(relation, leaf -> leaf.getScan().getTable() != Table.BLOCKLIST);
  }

  static Relation rewrite(Relation relation) {
    if (!readsBlocklist(relation) && Trees.allLeaves(relation, leaf -> !leaf.hasShared())) {
      return relation;
    }
    Relation.Builder changed =
        RelationTrees.mapInputs(relation, BlocklistTests::rewrite).toBuilder();
    if (relation.hasFilter()) {
      changed.getFilterBuilder().setCondition(rewrite(relation.getFilter().getCondition()));
    } else if (relation.hasProject()) {
      List<Expression> all = rewrite(relation.getProject().getExpressionsList());
      changed.getProjectBuilder().clearExpressions().addAllExpressions(all);
    } else if (relation.hasJoin()) {
      List<Expression> all = rewrite(relation.getJoin().getConditionsList());
      changed.getJoinBuilder().clearConditions().addAllConditions(all);
    }
    return changed.build();
  }

  private static List<Expression> rewrite(List<Expression> expressions) {
    return expressions.stream().map(BlocklistTests::rewrite).toList();
  }

  private static Expression rewrite(Expression expression) {
    if (!expression.hasCall()) {
      return expression;
    }
    Operator operator = expression.getCall().getOperator();
    checkPlan(operator != Operator.UNMASKED, "an operator that only a site may write");
    List<Expression> arguments = rewrite(expression.getCall().getArgumentsList());
    Expression asShown = call(expression.getType(), operator, arguments);
    if (operator != Operator.IP_IN
        || arguments.getLast().hasLiteral()
        || arguments.getFirst().getType().getKind() != Type.Kind.INET) {
      return asShown;
    }
    List<Expression> real =
        arguments.stream().map(each -> call(NETWORK, Operator.UNMASKED, List.of(each))).toList();
    Type truth = expression.getType().toBuilder().setNullable(true).build();
    return call(
        expression.getType(), Operator.COALESCE, List.of(call(truth, operator, real), asShown));
  }

  private static Expression call(Type type, Operator operator, List<Expression> arguments) {
    return Expression.newBuilder()
        .setType(type)
        .setCall(Call.newBuilder().setOperator(operator).addAllArguments(arguments))
        .build();
  }
}
