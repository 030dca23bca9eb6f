package org.muster.peer.process;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.execution.Computed;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.Plan;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.query.Warning;
import org.muster.core.query.Warnings;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.engine.LocalEngine;
import org.muster.engine.OwnRows;
import org.muster.engine.lanes.Lanes;
import org.muster.peer.api.LocalAnswer;
import org.muster.peer.api.OpenQuestions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.protocol.query.role.HeldQueries;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;

/** Answers one local question from this site's own logs. It needs no other peer, and no budget. */
final class LocalInquiry implements Lanes.Work {
  private static final Warning RECOVERING =
      Warnings.of(
          "recovering",
          "This site has lost some of its logs, or cannot yet tell. The rows are of those that it has.");

  /**
   * What all the local questions of a site use.
   *
   * @param hasLostLogs is read on the loop
   * @param audit is told of each query on the loop, and says there whether it may run
   */
  record Site(
      String name,
      Supplier<Roster> roster,
      Loop loop,
      SharedResources resources,
      LocalEngine engine,
      NetworkDirectory networks,
      Supplier<SiteStatistics> statistics,
      BooleanSupplier hasLostLogs,
      BiConsumer<Query, Consumer<Boolean>> audit) {
    CompletableFuture<Verdict> ask(Question question) {
      return new LocalInquiry(this, question).start();
    }
  }

  private final Site site;
  private final Question question;
  private final Cautioner cautioner = new Cautioner();
  private final Query.Builder query;
  private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

  private LocalInquiry(Site site, Question question) {
    this.site = site;
    this.question = question;
    this.query =
        Query.newBuilder()
            .setKey(ThreadLocalRandom.current().nextLong())
            .setAskingSite(site.name())
            .setAnalyst(question.analyst())
            .setIssuedAtMillis(site.loop().wallClock())
            .setSql(question.sql())
            .setAsOfMillis(question.asOfMillis())
            .setEarlierTickMillis(question.tick().earlierMillis())
            .setTerms(question.terms());
    question.tick().earlierBatch().ifPresent(query::setEarlierBatch);
  }

  private CompletableFuture<Verdict> start() {
    long allowed = question.terms().getDeadlineMillis();
    Cancellable planning =
        site.resources()
            .planningThreads
            .submit(Precedence.at(site.loop().now(), allowed), query.getKey(), this);
    var _ = verdict.whenComplete((_, _) -> planning.cancel());
    Verdict late =
        new Verdict.Failed(
            "This site could not finish the question by its deadline. Allow more time, or shorten the window.");
    return verdict.completeOnTimeout(late, allowed, TimeUnit.MILLISECONDS);
  }

  @Override
  public void shed() {
    verdict.complete(new Verdict.Overloaded("Too many questions are waiting at this peer."));
  }

  @Override
  public void run() {
    try {
      Attachments attachments = question.attachments(site.networks());
      Plan plan =
          site.resources()
              .planner
              .planLocally(
                  question.sql(),
                  attachments,
                  Instant.ofEpochMilli(question.asOfMillis()),
                  new CostEstimator(site.statistics().get(), 1),
                  tree ->
                      cautioner.read(
                          question, tree, site.roster().get().find(site.name()).stream().toList()));
      Query planned =
          query
              .clone()
              .setPlan(plan)
              .setCautions(cautioner.about(plan, question.asOfMillis()))
              .addAllListContents(plan.getListsList().stream().map(attachments::contentOf).toList())
              .build();
      OpenQuestions.OF_THIS_PROCESS.hold(List.of(), HeldQueries.countedBytesOf(planned), verdict);
      site.loop().execute(() -> logAndCompute(planned));
    } catch (InvalidQueryException problem) {
      verdict.complete(new Verdict.Invalid(problem));
    } catch (NoRoomException busy) {
      verdict.complete(new Verdict.Overloaded(String.valueOf(busy.getMessage())));
    } catch (CancellationException stopped) {
      throw stopped;
    } catch (RuntimeException | StackOverflowError bug) {
      verdict.completeExceptionally(bug);
    }
  }

  private void compute(Query planned) {
    Query asked =
        site.hasLostLogs().getAsBoolean()
            ? planned.toBuilder()
                .setCautions(planned.getCautions().toBuilder().addWarnings(RECOVERING))
                .build()
            : planned;

    CompletableFuture<Computed<OwnRows>> work =
        site.engine().readOwnLogs(asked, question.tick().snapshot());
    var _ = work.thenAccept(computed -> verdict.complete(verdictOf(asked, computed)));
    var _ = verdict.whenComplete((_, _) -> work.cancel(false));
  }

  private void logAndCompute(Query planned) {
    site.audit()
        .accept(
            planned,
            isLogged -> {
              if (!isLogged) {
                verdict.complete(
                    new Verdict.Overloaded(
                        "This site's audit log cannot take the question. Its disk is full or has stalled."));
              } else if (!verdict.isDone()) {
                compute(planned);
              }
            });
  }

  private static Verdict verdictOf(Query asked, Computed<OwnRows> computed) {
    return switch (computed) {
      case Computed.Value(OwnRows rows) ->
          new Verdict.Local(new LocalAnswer(asked.toBuilder().clearListContents().build(), rows));
      case Computed.QueryFault(String why, _) -> new Verdict.Failed(why);
      case Computed.PeerFault<?> fault when fault.isLackOfMemory() ->
          new Verdict.Failed(fault.message());
      case Computed.PeerFault(String why) ->
          new Verdict.Overloaded("This peer could not compute the question: " + why);
    };
  }
}
