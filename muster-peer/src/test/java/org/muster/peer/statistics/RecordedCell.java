package org.muster.peer.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.muster.core.execution.Submission;
import org.muster.core.plan.Pass;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.ResultRows;
import org.muster.store.Snapshot;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.Shape;
import org.muster.testkit.questions.ShapeMix;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.HuntQuestions;
import org.muster.testkit.synthetic.LogDesign;

/**
 * What the 47 full-size sites of one cell send for some of the hunt's questions, kept in a folder
 * for {@link CellBenchmark}. One site is flooded, and the plans are those of a pact of 3,000.
 *
 * <p>Arguments: the folder; the number of questions; and, in place of the hunt's shapes, a file of
 * others. {@code -Dseed} picks the questions.
 */
public record RecordedCell(Path folder) {
  static final int SITES = 47;

  private static final int FULL_SIZE = 3000;
  private static final Instant NOW = Instant.ofEpochMilli(4_000_000_000_000L);
  private static final LogDesign LOGS =
      new LogDesign(1, 1, NOW.toEpochMilli(), 30, new LogDesign.TwoWay(1, 1_000_000));

  public static void main(String[] arguments) throws IOException, SQLException {
    RecordedCell cell = new RecordedCell(Files.createDirectories(Path.of(arguments[0])));
    HuntQuestions hunt = new HuntQuestions(LOGS, FULL_SIZE);
    List<Shape> shapes =
        arguments.length > 2
            ? hunt.shapesIn(Files.readString(Path.of(arguments[2])))
            : hunt.shapes();
    List<Query> passes =
        cell.plan(new ShapeMix(shapes, Long.getLong("seed", 1)), Integer.parseInt(arguments[1]));
    IntStream.range(0, SITES).parallel().forEach(site -> cell.contribute(site, passes));
  }

  /** The shape of each pass. */
  List<String> shapes() throws IOException {
    return Files.readAllLines(folder.resolve("shapes"), UTF_8);
  }

  Query query(int pass) throws IOException {
    return Query.parseFrom(Files.readAllBytes(folder.resolve(pass + ".query")));
  }

  Submission submission(int pass, int site) throws IOException {
    SiteProfile profile = HuntBenchmark.profile(site);
    Bundle rows = Bundle.parseFrom(Files.readAllBytes(folder.resolve(pass + "." + site)));
    return new Submission(profile.site(), profile.kind(), profile.region(), rows);
  }

  /** The median site asks, and its own findings serve as each scout's. */
  private List<Query> plan(ShapeMix mix, int questions) throws IOException, SQLException {
    List<Query> passes = new ArrayList<>();
    List<String> shapes = new ArrayList<>();
    try (LocalPact asker = open(0);
        Snapshot snapshot = asker.store(0).pin()) {
      CostEstimator estimator =
          new CostEstimator(
              LogSampler.sample(snapshot, HuntBenchmark.profile(0).pseudonyms(), NOW), FULL_SIZE);
      for (int number = 0; number < questions; number++) {
        BenchQuestion question = mix.get();
        Pass pass = new Planner().firstPass(question.sql(), NOW, estimator, PassPlanner.suiting(1));
        while (true) {
          Query query = Query.newBuilder().setSql(question.sql()).setPlan(pass.plan()).build();
          Files.write(folder.resolve(passes.size() + ".query"), query.toByteArray());
          passes.add(query);
          shapes.add(question.questionClass().label() + "/" + question.shapeName());
          if (!(pass instanceof Pass.Scout scout)) {
            break;
          }
          ResultRows found = ResultRows.parse(List.of(), asker.run(scout.plan(), 1));
          pass =
              scout.next().apply(found.rows().stream().map(row -> row.getFirst().asInt()).toList());
        }
      }
    }
    Files.write(folder.resolve("shapes"), shapes, UTF_8);
    return passes;
  }

  private void contribute(int site, List<Query> passes) {
    try {
      try (LocalPact alone = open(site)) {
        for (int pass = 0; pass < passes.size(); pass++) {
          Bundle rows = alone.submission(0, passes.get(pass)).rows();
          Files.write(folder.resolve(pass + "." + site), rows.toByteArray());
        }
      }
      MoreFiles.deleteRecursively(storeOf(site), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private LocalPact open(int site) throws IOException {
    SiteProfile profile = HuntBenchmark.profile(site);
    LocalPact alone = new LocalPact(storeOf(site), List.of(profile), 2L << 30);
    Feeder.start(alone.store(0), LOGS, profile.site()).close();
    return alone;
  }

  private Path storeOf(int site) {
    return folder.resolve("store-" + site);
  }
}
