package org.muster.peer.process;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Plan;
import org.muster.core.query.Cautions;
import org.muster.core.query.Query;
import org.muster.core.query.Warning;
import org.muster.core.roster.Member;
import org.muster.engine.duckdb.sql.ScanPeriods;
import org.muster.peer.api.Questions;
import org.muster.sql.distribute.Distributor;
import org.muster.sql.explain.DoubtfulTests;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.syntax.Request;
import org.muster.sql.tree.QueryTree;

/** Gathers what an answer may have to warn of, while its question is planned. */
final class Cautioner {
  private volatile Cautions ofText = Cautions.getDefaultInstance();

  /** The query that an EXPLAIN is about, as it would be put in one pass. */
  private volatile @Nullable Query explained;

  void read(Questions.Question question, QueryTree tree, List<Member> asked) {
    ofText =
        DoubtfulTests.in(tree, asked, question.lists(), question.isLocal()).toBuilder()
            .addAllWarnings(question.warnings())
            .build();
  }

  /** Adds the times that the plan reads. */
  Cautions about(Plan plan, long asOfMillis) {
    return ScanPeriods.windowOf(plan)
        .map(
            read ->
                ofText.toBuilder()
                    .setFromMillis(Math.ceilDiv(read.fromMicros(), 1000))
                    .setUntilMillis(Math.min(asOfMillis, read.untilMicros() / 1000))
                    .build())
        .orElse(ofText);
  }

  void planIfExplained(Questions.Question question, QueryTree tree) {
    if (Request.of(question.sql()).kind() == Request.Kind.EXPLAIN) {
      Plan plan = Distributor.distribute(Optimizer.optimize(Optimizer.prepare(tree)));

      explained = Query.newBuilder().setPlan(plan).setTerms(question.terms()).build();
    }
  }

  Cautions foreseeing(Function<Query, Optional<Warning>> declines, Cautions others) {
    return Optional.ofNullable(explained)
        .flatMap(declines)
        .map(warning -> others.toBuilder().addWarnings(warning).build())
        .orElse(others);
  }
}
