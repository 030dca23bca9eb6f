package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;
import org.muster.engine.run.DuckDbAlone;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.reference.ResultRows;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.synthetic.HuntQuestions;

/**
 * Holds the engine to {@link DuckDbAlone} at every step of a query: the rows and bytes that each
 * site sends, the rows of each merge, and the answer. It asks the hunt's shapes, bench/varied.sql
 * and {@link ComposedQuestions}, with and without hints, while {@link RoughLogs} grow and are
 * upset.
 *
 * <p>For a long run: {@code -Dtest=EnginesAgreeTest -Dfuzz.first=1 -Dfuzz.pacts=20}. {@code
 * -Dfuzz.flood} sets the flood's sources, {@code -Dfuzz.megabytes} the engine's memory, and {@code
 * -Dfuzz.only} a text that the questions must contain. {@code -Dfuzz.shapes} names another file of
 * questions.
 */
@SuppressWarnings("NullAway.Init") // The logs depend on the seed, so the test itself makes them.
final class EnginesAgreeTest {
  private static final int FLOOD_SOURCES = Integer.getInteger("fuzz.flood", 200_000);
  private static final long MEMORY_BYTES = Long.getLong("fuzz.megabytes", 450) << 20;
  private static final int COMPOSED_QUESTIONS = 70;
  private static final List<Integer> PARTITIONS = List.of(1, 1, 2, 3, 8);
  private static final List<List<Integer>> CELLS = List.of(List.of(0, 1), List.of(2));
  private static final CostEstimator MASKED =
      new CostEstimator(new SiteStatistics(Map.of(), true), RoughLogs.SITES);

  /** What each step gave, by its name, and the answer unless the query failed. */
  private record Trace(Map<String, String> steps, Optional<ResultRows> answer) {}

  @AutoClose private final ExecutorService beside = Executors.newSingleThreadExecutor();
  @AutoClose private RoughLogs logs;
  @AutoClose private DuckDbAlone duckDb;
  private final Multiset<String> outcomes = HashMultiset.create();

  static IntStream seeds() {
    int first = Integer.getInteger("fuzz.first", 0);
    return IntStream.range(first, first + Integer.getInteger("fuzz.pacts", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyStepGivesDuckDbsRows(int seed, @TempDir Path folder) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    logs = new RoughLogs(folder, random, FLOOD_SOURCES, MEMORY_BYTES);
    duckDb = new DuckDbAlone(folder.resolve("reference"));
    List<String> questions = questions(random);
    Iterator<RoughLogs.Upset> upsets = List.of(RoughLogs.Upset.values()).iterator();
    int calm = questions.size() / (RoughLogs.Upset.values().length + 1);

    for (int number = 1; number <= questions.size(); number++) {
      String sql = questions.get(number - 1);
      boolean takesHints = random.nextInt(3) == 0;
      int partitions = PARTITIONS.get(random.nextInt(PARTITIONS.size()));
      if (sql.contains(System.getProperty("fuzz.only", ""))) {
        ask(
            "seed %d, %d partitions: %s".formatted(seed, partitions, sql),
            firstPass(sql, takesHints),
            partitions);
      }
      if (number % calm == 0 && upsets.hasNext()) {
        upset(upsets.next());
      } else if (number % 8 == 0) {
        logs.grow();
      }
    }

    for (Fallback.Reason reason : Fallback.Reason.values()) {
      for (int site = 0; site < RoughLogs.SITES; site++) {
        outcomes.add(reason.name(), (int) logs.pact.engine(site).planCounts().fallbacks(reason));
      }
    }
    System.out.println("seed " + seed + ": " + outcomes);
    if (System.getProperty("fuzz.only") == null) {
      assertThat(outcomes.count("rows")).isGreaterThan(questions.size() / 2);
    }
  }

  private List<String> questions(Random random) throws IOException {
    List<String> questions = new ArrayList<>();
    HuntQuestions hunt = new HuntQuestions(logs.design, RoughLogs.SITES);
    for (Shape shape :
        Iterables.concat(
            hunt.shapes(),
            hunt.shapesIn(
                Files.readString(
                    Path.of(System.getProperty("fuzz.shapes", "bench/varied.sql")))))) {
      List<BenchQuestion> spellings = shape.draw(random);
      questions.add(spellings.get(random.nextInt(spellings.size())).sql());
    }
    Stream.generate(() -> ComposedQuestions.draw(random))
        .limit(COMPOSED_QUESTIONS)
        .forEachOrdered(questions::add);
    Collections.shuffle(questions, random);
    return questions;
  }

  private Pass firstPass(String sql, boolean takesHints) {
    return takesHints
        ? new Planner().firstPass(sql, logs.now(), MASKED, HintsTest.EAGER)
        : new Pass.Plain(new Planner().plan(sql, logs.now()));
  }

  private void ask(String name, Pass pass, int partitions) throws Exception {
    Future<Trace> reference = beside.submit(() -> inDuckDb(TotalOrders.fromStage(0, pass.plan())));
    // A site must break its ties by itself, so that it can replay what it sent.
    Trace actual = inEngine(TotalOrders.fromStage(1, pass.plan()), partitions);
    Trace expected = reference.get();

    MapDifference<String, String> difference = Maps.difference(actual.steps, expected.steps);
    assertThat(difference.areEqual())
        .as("%s%nthe engine, then DuckDB: %s", name, difference)
        .isTrue();
    outcomes.add(
        expected.answer.map(all -> all.rows().isEmpty() ? "empty" : "rows").orElse("failed"));
    if (expected.answer.isEmpty()) {
      return;
    }
    ResultRows answer = expected.answer.get();
    assertThat(actual.answer.orElseThrow().differenceFrom(answer, false)).as(name).isEmpty();
    if (pass instanceof Pass.Scout scout) {
      outcomes.add("scout");
      List<Integer> findings = answer.rows().stream().map(row -> row.getFirst().asInt()).toList();
      ask("with a hint, " + name, scout.next().apply(findings), partitions);
    }
  }

  /** A snapshot from before the upset gives what it gave then, though the memory has moved on. */
  private void upset(RoughLogs.Upset upset) throws Exception {
    Query query =
        queryOf(
            new Planner()
                .plan(
                    """
                    SELECT src_ip, count(*), sum(bytes) FROM flows f
                    WHERE ts >= now() - INTERVAL '16 minutes' AND (proto <> 6 OR EXISTS (
                      SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network)))
                    GROUP BY 1""",
                    logs.now()));
    for (int site = 0; site < RoughLogs.SITES; site++) {
      int number = site;
      Contribution.Rows before = logs.pact.contribute(site, query).getRows();
      logs.upset(site, upset);
      assertThat(logs.pact.contribute(site, query).hasRows()).isTrue();
      if (upset.keepsSnapshots()) {
        Contribution.Rows again =
            LocalPact.value(
                done -> logs.pact.engine(number).replay(query, before.getSnapshot(), done));
        assertThat(again.getBundle().equals(before.getBundle()))
            .as("site %d replays a snapshot from before %s", site, upset)
            .isTrue();
      }
    }
    ask("after " + upset, new Pass.Plain(query.getPlan()), 1);
  }

  private Trace inEngine(Plan plan, int partitions) throws Exception {
    Query query = queryOf(plan);
    Map<String, String> steps = new LinkedHashMap<>();
    return trace(
        plan,
        steps,
        () -> {
          List<Bundle> seals = new ArrayList<>();
          for (List<Integer> cell : CELLS) {
            List<Submission> submissions = new ArrayList<>();
            for (int site : cell) {
              submissions.add(logs.pact.submission(site, query));
              for (int number : sentBySites(plan)) {
                Batches sent = unpacked(plan, number, submissions.getLast().rows());
                steps.put("rows " + number + " of site " + site, digest(sent));
                steps.put(
                    "bytes " + number + " of site " + site, digest(plan, sent.list().getFirst()));
              }
            }
            Merged merged = logs.pact.merge(query, submissions);
            assertThat(merged.rejected()).isEmpty();
            seals.add(merged.rows());
            for (int number : sentBySites(plan)) {
              steps.put(
                  "merge " + number + " of " + cell, digest(unpacked(plan, number, merged.rows())));
            }
          }
          return logs.pact.finish(
              query, seals, Layout.newBuilder().setPartitions(partitions).build());
        });
  }

  private Trace inDuckDb(Plan plan) throws Exception {
    Map<String, String> steps = new LinkedHashMap<>();
    return trace(
        plan,
        steps,
        () -> {
          List<List<HeldRows>> sites = new ArrayList<>();
          for (List<Integer> cell : CELLS) {
            for (int site : cell) {
              sites.add(duckDb.contribute(plan, logs.profiles.get(site), logs.pact.store(site)));
              for (int number : sentBySites(plan)) {
                HeldRows sent = sites.getLast().get(number);
                steps.put("rows " + number + " of site " + site, digest(sent));
                steps.put(
                    "bytes " + number + " of site " + site,
                    digest(plan, packed(plan, number, sent)));
              }
            }
            List<List<HeldRows>> members = cell.stream().map(sites::get).toList();
            for (int number : sentBySites(plan)) {
              steps.put(
                  "merge " + number + " of " + cell, digest(duckDb.merge(plan, number, members)));
            }
          }
          return duckDb.finish(plan, sites);
        });
  }

  /** Which value an error quotes depends on the rows' order, so only its cause is compared. */
  private static Trace trace(Plan plan, Map<String, String> steps, Callable<String> answer)
      throws Exception {
    List<String> columns =
        plan.getColumnsList().stream()
            .map(each -> each.getName() + " " + each.getTypeName())
            .toList();
    try {
      return new Trace(steps, Optional.of(ResultRows.parse(columns, answer.call())));
    } catch (QueryException failure) {
      steps.put("failure", failure.reason().getUnproved() ? "unproved" : "error");
      return new Trace(steps, Optional.empty());
    }
  }

  private static Query queryOf(Plan plan) {
    return Query.newBuilder().setPlan(plan).build();
  }

  private static int[] sentBySites(Plan plan) {
    return IntStream.range(0, plan.getExchangesCount())
        .filter(number -> plan.getExchanges(number).getStage() == 0)
        .toArray();
  }

  private static Batches unpacked(Plan plan, int number, Bundle bundle) {
    return Batches.of(number, Field.of(plan.getExchanges(number).getTypesList()), List.of(bundle));
  }

  private static Batch packed(Plan plan, int number, RowSource rows) {
    Exchange exchange = plan.getExchanges(number);
    Rows whole = Rows.empty(Field.of(exchange.getTypesList()));
    rows.read().forEachRemaining(whole::append);
    Packer packer = new Packer(number, exchange, false, new OutputBudget(null));
    packer.accept(whole);
    return packer.finish();
  }

  /** The last bits of DuckDB's sums of doubles depend on the rows' order. */
  private static String digest(Plan plan, Batch batch) {
    return Field.of(plan.getExchanges(batch.getExchange()).getTypesList()).contains(Field.DOUBLE)
        ? "inexact"
        : batch.getData().size() + " with hash " + batch.getData().hashCode();
  }

  /** Does not depend on the rows' order, and leaves doubles to the comparison of answers. */
  private static String digest(RowSource source) {
    long count = 0;
    long sum = 0;
    for (Iterator<Rows> pages = source.read(); pages.hasNext(); ) {
      Rows page = pages.next();
      long[] hashes = new long[page.size()];
      for (Vector vector : page.vectors()) {
        for (int row = 0; row < hashes.length; row++) {
          long mixed = (hashes[row] + numberFor(vector, row)) * 0x9e3779b97f4a7c15L;
          hashes[row] = mixed ^ (mixed >>> 29);
        }
      }
      count += hashes.length;
      sum += Arrays.stream(hashes).sum();
    }
    return count + " with hash " + sum;
  }

  private static long numberFor(Vector vector, int row) {
    if (vector.isNull(row)) {
      return 0x5bd1e995_0badf00dL;
    }
    return switch (vector.field()) {
      case DOUBLE -> 0;
      case VARCHAR -> vector.text(row).hashCode();
      default -> vector.value(row) + 1_000_003 * vector.carry(row);
    };
  }
}
