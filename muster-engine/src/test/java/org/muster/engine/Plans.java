package org.muster.engine;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Filter;
import org.muster.core.plan.Join;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Network;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Project;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Scan;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Stage;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;
import org.muster.core.plan.Values;
import org.muster.core.schema.IpNetwork;

/** Builds plans by hand, so that the engine is tested without the planner. */
final class Plans {
  private Plans() {}

  static Type type(Kind kind) {
    return Type.newBuilder().setKind(kind).setNullable(true).build();
  }

  static List<Type> types(Kind... kinds) {
    return Arrays.stream(kinds).map(Plans::type).toList();
  }

  static Expression column(int position) {
    return Expression.newBuilder().setColumn(position).build();
  }

  /** "null" is NULL. Anything else is read as the kind suggests. */
  static Expression literal(Kind kind, Object value) {
    String text = value.toString();
    Literal.Builder literal = Literal.newBuilder();
    if (!text.equals("null")) {
      switch (kind) {
        case BOOLEAN -> literal.setBoolean(Boolean.parseBoolean(text));
        case HUGEINT, DECIMAL -> literal.setDigits(text);
        case DOUBLE -> literal.setFloating(Double.parseDouble(text));
        case TEXT -> literal.setText(text);
        case INET, CIDR -> {
          IpNetwork network = IpNetwork.parse(text);
          literal.setNetwork(
              Network.newBuilder()
                  .setAddress(ByteString.copyFrom(network.address().toBytes()))
                  .setBits(network.bits()));
        }
        default -> literal.setInteger(Long.parseLong(text));
      }
    }
    return Expression.newBuilder().setType(type(kind)).setLiteral(literal).build();
  }

  static Expression call(Kind kind, Call.Operator operator, Expression... arguments) {
    return Expression.newBuilder()
        .setType(type(kind))
        .setCall(Call.newBuilder().setOperator(operator).addAllArguments(List.of(arguments)))
        .build();
  }

  static Relation scan(Table table, Integer... columns) {
    return Relation.newBuilder()
        .setScan(Scan.newBuilder().setTable(table).addAllColumns(List.of(columns)))
        .build();
  }

  static Relation receive(int exchange) {
    return Relation.newBuilder().setReceive(exchange).build();
  }

  /** Each row's values are separated by spaces. */
  static Relation literalRows(List<Type> types, List<String> rows) {
    Values.Builder values = Values.newBuilder().addAllTypes(types);
    for (String row : rows) {
      String[] cells = row.split(" ", -1);
      Values.Row.Builder built = values.addRowsBuilder();
      for (int i = 0; i < cells.length; i++) {
        built.addValues(literal(types.get(i).getKind(), cells[i]).getLiteral());
      }
    }
    return Relation.newBuilder().setValues(values).build();
  }

  static Relation filter(Relation input, Expression condition) {
    return Relation.newBuilder()
        .setFilter(Filter.newBuilder().setInput(input).setCondition(condition))
        .build();
  }

  static Relation project(Relation input, Expression... expressions) {
    return Relation.newBuilder()
        .setProject(Project.newBuilder().setInput(input).addAllExpressions(List.of(expressions)))
        .build();
  }

  static Measure measure(Kind kind, Measure.Function function, Integer... arguments) {
    return Measure.newBuilder()
        .setType(type(kind))
        .setFunction(function)
        .addAllArguments(List.of(arguments))
        .build();
  }

  static Relation aggregate(Relation input, List<Integer> keys, Measure... measures) {
    return Relation.newBuilder()
        .setAggregate(
            Aggregate.newBuilder()
                .setInput(input)
                .addAllKeys(keys)
                .addAllMeasures(List.of(measures)))
        .build();
  }

  static Relation join(Join.Kind kind, Relation left, Relation right, Expression... conditions) {
    return Relation.newBuilder()
        .setJoin(
            Join.newBuilder()
                .setKind(kind)
                .setLeft(left)
                .setRight(right)
                .addAllConditions(List.of(conditions)))
        .build();
  }

  static Relation sort(Relation input, int... columns) {
    Sort.Builder sort = Sort.newBuilder().setInput(input);
    Arrays.stream(columns).forEach(column -> sort.addKeys(SortKey.newBuilder().setColumn(column)));
    return Relation.newBuilder().setSort(sort).build();
  }

  static Exchange.Builder exchange(int stage, Relation source, List<Type> types, Integer... keys) {
    return Exchange.newBuilder()
        .setStage(stage)
        .setSource(source)
        .addAllTypes(types)
        .setDistribution(
            keys.length > 0 ? Exchange.Distribution.HASH : Exchange.Distribution.GATHER)
        .addAllKeys(List.of(keys));
  }

  /** Each stage reads all that the one before it produces. */
  static Plan plan(Relation result, List<Type> types, Exchange.Builder... exchanges) {
    Plan.Builder plan = Plan.newBuilder().setResult(result);
    types.forEach(type -> plan.addColumns(Column.newBuilder().setType(type)));
    plan.addStages(Stage.getDefaultInstance()).addStages(Stage.getDefaultInstance());
    for (Exchange.Builder exchange : exchanges) {
      if (plan.getStagesCount() < exchange.getStage() + 2) {
        plan.addStages(Stage.getDefaultInstance());
      }
      plan.getStagesBuilder(exchange.getStage() + 1).addReads(plan.getExchangesCount());
      plan.addExchanges(exchange);
    }
    plan.getStagesBuilder(plan.getStagesCount() - 1).setSingle(true);
    return plan.build();
  }
}
