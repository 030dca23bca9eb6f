package org.muster.protocol.dataflow.manifest;

import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.protocol.dataflow.wire.Effort;
import org.muster.protocol.dataflow.wire.ReduceReply;

/** EXPLAIN ANALYZE: what each site and reducer did, and the report that takes the rows' place. */
public final class Analysis {
  private static final int SLOWEST_SHOWN = 5;

  private Analysis() {}

  public static boolean isWanted(Plan plan) {
    return plan.getExplanationsCount() > 0;
  }

  public static Effort effort(
      int stage, String site, long millis, List<Bundle> inputs, List<Bundle> outputs) {
    return Effort.newBuilder()
        .setStage(stage)
        .setSite(site)
        .setMillis(millis)
        .setRowsIn(count(inputs))
        .setRowsOut(count(outputs))
        .setBytesOut(outputs.stream().mapToLong(Bundle::getSerializedSize).sum())
        .build();
  }

  /** The answer's rows: the reply's own, or the explanation with figures below each heading. */
  public static ByteString rows(Plan plan, Choice choice, ReduceReply reply) {
    if (!isWanted(plan)) {
      return reply.getRows();
    }
    List<Effort> efforts = new ArrayList<>(reply.getEffortsList());
    choice.seals().forEach(held -> efforts.addAll(held.seal().getEffortsList()));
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
        .add("Rows in the result: " + reply.getRows().toStringUtf8().replaceAll("\\D", ""));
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

  private static long count(List<Bundle> bundles) {
    return bundles.stream()
        .flatMap(bundle -> bundle.getBatchesList().stream())
        .mapToLong(Batch::getRows)
        .sum();
  }
}
