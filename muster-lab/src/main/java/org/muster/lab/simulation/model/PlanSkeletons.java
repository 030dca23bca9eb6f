package org.muster.lab.simulation.model;

import com.google.protobuf.ByteString;
import java.util.List;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Stage;
import org.muster.core.plan.Type;
import org.muster.lab.simulation.costs.CostTable;

/**
 * Makes the plans that peers see of model questions. They have the real stages and exchanges. Their
 * relations are the least that is well typed, and are not run.
 */
final class PlanSkeletons {
  /** The position of {@code src_ip} among the columns of {@code flows}. */
  private static final int SOURCE_ADDRESS = 3;

  /** Followed by a number, it names the first column of every pass but a question's first. */
  private static final String LATER_CHECKSUM = "checksum_of_pass_";

  private PlanSkeletons() {}

  static Plan.Builder of(
      List<? extends Flow> flows, List<CostTable.Stage> laterStages, boolean isLookUp) {
    Plan.Builder plan = Plan.newBuilder().addStages(Stage.getDefaultInstance());
    for (CostTable.Stage stage : laterStages) {
      plan.addStages(Stage.newBuilder().setSingle(stage.single()).addAllReads(stage.reads()));
    }
    for (Flow flow : flows) {
      Exchange.Builder exchange =
          plan.addExchangesBuilder().setStage(flow.stage()).setDistribution(flow.distribution());
      exchange.addTypesBuilder();
      if (flow.stage() == 0) {
        exchange.setSource(scan(isLookUp));
      } else {
        exchange.getSourceBuilder().getValuesBuilder().addTypesBuilder();
      }
    }
    for (String name : List.of("checksum", "contributions")) {
      plan.addColumns(Column.newBuilder().setName(name).setTypeName("bigint"));
      plan.getResultBuilder().getValuesBuilder().addTypesBuilder();
    }
    return plan;
  }

  static Plan asPass(Plan plain, int number, boolean hasProof) {
    Plan.Builder plan = plain.toBuilder();
    if (number > 0) {
      plan.getColumnsBuilder(0).setName(LATER_CHECKSUM + number);
    }
    if (hasProof) {
      plan.getCounterexamplesBuilder().getValuesBuilder().addTypesBuilder();
    }
    return plan.build();
  }

  static int passOf(Plan plan) {
    String name = plan.getColumnsCount() == 0 ? "" : plan.getColumns(0).getName();
    return name.startsWith(LATER_CHECKSUM)
        ? Integer.parseInt(name.substring(LATER_CHECKSUM.length()))
        : 0;
  }

  /** Shows a root that a value at a single site could make the plan fail. */
  static Relation division() {
    Type number = Type.newBuilder().setKind(Type.Kind.BIGINT).build();
    Expression column = Expression.newBuilder().setType(number).setColumn(0).build();
    Project.Builder project = Project.newBuilder();
    project.getInputBuilder().getValuesBuilder().addTypes(number);
    project
        .addExpressionsBuilder()
        .setType(number)
        .getCallBuilder()
        .setOperator(Call.Operator.DIVIDE)
        .addArguments(column)
        .addArguments(column);
    return Relation.newBuilder().setProject(project).build();
  }

  static Relation reversal() {
    Type text = Type.newBuilder().setKind(Type.Kind.TEXT).build();
    Project.Builder project = Project.newBuilder();
    project.getInputBuilder().getValuesBuilder().addTypes(text);
    project
        .addExpressionsBuilder()
        .setType(text)
        .getCallBuilder()
        .setOperator(Call.Operator.REVERSE)
        .addArguments(Expression.newBuilder().setType(text).setColumn(0));
    return Relation.newBuilder().setProject(project).build();
  }

  /** Shows a root whether the sites read their flows for one address or for all. */
  private static Relation scan(boolean forOneAddress) {
    Type address = Type.newBuilder().setKind(Type.Kind.INET).build();
    Relation.Builder flows = Relation.newBuilder();
    flows.getScanBuilder().addColumns(SOURCE_ADDRESS);
    Project.Builder project = Project.newBuilder().setInput(flows);
    if (forOneAddress) {
      Call.Builder test =
          project
              .getInputBuilder()
              .getFilterBuilder()
              .setInput(flows)
              .getConditionBuilder()
              .setType(Type.getDefaultInstance())
              .getCallBuilder()
              .setOperator(Call.Operator.EQUAL);
      test.addArgumentsBuilder().setType(address).setColumn(0);
      test.addArgumentsBuilder()
          .setType(address)
          .getLiteralBuilder()
          .getNetworkBuilder()
          .setAddress(ByteString.fromHex("cb007107"))
          .setBits(32);
    }
    project
        .addExpressionsBuilder()
        .setType(Type.getDefaultInstance())
        .getLiteralBuilder()
        .setBoolean(true);
    return Relation.newBuilder().setProject(project).build();
  }
}
