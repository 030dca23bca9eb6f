package org.muster.core.plan.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Stage;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;

/**
 * Each test spoils a sound plan in every place where it can. That no honest plan is rejected is
 * shown by all the SQL tests, since the planner checks each plan that it makes.
 */
class PlanCheckerTest {
  private static final Plan SOUND =
      Queries.of(
              """
              SELECT f.src_ip, count(*) FILTER (WHERE dst_port = 22), rank() OVER (ORDER BY sum(bytes))
              FROM flows f JOIN blocklist b ON f.src_ip <<= b.network
              WHERE ts > now() - INTERVAL '1' HOUR AND f.dst_ip <<= '10.0.9.7/32'
              GROUP BY 1 ORDER BY 2 LIMIT 5""")
          .getPlan();

  /** The policy would read this as a whole address family, and the engine as one host. */
  @Test
  void aNetworkCannotPassForAnAddress() {
    for (int bits : new int[] {0, 32}) {
      rejects(
          Expression.class,
          value -> {
            if (!value.getLiteral().hasNetwork()) {
              return value;
            }
            Expression.Builder forged = value.toBuilder().setType(type(Kind.INET));
            forged.getLiteralBuilder().getNetworkBuilder().setBits(bits);
            return forged.build();
          });
    }
  }

  @Test
  void anExpressionMustHaveTheTypeThatItDeclares() {
    rejects(Expression.class, value -> value.toBuilder().setType(type(Kind.INTERVAL)).build());
    rejects(Literal.class, _ -> Literal.newBuilder().setText("1").build());
    rejects(Measure.class, measure -> measure.toBuilder().setType(type(Kind.TEXT)).build());
  }

  @Test
  void anOperatorMustHaveItsArguments() {
    rejects(Call.class, call -> call.toBuilder().clearArguments().build());
    rejects(Call.class, call -> call.toBuilder().setOperator(Call.Operator.MD5).build());
  }

  @Test
  void noPlanMayUnmaskAnAddress() {
    rejects(
        Expression.class,
        value ->
            Expression.newBuilder()
                .setType(value.getType())
                .setCall(Call.newBuilder().setOperator(Call.Operator.UNMASKED).addArguments(value))
                .build());
  }

  @Test
  void everyColumnMustExist() {
    for (int column : new int[] {-1, 50}) {
      rejects(Expression.class, value -> value.toBuilder().setColumn(column).build());
      rejects(Aggregate.class, groups -> groups.toBuilder().addKeys(column).build());
      rejects(Measure.class, measure -> measure.toBuilder().setFilter(column).build());
      rejects(SortKey.class, key -> key.toBuilder().setColumn(column).build());
      rejects(Exchange.class, exchange -> exchange.toBuilder().addKeys(column).build());
    }
  }

  @Test
  void stagesAndExchangesMustFitTogether() {
    rejects(Relation.class, _ -> Relation.newBuilder().setShared(50).build());
    rejects(Relation.class, _ -> Relation.getDefaultInstance());
    rejects(Stage.class, stage -> stage.toBuilder().clearReads().build());
    rejects(Stage.class, stage -> stage.toBuilder().addReads(50).build());
    rejects(Exchange.class, exchange -> exchange.toBuilder().addTypes(type(Kind.TEXT)).build());
    rejects(Exchange.class, exchange -> exchange.toBuilder().setSpreadAgainst(50).build());
    rejects(
        Exchange.class, exchange -> exchange.toBuilder().setStage(exchange.getStage() + 1).build());
    rejects(Plan.class, plan -> plan.toBuilder().removeColumns(0).build());
  }

  private static <P extends Message> void rejects(Class<P> part, UnaryOperator<P> change) {
    List<Plan> spoiled = Queries.variants(SOUND, part, change);
    assertThat(spoiled).isNotEmpty();
    for (Plan plan : spoiled) {
      assertThatThrownBy(() -> PlanChecker.check(plan), "%s", plan)
          .isInstanceOf(InvalidPlanException.class);
    }
  }

  private static Type type(Kind kind) {
    return Type.newBuilder().setKind(kind).build();
  }
}
