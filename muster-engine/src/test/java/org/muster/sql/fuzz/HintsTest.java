package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Pass;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.fuzz.HintedQuestions.Kind;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleList;
import org.muster.sql.reference.SampleLogs;

/**
 * Holds plans that follow a hint to PostgreSQL. Each question is scouted on older logs, with other
 * sites, and its hint is then also falsified in several ways. Whatever the hint, the second pass
 * must give PostgreSQL's rows or fail its proof.
 *
 * <p>For a long run: {@code ./test -Dquick -DskipITs -Dtest=HintsTest -Dfuzz.count=5000}.
 */
final class HintsTest {
  private static final int FIRST = Integer.getInteger("fuzz.first", 0);
  private static final int COUNT = Integer.getInteger("fuzz.count", 200);
  private static final int THREADS = Integer.getInteger("fuzz.threads", 2);
  private static final int QUESTIONS_PER_PACT = 45;
  private static final int FALSE_HINTS = 3;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Takes every hint that it can, with margins so narrow that many groups stay at home. */
  static final PassPlanner EAGER =
      new PassPlanner(
          new Margins(1, 2, 6, 30, 1, Double.POSITIVE_INFINITY),
          Double.NEGATIVE_INFINITY,
          Double.NEGATIVE_INFINITY);

  private static final CostEstimator FIVE_SITES = new CostEstimator(SiteStatistics.NONE, 5);

  private static final CostEstimator FIVE_MASKED_SITES =
      new CostEstimator(new SiteStatistics(Map.of(), true), 5);

  private enum Outcome {
    NO_HINT,
    PROVED,
    NOT_PROVED,
    WRONG
  }

  private record Trial(Kind kind, Outcome outcome, String detail) {}

  @Test
  void aHintedPassAgreesWithPostgresOrFailsItsProof() throws Exception {
    List<Trial> trials = new ArrayList<>();
    try (Postgres postgres = new Postgres();
        ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      List<Future<List<Trial>>> runs = new ArrayList<>();
      IntStream.range(FIRST, FIRST + COUNT)
          .boxed()
          .collect(Collectors.groupingBy(seed -> seed / QUESTIONS_PER_PACT))
          .forEach((pact, seeds) -> runs.add(threads.submit(() -> run(postgres, pact, seeds))));
      for (Future<List<Trial>> run : runs) {
        trials.addAll(run.get());
      }
    }
    Map<Kind, Multiset<Outcome>> outcomes = new EnumMap<>(Kind.class);
    for (Trial trial : trials) {
      outcomes
          .computeIfAbsent(trial.kind, _ -> EnumMultiset.create(Outcome.class))
          .add(trial.outcome);
    }
    outcomes.forEach((kind, counts) -> System.out.println(kind + ": " + counts));

    assertThat(trials.stream().filter(trial -> trial.outcome == Outcome.WRONG).limit(5)).isEmpty();
    assertThat(trials)
        .anyMatch(trial -> trial.outcome == Outcome.PROVED && trial.detail.contains("watched"));
    assertThat(outcomes)
        .allSatisfy((_, counts) -> assertThat(counts).contains(Outcome.PROVED, Outcome.NOT_PROVED));
  }

  private static List<Trial> run(Postgres postgres, int pact, List<Integer> seeds)
      throws IOException, SQLException {
    RankedLogs logs = RankedLogs.draw(pact);
    List<Trial> trials = new ArrayList<>();
    try (LoadedPact before = new LoadedPact(logs.before());
        LoadedPact after = new LoadedPact(logs.after());
        Postgres.Session reference = postgres.load(logs.after())) {
      for (int seed : seeds) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Kind kind = KINDS.get(seed % KINDS.size());
        String drawn = new HintedQuestions(random, reference).draw(kind);
        for (String sql :
            seed % 4 < 3 ? List.of(drawn) : List.of(drawn, SampleList.restrict(drawn))) {
          Question question = new Question(seed, kind, sql, reference.ask(sql), after);
          CostEstimator estimator = seed / KINDS.size() % 2 == 0 ? FIVE_SITES : FIVE_MASKED_SITES;
          if (new Planner().firstPass(sql, SampleList.ATTACHED, SampleLogs.AS_OF, estimator, EAGER)
              instanceof Pass.Scout scout) {
            trials.add(question.ask(scout, findings(before, scout)));
            List<Integer> fresh = findings(after, scout);
            for (int lie = 0; lie < FALSE_HINTS; lie++) {
              trials.add(question.ask(scout, falsified(fresh, random)));
            }
          } else {
            trials.add(new Trial(kind, Outcome.NO_HINT, sql));
          }
        }
      }
    }
    return trials;
  }

  static List<Integer> findings(LoadedPact pact, Pass.Scout scout) {
    PlanChecker.check(scout.plan());
    return pact.run(scout.plan(), 2).rows().stream().map(row -> row.getFirst().asInt()).toList();
  }

  /** Drops some findings, and may move the last one, which is a threshold or a value. */
  private static List<Integer> falsified(List<Integer> findings, Random random) {
    List<Integer> changed = new ArrayList<>(findings);
    if (!changed.isEmpty() && random.nextBoolean()) {
      changed.add(changed.removeLast() + random.nextInt(-8, 25));
    }
    for (int drops = random.nextInt(3); drops > 0 && changed.size() > 1; drops--) {
      changed.remove(/* index */ random.nextInt(changed.size()));
    }
    return changed;
  }

  private record Question(int seed, Kind kind, String sql, ResultRows expected, LoadedPact pact) {
    Trial ask(Pass.Scout scout, List<Integer> findings) {
      String name = "%nseed %d, findings %s: %s%n".formatted(seed, findings, sql);
      if (!(scout.next().apply(findings) instanceof Pass.Hinted hinted)) {
        return new Trial(kind, Outcome.NO_HINT, name);
      }
      try {
        return pact.run(hinted.plan(), 1 + seed % 3)
            .differenceFrom(expected, sql.matches("(?s).*LIMIT \\d+( OFFSET \\d+)?"))
            .map(difference -> new Trial(kind, Outcome.WRONG, name + difference))
            .orElse(new Trial(kind, Outcome.PROVED, name));
      } catch (QueryException e) {
        boolean unproved = e.reason().getUnproved();
        return new Trial(kind, unproved ? Outcome.NOT_PROVED : Outcome.WRONG, name + e);
      }
    }
  }
}
