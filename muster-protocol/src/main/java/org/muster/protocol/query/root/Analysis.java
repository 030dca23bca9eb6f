package org.muster.protocol.query.root;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.muster.core.plan.Plan;
import org.muster.protocol.query.role.Efforts;
import org.muster.protocol.query.wire.Effort;
import org.muster.protocol.query.wire.Step;

/** EXPLAIN ANALYZE: the report that takes the rows' place. */
final class Analysis {
  private static final int SLOWEST_SHOWN = 5;

  private Analysis() {}

  /** The answer's rows: the round's own, or the explanation with figures below each heading. */
  static ByteString rows(Plan plan, RoundTracker.Result result) {
    if (!Efforts.areWanted(plan)) {
      return result.rows();
    }
    List<Effort> efforts = new ArrayList<>(Lists.transform(result.steps(), Step::getEffort));
    result.choice().offers().forEach(offer -> efforts.addAll(offer.report().getEffortsList()));
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (int stage = 0; stage < plan.getExplanationsCount(); stage++) {
      int number = stage;
      List<Effort> ofStage =
          efforts.stream()
              .filter(effort -> effort.getStage() == number)
              .sorted(comparingLong(Effort::getMillis).reversed().thenComparing(Effort::getSite))
              .toList();
      List<String> lines = new ArrayList<>(plan.getExplanations(stage).lines().toList());
      if (!ofStage.isEmpty()) {
        lines.addAll(
            Math.min(1, lines.size()), figures(ofStage, stage == plan.getExplanationsCount() - 1));
      }
      lines.forEach(line -> rows.addArray().add(line));
    }
    rows.addArray()
        .add("Rows in the result: " + result.rows().toStringUtf8().replaceAll("\\D", ""));
    return ByteString.copyFromUtf8(rows.toString());
  }

  private static List<String> figures(List<Effort> slowestFirst, boolean last) {
    boolean atSites = slowestFirst.getFirst().getStage() == 0;
    String received = atSites ? "" : " rows in " + total(slowestFirst, Effort::getRowsIn) + ";";
    String sent =
        last
            ? ""
            : " rows out "
                + total(slowestFirst, Effort::getRowsOut)
                + "; bytes out "
                + total(slowestFirst, Effort::getBytesOut)
                + ";";
    String slowest =
        slowestFirst.stream()
            .limit(SLOWEST_SHOWN)
            .map(effort -> effort.getSite() + " " + effort.getMillis() + " ms")
            .collect(Collectors.joining(", "));
    return List.of(
        String.format(
            Locale.ROOT,
            "  Measured: %s %,d;%s%s median %d ms",
            atSites ? "sites" : "partitions",
            slowestFirst.size(),
            received,
            sent,
            slowestFirst.get(slowestFirst.size() / 2).getMillis()),
        "  Slowest: " + slowest);
  }

  private static String total(List<Effort> efforts, ToLongFunction<Effort> figure) {
    return String.format(Locale.ROOT, "%,d", efforts.stream().mapToLong(figure).sum());
  }
}
