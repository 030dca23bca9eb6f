package org.muster.peer.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.execution.EngineParts;
import org.muster.core.query.Outcome;
import org.muster.core.query.Terms;
import org.muster.core.roster.Directory;
import org.muster.core.runtime.Loop;
import org.muster.lab.simulation.model.ModelEngine;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.query.exchange.Limits;
import org.muster.sql.Planner;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class PeerQuestionsTest {
  private static final String SQL = "SELECT count(*) FROM flows";
  private static final int MEMBERS = 5;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReplyComesThoughTheLoopNeverRunsAgain(boolean beforePlanning, @TempDir Path folder)
      throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (SharedResources resources = new SharedResources(1, 1, folder)) {
      resources.planner.plan(SQL, Instant.EPOCH);
      Loop loop = resources.loops.newLoop();
      if (beforePlanning) {
        loop.execute(release::join);
      }
      Terms terms = Terms.newBuilder().setDeadlineMillis(500).build();

      assertThat(
              new PeerQuestions(
                      loop,
                      frozenStack(),
                      resources,
                      () -> SiteStatistics.NONE,
                      () -> 1,
                      NetworkDirectory.NONE)
                  .ask(new Question("analyst", SQL, 0, terms)))
          .succeedsWithin(Duration.ofMinutes(1))
          .matches(
              verdict ->
                  verdict instanceof Verdict.Overloaded
                      || (verdict instanceof Verdict.Refused(Outcome.Refusal refusal)
                          && refusal.getMissingCount() == MEMBERS));
      release.complete(true);
    }
  }

  @Test
  void timeSpentUnreadCountsTowardsTheDeadline(@TempDir Path folder) throws Exception {
    try (SharedResources resources = new SharedResources(1, 1, folder)) {
      PeerQuestions questions =
          new PeerQuestions(
              resources.loops.newLoop(),
              frozenStack(),
              resources,
              () -> SiteStatistics.NONE,
              () -> 1,
              NetworkDirectory.NONE);
      Question question =
          new Question("analyst", SQL, 0, Terms.newBuilder().setDeadlineMillis(2_000).build());
      List<String> order = new CopyOnWriteArrayList<>();
      CountDownLatch both = new CountDownLatch(2);

      resources.httpThreads.execute(
          () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1_500));
            var _ =
                questions
                    .ask(question)
                    .thenRun(
                        () -> {
                          order.add("reply");
                          both.countDown();
                        });
            // Timers of one thread keep their order, however slow the machine.
            var _ =
                resources.httpThreads.schedule(
                    () -> {
                      order.add("1.7 s after reading");
                      both.countDown();
                    },
                    1_700,
                    TimeUnit.MILLISECONDS);
          });
      both.await();

      assertThat(order).containsExactly("reply", "1.7 s after reading");
    }
  }

  @Test
  void aShortQuestionLeavesMostOfItsSecondForAStall(@TempDir Path folder) throws Exception {
    try (SharedResources resources = new SharedResources(1, 1, folder)) {
      Question question =
          new Question("analyst", SQL, 0, Terms.newBuilder().setDeadlineMillis(1).build());
      var verdict =
          new PeerQuestions(
                  resources.loops.newLoop(),
                  frozenStack(),
                  resources,
                  () -> SiteStatistics.NONE,
                  () -> 1,
                  NetworkDirectory.NONE)
              .ask(question);

      // Timers of one thread keep their order, however slow the machine.
      assertThat(resources.httpThreads.schedule(verdict::isDone, 250, TimeUnit.MILLISECONDS).get())
          .isTrue();
    }
  }

  @Test
  void hardQuestionsNeitherHoldUpPlanningNorOutliveTheirDeadlines(@TempDir Path folder)
      throws Exception {
    // A chain of joins in a scrambled order, which would take many minutes to plan.
    int tables = 401;
    String hard =
        IntStream.range(0, tables)
                .mapToObj(n -> "flows t" + n * 97 % tables)
                .collect(joining(", ", "SELECT count(*) FROM ", " WHERE "))
            + IntStream.range(1, tables)
                .mapToObj(n -> "t%d.dst_port = t%d.src_port".formatted(n - 1, n))
                .collect(joining(" AND "));
    try (SharedResources resources = new SharedResources(1, 1, folder)) {
      PeerQuestions questions =
          new PeerQuestions(
              resources.loops.newLoop(),
              frozenStack(),
              resources,
              () -> SiteStatistics.NONE,
              () -> 1,
              NetworkDirectory.NONE);
      Terms patient = Terms.newBuilder().setDeadlineMillis(120_000).build();
      List<CompletableFuture<Verdict>> abandoned =
          Stream.generate(() -> questions.ask(new Question("analyst", hard, 0, patient)))
              .limit(3)
              .toList();

      assertThat(questions.ask(new Question("analyst", "SELECT nothing", 0, patient)))
          .succeedsWithin(Duration.ofMinutes(1))
          .isInstanceOf(Verdict.Invalid.class);
      assertThat(abandoned).noneMatch(CompletableFuture::isDone);

      abandoned.forEach(verdict -> verdict.cancel(false));
      Terms hasty = Terms.newBuilder().setDeadlineMillis(300).build();
      assertThat(questions.ask(new Question("analyst", hard, 0, hasty)))
          .succeedsWithin(Duration.ofMinutes(1))
          .isInstanceOf(Verdict.Overloaded.class);
      Awaitility.await()
          .atMost(Duration.ofSeconds(20))
          .until(
              () ->
                  Thread.getAllStackTraces().values().stream()
                      .flatMap(Arrays::stream)
                      .noneMatch(frame -> frame.getClassName().equals(Planner.class.getName())));
    }
  }

  /** Makes a stack whose simulated world never runs, so that none of its timers fires. */
  private static ProtocolStack frozenStack() throws IOException {
    SeededPact pact = SeededPact.of(MEMBERS);
    String name = SeededPact.siteName(0);
    World world = new World(1);
    Host host = world.addHost(name);
    ModelSite site = new ModelSite(name, 1, 1, 1, world::now);
    return new ProtocolStack(
        host.loop(),
        host.transport(),
        new Directory(name, pact.roster()),
        pact.key(name).notary(),
        EngineParts.of(new ModelEngine(site, host.loop())),
        new ProtocolStack.Storage(
            host.disk().folder("roster"),
            host.disk().folder("answers"),
            host.disk().folder("recovery"),
            host.keyDisk(),
            site,
            AnswerLimits.DEFAULT,
            Limits.forHeap(1L << 30)));
  }
}
