package org.muster.sql.filter;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Column;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Proofs;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.sql.cost.Cost;
import org.muster.sql.passes.Pass;
import org.muster.sql.passes.PassPlanner.Question;

/**
 * Chooses by cost whether a question in one pass uses a leased filter, or asks for one to be built.
 *
 * @param mostSites how many sites may withhold one address
 * @param leastThreshold a question that asks for fewer sites than this would too often fail its
 *     proof
 * @param leastRows how many rows the mean site must send, on the exchanges that would lose rows
 * @param offers the leases that the asking peer knows of
 * @param now the present, which the filters are about whatever the question's {@code now()} is
 */
public record FilterPlanner(
    int mostSites,
    long leastThreshold,
    double leastRows,
    Map<FilterKind, FilterRole.Use> offers,
    Instant now) {
  public static final FilterPlanner NEVER =
      new FilterPlanner(0, Long.MAX_VALUE, 0, Map.of(), Instant.EPOCH);

  /** From ten sites on, the policy takes an address to be widespread. A larger t saves little. */
  private static final int MOST_SITES = 10;

  /** Below this, the rows cost less than the proof's further exchange does. */
  private static final double LEAST_ROWS = 3_000;

  /** The spans of the filters. A question uses the shortest that covers its window. */
  private static final ImmutableList<Integer> MINUTES = ImmutableList.of(20, 75);

  /** For the time between the question's {@code now()} and its planning. */
  private static final Duration SLACK = Duration.ofSeconds(30);

  /** A plan that a filter would pay for, and the kind of filter. */
  private record Choice(Opportunity opportunity, FilterKind kind) {}

  /** See journal/leased-filter.md for the constants. */
  public static FilterPlanner standard(Map<FilterKind, FilterRole.Use> offers, Instant now) {
    return new FilterPlanner(MOST_SITES, 2 * MOST_SITES, LEAST_ROWS, offers, now);
  }

  /** Whether {@link #standard} planners use this kind. */
  public static boolean isStandard(FilterKind kind) {
    if (kind.getTable() != Table.FLOWS && kind.getTable() != Table.FIREWALL) {
      return false;
    }
    List<Column> columns = Schema.columns(kind.getTable());
    return kind.getMostSites() == MOST_SITES
        && MINUTES.contains(kind.getMinutes())
        && kind.getColumn() >= 0
        && kind.getColumn() < columns.size()
        && columns.get(kind.getColumn()).getType().getKind() == Type.Kind.INET;
  }

  /**
   * The first pass for a question that gets no scout.
   *
   * @param finishing applied to each plan
   */
  public Pass first(Question question, UnaryOperator<Plan> finishing) {
    Optional<Choice> chosen = choose(question);
    if (chosen.isEmpty()) {
      return new Pass.Plain(finishing.apply(question.plain()));
    }
    FilterRole.Use offer = offers.get(chosen.get().kind);
    return offer == null
        ? requesting(chosen.get(), ByteString.EMPTY, finishing)
        : filtered(chosen.get(), offer, finishing);
  }

  /** A line for EXPLAIN, if a filter would pay. */
  public Optional<String> explain(Question question) {
    return choose(question)
        .map(
            choice ->
                "A leased filter lets sites keep home the addresses that at most %s saw. %s"
                    .formatted(
                        mostSites,
                        offers.containsKey(choice.kind)
                            ? "One is at hand, so they will send fewer rows than is shown below"
                            : "None is at hand. They are built while such questions are frequent"));
  }

  /** A failed proof is tried once more, with the filter amended by the buckets that it named. */
  private static Pass filtered(
      Choice choice, FilterRole.Use leases, UnaryOperator<Plan> finishing) {
    return new Pass.Filtered(
        finishing.apply(choice.opportunity.using(choice.kind, leases)),
        failure -> {
          List<Integer> suspects = Proofs.suspectsIn(failure);
          if (suspects.isEmpty() || leases.getDiscoveriesCount() > 0) {
            return requesting(choice, leases.getLeases(0), finishing);
          }
          return filtered(
              choice,
              leases.toBuilder().addAllAmendments(suspects).addAllDiscoveries(suspects).build(),
              finishing);
        },
        requesting(choice, ByteString.EMPTY, finishing));
  }

  private static Pass.Plain requesting(
      Choice choice, ByteString failedLease, UnaryOperator<Plan> finishing) {
    Plan.Builder plan = choice.opportunity.plan().toBuilder();
    plan.getFilterBuilder().setKind(choice.kind).getRequestBuilder().setFailedLease(failedLease);
    return new Pass.Plain(finishing.apply(plan.build()));
  }

  private Optional<Choice> choose(Question question) {
    return Opportunity.allIn(question.plain(), leastThreshold).stream()
        .flatMap(each -> kindFor(each.origin()).map(kind -> new Choice(each, kind)).stream())
        .filter(choice -> pays(choice.opportunity, question))
        .findFirst();
  }

  private Optional<FilterKind> kindFor(Origin origin) {
    Instant from = Instant.ofEpochMilli(origin.fromMicros() / 1000).plus(SLACK);
    return MINUTES.stream()
        .filter(minutes -> !from.isBefore(now.minus(Duration.ofMinutes(minutes))))
        .findFirst()
        .map(
            minutes ->
                FilterKind.newBuilder()
                    .setTable(origin.table())
                    .setColumn(origin.column())
                    .setMinutes(minutes)
                    .setMostSites(mostSites)
                    .build());
  }

  private boolean pays(Opportunity opportunity, Question question) {
    Cost cost = question.estimator().estimate(question.plain(), question.asOf());
    return opportunity.withheld().keySet().stream()
            .mapToDouble(exchange -> cost.sent().get(exchange).rows())
            .sum()
        >= leastRows;
  }
}
