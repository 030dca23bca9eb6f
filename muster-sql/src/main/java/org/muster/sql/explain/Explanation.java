package org.muster.sql.explain;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Stage;
import org.muster.core.plan.Type;
import org.muster.sql.cost.Cost;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.tree.SqlType;

/** What EXPLAIN says. */
public final class Explanation {
  public static final String COLUMN = "QUERY PLAN";

  private final Plan plan;
  private final Map<Integer, List<DescribedColumn>> exchanges = new HashMap<>();

  private Explanation(Plan plan) {
    this.plan = plan;
  }

  /** One text for each stage. Its first line says where the stage runs. */
  public static List<String> of(Plan plan) {
    Explanation explanation = new Explanation(plan);
    return IntStream.range(0, plan.getStagesCount()).mapToObj(explanation::stage).toList();
  }

  /** The same, and each text ends with its stage's engine and estimates. */
  public static List<String> of(Plan plan, Cost cost, SiteStatistics basis, EngineChoice engines) {
    List<String> texts = new ArrayList<>();
    for (String text : of(plan)) {
      List<String> notes = new ArrayList<>(engines.describe(plan, texts.size()));
      notes.addAll(CostText.ofStage(cost, texts.size()));
      texts.add(text + "\n  " + String.join("\n  ", notes));
    }
    texts.add(
        texts.removeLast()
            + "\n"
            + (basis.hasLogs() ? CostText.summary(cost) : CostText.summaryWithoutLogs(cost)));
    return texts;
  }

  /** The plan for EXPLAIN ANALYZE. It carries its own explanation, and only counts its result. */
  public static Plan analyzing(Plan plan, List<String> texts) {
    Type text = SqlType.TEXT.toPlan(false);
    Type number = SqlType.BIGINT.toPlan(false);
    Relation.Builder count = Relation.newBuilder();
    count
        .getAggregateBuilder()
        .setInput(plan.getResult())
        .addMeasuresBuilder()
        .setFunction(Measure.Function.COUNT)
        .setType(number);
    Plan.Builder analyzing =
        plan.toBuilder().clearResult().clearColumns().addAllExplanations(texts);
    analyzing
        .addColumnsBuilder()
        .setName(COLUMN)
        .setTypeName(SqlType.TEXT.toString())
        .setType(text);
    Call.Builder cast =
        analyzing
            .getResultBuilder()
            .getProjectBuilder()
            .setInput(count)
            .addExpressionsBuilder()
            .setType(text)
            .getCallBuilder();
    cast.setOperator(Operator.CAST).addArgumentsBuilder().setType(number).setColumn(0);
    return analyzing.build();
  }

  private String stage(int number) {
    Stage stage = plan.getStages(number);
    Outline.Context context = new Outline.Context(exchanges, new ArrayList<>(), new TreeSet<>());
    List<Outline> parts = new ArrayList<>();
    for (int shared = 0; shared < stage.getSharedCount(); shared++) {
      Outline rows = Outline.of(stage.getShared(shared), context);
      context.shared().add(rows.columns());
      parts.add(
          Outline.over("Shared rows " + shared + ", computed once", rows.columns(), List.of(rows)));
    }
    List<DescribedColumn> sent = new ArrayList<>();
    for (int exchange = 0; exchange < plan.getExchangesCount(); exchange++) {
      if (plan.getExchanges(exchange).getStage() == number) {
        parts.add(exchange(exchange, context));
        sent.addAll(parts.getLast().columns());
      }
    }
    if (number == plan.getStagesCount() - 1) {
      parts.add(Outline.over("Answer", List.of(), List.of(Outline.of(plan.getResult(), context))));
      if (plan.hasCounterexamples()) {
        Outline rows = Outline.of(plan.getCounterexamples(), context);
        parts.add(Outline.over("Proof: none of these rows may exist", List.of(), List.of(rows)));
      }
    }
    if (number == 0) {
      Set<String> leaving = DescribedColumn.from("", sent).sources();
      parts.add(0, note("Columns that leave a site, in the form shown below", leaving));
      parts.add(
          1,
          note(
              "Columns that only select rows, and stay", Sets.difference(context.read(), leaving)));
    }
    String where =
        number == 0 ? "at every site" : stage.getSingle() ? "on one peer" : "on each partition";
    return String.join(
        "\n", Outline.over("Stage " + number + ", " + where, List.of(), parts).lines());
  }

  private Outline exchange(int number, Outline.Context context) {
    Exchange exchange = plan.getExchanges(number);
    Outline source = Outline.of(exchange.getSource(), context);
    exchanges.put(number, source.columns());
    String route =
        switch (exchange.getDistribution()) {
          case HASH ->
              (exchange.getByPrefix() ? "by the prefix of " : "by ")
                  + DescribedColumn.join(
                      Outline.at(exchange.getKeysList(), source.columns()), ", ");
          case BROADCAST -> "to all partitions";
          case GATHER, UNRECOGNIZED -> "to one peer";
        };
    String line =
        "Exchange %d sends [%s] %s%s%s"
            .formatted(
                number,
                DescribedColumn.join(source.columns(), ", "),
                route,
                exchange.hasMerge() ? ", merged on the way" : "",
                exchange.hasSpreadAgainst() ? ", spreading hot keys" : "");
    return Outline.over(line, source.columns(), List.of(source));
  }

  private static Outline note(String title, Set<String> columns) {
    return Outline.over(
        title + ": " + (columns.isEmpty() ? "none" : String.join(", ", columns)),
        List.of(),
        List.of());
  }
}
