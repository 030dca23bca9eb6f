package org.muster.peer.process;

import java.util.List;
import org.muster.core.plan.Plan;
import org.muster.core.query.Cautions;
import org.muster.core.roster.Member;
import org.muster.engine.duckdb.sql.ScanPeriods;
import org.muster.sql.explain.DoubtfulTests;
import org.muster.sql.tree.QueryTree;
import org.muster.store.Period;

/** Gathers what an answer may have to warn of, while its question is planned. */
final class Cautioner {
  private volatile Cautions ofText = Cautions.getDefaultInstance();

  void read(QueryTree question, List<Member> asked) {
    ofText = DoubtfulTests.in(question, asked);
  }

  /** Adds the times that the plan reads. */
  Cautions about(Plan plan, long asOfMillis) {
    Period read = ScanPeriods.of(plan).values().stream().reduce(Period::span).orElse(Period.ALWAYS);
    return read.fromMicros() <= Period.ALWAYS.fromMicros()
        ? ofText
        : ofText.toBuilder()
            .setFromMillis(Math.ceilDiv(read.fromMicros(), 1000))
            .setUntilMillis(Math.min(asOfMillis, read.untilMicros() / 1000))
            .build();
  }
}
