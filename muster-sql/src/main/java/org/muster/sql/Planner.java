package org.muster.sql;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.sql.bind.Listings;
import org.muster.sql.bind.QueryBinder;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.distribute.Distributor;
import org.muster.sql.explain.EngineChoice;
import org.muster.sql.explain.Explanation;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.syntax.Parser;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Request;

/** Turns SQL into a distributed plan. Safe to share between threads. */
public final class Planner {
  /** Peers read messages up to 100 deep, and a plan travels inside several others. */
  private static final int MAX_NESTING = 90;

  private static final String TOO_DEEP =
      "an expression is nested too deeply; compute part of it in a WITH query";

  private final EngineChoice engines;

  /** A planner whose EXPLAIN names no engines. */
  public Planner() {
    this(EngineChoice.UNKNOWN);
  }

  public Planner(EngineChoice engines) {
    this.engines = engines;
  }

  /** Plans a statement for a typical pact of full size. */
  public Plan plan(String sql, Instant asOf) {
    return plan(sql, asOf, CostEstimator.TYPICAL);
  }

  /**
   * Plans one statement, in which {@code now()} means {@code asOf}.
   *
   * @throws InvalidQueryException if the statement is wrong or unsupported
   */
  public Plan plan(String sql, Instant asOf, CostEstimator estimator) {
    try {
      Request request = Request.of(sql);
      Plan plan =
          Distributor.distribute(
              Optimizer.optimize(QueryBinder.bind(Parser.parse(request.query()), asOf)));
      checkNesting(plan);
      Plan requested =
          switch (request.kind()) {
            case RUN -> plan;
            case EXPLAIN -> listing(explain(plan, asOf, estimator));
            case EXPLAIN_ANALYZE -> Explanation.analyzing(plan, explain(plan, asOf, estimator));
          };
      // Every peer will check it too, but could tell the analyst only that it is malformed.
      PlanChecker.check(requested);
      return requested;
    } catch (Rejection rejection) {
      throw invalid(sql, rejection);
    } catch (StackOverflowError e) {
      throw invalid(sql, new Rejection(TOO_DEEP));
    }
  }

  private List<String> explain(Plan plan, Instant asOf, CostEstimator estimator) {
    PlanChecker.check(plan);
    return Explanation.of(plan, estimator.estimate(plan, asOf), engines);
  }

  private static Plan listing(List<String> texts) {
    return Distributor.distribute(
        Listings.of(
            List.of(Explanation.COLUMN),
            texts.stream().flatMap(String::lines).map(List::of).toList()));
  }

  private static InvalidQueryException invalid(String sql, Rejection rejection) {
    String before = rejection.textBefore(sql);
    int line = (int) before.chars().filter(character -> character == '\n').count() + 1;
    int column = before.codePointCount(before.lastIndexOf('\n') + 1, before.length()) + 1;
    return new InvalidQueryException(String.valueOf(rejection.getMessage()), line, column);
  }

  private static void checkNesting(Plan plan) {
    CodedInputStream bytes = plan.toByteString().newCodedInput();
    bytes.setRecursionLimit(MAX_NESTING);
    try {
      var _ = Plan.parseFrom(bytes);
    } catch (IOException e) {
      throw new Rejection(TOO_DEEP);
    }
  }
}
