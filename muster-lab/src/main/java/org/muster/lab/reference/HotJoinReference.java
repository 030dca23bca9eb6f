package org.muster.lab.reference;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.muster.testkit.synthetic.Event;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** The join on a hot key: each firewall row pairs with the flows of every site but its own. */
final class HotJoinReference {
  private HotJoinReference() {}

  private record Side(LongSummaryStatistics flowBytes, Map<String, Long> rowsByAction) {}

  static List<List<?>> rows(SyntheticQuestion.HotJoin question, List<Window> windows) {
    List<Side> sides = windows.parallelStream().map(window -> side(question, window)).toList();
    LongSummaryStatistics allFlows = new LongSummaryStatistics();
    SortedSet<String> actions = new TreeSet<>();
    for (Side side : sides) {
      allFlows.combine(side.flowBytes());
      actions.addAll(side.rowsByAction().keySet());
    }
    List<List<?>> rows = new ArrayList<>();
    for (String action : actions) {
      long pairs = 0;
      long actingSites = 0;
      BigInteger bytes = BigInteger.ZERO;
      for (Side side : sides) {
        long acted = side.rowsByAction().getOrDefault(action, 0L);
        long pairsHere = acted * (allFlows.getCount() - side.flowBytes().getCount());
        long bytesElsewhere = allFlows.getSum() - side.flowBytes().getSum();
        pairs += pairsHere;
        actingSites += Long.signum(pairsHere);
        bytes = bytes.add(BigInteger.valueOf(acted).multiply(BigInteger.valueOf(bytesElsewhere)));
      }
      if (pairs > 0) {
        rows.add(List.of(action, pairs, actingSites, bytes));
      }
    }
    return rows;
  }

  private static Side side(SyntheticQuestion.HotJoin question, Window window) {
    Side side = new Side(new LongSummaryStatistics(), new HashMap<>());
    window.flows(
        row -> {
          if (matches(question, row)) {
            side.flowBytes().accept(row.bytes());
          }
        });
    window.firewall(
        row -> {
          if (matches(question, row)) {
            side.rowsByAction().merge(row.action(), 1L, Long::sum);
          }
        });
    return side;
  }

  private static boolean matches(SyntheticQuestion.HotJoin question, Event row) {
    return row.destinationPort() == question.port() && row.source() == question.address();
  }
}
