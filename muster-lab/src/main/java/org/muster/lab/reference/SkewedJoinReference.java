package org.muster.lab.reference;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** The join that cannot be merged first, one pair at a time. */
final class SkewedJoinReference {
  private SkewedJoinReference() {}

  static List<List<?>> rows(SyntheticQuestion.SkewedJoin question, List<Window> windows) {
    ListMultimap<Long, Long> rejectedAt = ArrayListMultimap.create();
    for (Window window : windows) {
      window.firewall(
          row -> {
            if (row.action().equals("reject") && row.destinationPort() == question.port()) {
              rejectedAt.put(row.source(), row.millis());
            }
          });
    }
    SortedMap<Integer, LongSummaryStatistics> byProtocol = new TreeMap<>();
    for (Window window : windows) {
      window.flows(
          row -> {
            for (long millis : rejectedAt.get(row.source())) {
              if (millis < row.millis()) {
                byProtocol
                    .computeIfAbsent(row.protocol(), _ -> new LongSummaryStatistics())
                    .accept(row.bytes());
              }
            }
          });
    }
    return byProtocol.entrySet().stream()
        .<List<?>>map(
            group ->
                List.of(group.getKey(), group.getValue().getCount(), group.getValue().getSum()))
        .toList();
  }
}
