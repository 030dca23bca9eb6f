package org.muster.sql;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.transport.Messages;
import org.muster.sql.bind.Listings;
import org.muster.sql.bind.QueryBinder;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.distribute.Distributor;
import org.muster.sql.explain.EngineChoice;
import org.muster.sql.explain.Explanation;
import org.muster.sql.lists.Attachments;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.rewrite.Sweep;
import org.muster.sql.rewrite.TwoInstants;
import org.muster.sql.rewrite.WatchShape;
import org.muster.sql.syntax.Parser;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Request;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.TreeMemory;

/** Turns SQL into a distributed plan. Safe to share between threads. */
public final class Planner {
  /** Peers read messages up to 100 deep, and a plan travels inside several others. */
  private static final int MAX_NESTING = 90;

  private static final String TOO_DEEP =
      "an expression is nested too deeply; compute part of it in a WITH query";

  private final EngineChoice engines;
  private final PlanningMemory memory;

  /** A planner whose EXPLAIN names no engines. */
  public Planner() {
    this(EngineChoice.UNKNOWN);
  }

  public Planner(EngineChoice engines) {
    this(engines, PlanningMemory.OF_THIS_PROCESS);
  }

  Planner(EngineChoice engines, PlanningMemory memory) {
    this.engines = engines;
    this.memory = memory;
  }

  /** Plans a statement in one pass, for a typical pact of full size. */
  public Plan plan(String sql, Instant asOf) {
    return firstPass(sql, asOf, CostEstimator.TYPICAL, PassPlanner.NEVER).plan();
  }

  /** Plans the statement's query in one pass, without the estimates that are most of planning. */
  public Plan plainPlan(String sql, Attachments attachments, Instant asOf) {
    return read(
        sql,
        (statement, _) -> {
          QueryTree query = Optimizer.prepare(QueryBinder.bind(statement, asOf, attachments));
          return checked(Distributor.distribute(Optimizer.optimize(query)));
        });
  }

  /** Plans a statement that has no lists attached. */
  public Pass firstPass(String sql, Instant asOf, CostEstimator estimator, PassPlanner passes) {
    return firstPass(sql, Attachments.none(), asOf, estimator, passes);
  }

  /**
   * Plans one statement, in which {@code now()} means {@code asOf}, in as many passes as pay.
   *
   * @throws InvalidQueryException if the statement is wrong or unsupported
   * @throws NoRoomException if other statements leave no room for it just now
   */
  public Pass firstPass(
      String sql,
      Attachments attachments,
      Instant asOf,
      CostEstimator estimator,
      PassPlanner passes) {
    return firstPass(sql, attachments, asOf, estimator, passes, _ -> {});
  }

  /** The same, and shows the reader the statement's tree as it was written. */
  public Pass firstPass(
      String sql,
      Attachments attachments,
      Instant asOf,
      CostEstimator estimator,
      PassPlanner passes,
      Consumer<QueryTree> reader) {
    return read(
        sql,
        (statement, kind) ->
            firstPass(
                bind(statement, asOf, attachments, reader),
                kind,
                asOf,
                estimator,
                passes,
                Distributor::distribute));
  }

  /**
   * Plans a local question: in one pass, and for any number of rows. It throws as {@link
   * #firstPass} does.
   */
  public Plan planLocally(
      String sql,
      Attachments attachments,
      Instant asOf,
      CostEstimator estimator,
      Consumer<QueryTree> reader) {
    return read(
            sql,
            (statement, kind) ->
                firstPass(
                    bind(statement, asOf, attachments, reader),
                    checkLocal(kind),
                    asOf,
                    estimator,
                    PassPlanner.NEVER,
                    Distributor::distributeUnbounded))
        .plan();
  }

  /**
   * The types that PostgreSQL would give to the statement's parameters, by their numbers. One that
   * the statement does not read is left out.
   *
   * @param values the text of each parameter, or nothing for NULL
   * @throws InvalidQueryException if the statement is wrong or unsupported
   * @throws NoRoomException if other statements leave no room for it just now
   */
  public Map<Integer, SqlType> parameterTypes(
      String sql, Attachments attachments, Instant asOf, Map<Integer, Optional<String>> values) {
    return read(
        sql, (statement, _) -> QueryBinder.parameterTypes(statement, asOf, attachments, values));
  }

  /**
   * The names and types of the columns that the statement would give. NULL may stand for any value
   * that is not known yet. It throws as {@link #parameterTypes} does.
   */
  public List<Map.Entry<String, SqlType>> columns(
      String sql, Attachments attachments, Instant asOf) {
    return read(
        sql,
        (statement, kind) -> {
          var columns = QueryBinder.columns(statement, asOf, attachments);
          return kind == Request.Kind.RUN
              ? columns
              : List.of(Map.entry(Explanation.COLUMN, SqlType.TEXT));
        });
  }

  /**
   * What a standing question needs to know of a statement. It throws as {@link #firstPass} does.
   */
  public WatchShape shapeOf(String sql, Attachments attachments, Instant asOf) {
    return read(
        sql,
        (statement, kind) ->
            kind == Request.Kind.RUN
                ? WatchShape.of(asOf, now -> QueryBinder.bind(statement, now, attachments))
                : WatchShape.UNDATED);
  }

  private static Request.Kind checkLocal(Request.Kind kind) {
    if (kind == Request.Kind.EXPLAIN_ANALYZE) {
      throw new Rejection(
          "EXPLAIN ANALYZE measures the stages of a pact's question; use EXPLAIN, or ask this site by name");
    }
    return kind;
  }

  private <T> T read(String sql, BiFunction<Syntax, Request.Kind, T> reader) {
    try (PlanningMemory.Share share = memory.share()) {
      Request request = Request.of(sql);
      Syntax statement = Parser.parse(request.query(), share::add);
      return TreeMemory.chargeTo(share::add, () -> reader.apply(statement, request.kind()));
    } catch (Rejection rejection) {
      throw invalid(sql, rejection);
    } catch (StackOverflowError e) {
      throw invalid(sql, new Rejection(TOO_DEEP));
    }
  }

  private static QueryTree bind(
      Syntax statement, Instant asOf, Attachments attachments, Consumer<QueryTree> reader) {
    Function<Instant, QueryTree> binder = now -> QueryBinder.bind(statement, now, attachments);
    OptionalLong from = attachments.sweptFromMillis();
    QueryTree bound =
        from.isPresent() ? Sweep.over(from.getAsLong(), asOf, binder) : binder.apply(asOf);
    if (attachments.comparedMillis().isPresent()) {
      Instant earlier = Instant.ofEpochMilli(attachments.comparedMillis().getAsLong());
      bound = TwoInstants.of(binder.apply(earlier), bound);
    }
    reader.accept(bound);
    return bound;
  }

  private Pass firstPass(
      QueryTree bound,
      Request.Kind kind,
      Instant asOf,
      CostEstimator estimator,
      PassPlanner passes,
      Function<QueryTree, Plan> distributor) {
    QueryTree query = Optimizer.prepare(bound);
    Plan plan = checked(distributor.apply(Optimizer.optimize(query)));
    var question = new PassPlanner.Question(query, plan, estimator, asOf);
    Function<Plan, List<String>> explain =
        each ->
            Explanation.of(each, estimator.estimate(each, asOf), estimator.statistics(), engines);
    return switch (kind) {
      case RUN -> passes.first(question, Planner::checked, each -> each);
      case EXPLAIN -> new Pass.Plain(listing(passes.explain(question, Planner::checked, explain)));
      case EXPLAIN_ANALYZE ->
          passes.first(
              question, Planner::checked, each -> Explanation.analyzing(each, explain.apply(each)));
    };
  }

  private static Plan listing(List<String> texts) {
    return Distributor.distribute(
        Listings.of(
            List.of(Explanation.COLUMN),
            texts.stream().flatMap(String::lines).map(List::of).toList()));
  }

  private static InvalidQueryException invalid(String sql, Rejection rejection) {
    return new InvalidQueryException(
        String.valueOf(rejection.getMessage()), rejection.textBefore(sql));
  }

  /** Every peer will check a plan too, but could tell the analyst only that it is malformed. */
  private static Plan checked(Plan plan) {
    ByteString content = plan.toByteString();
    CodedInputStream bytes = content.newCodedInput();
    bytes.setRecursionLimit(MAX_NESTING);
    try {
      var _ = Plan.parseFrom(bytes);
    } catch (IOException e) {
      throw new Rejection(TOO_DEEP);
    }
    try {
      Messages.checkFields(Plan.getDescriptor(), content);
    } catch (InvalidProtocolBufferException e) {
      throw new Rejection(
          "the statement's plan is too large to send; simplify it, or attach its values as a list");
    }
    if (plan.getListsCount() > ListEncoding.MOST_LISTS
        || plan.getListsList().stream().mapToLong(ListReference::getBytes).sum()
            > ListEncoding.MOST_BYTES) {
      throw new Rejection("a question can read 32 lists at most, of 16 MB in all");
    }
    if (!PlanChecker.isNarrowEnough(plan)) {
      throw new Rejection("one step needs more than 4096 columns; use fewer keys or measures");
    }
    return plan;
  }
}
