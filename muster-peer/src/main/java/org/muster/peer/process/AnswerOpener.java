package org.muster.peer.process;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.client.display.DeclineText;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Plan;
import org.muster.core.query.Audience;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.engine.lanes.Lanes;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.peer.http.HttpException;
import org.muster.peer.policy.AnnouncedRows;
import org.muster.peer.policy.Announcement;
import org.muster.peer.statistics.MaskingShare;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.dataflow.asking.Asking;
import org.muster.protocol.dataflow.asking.IssueDates;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.PlannerBusyException;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.passes.Pass;
import org.muster.sql.passes.PassPlanner;

/** Unpacks answers within the memory that a peer has for their texts. */
record AnswerOpener(Loop loop, ProtocolStack stack, SharedResources resources) {
  /**
   * Waits on the loop for room for an answer's text, and then uses the text on one of those
   * threads. Nothing is done once the result is complete, and it is told of any failure.
   */
  void open(
      PackedAnswer answer,
      Executor threads,
      CompletableFuture<?> result,
      Consumer<ByteString> use) {
    if (!resources.limits.canOpen(answer)) {
      result.completeExceptionally(
          new HttpException(
              413,
              "too_large",
              "This peer has too little memory for that answer. Fetch it at one with 1g or more."));
      return;
    }
    Scope room = new Scope();
    Runnable work =
        () -> {
          if (!result.isDone()) {
            use.accept(AnswerCodec.open(answer));
          }
        };
    Runnable start =
        () -> {
          var _ =
              CompletableFuture.completedFuture(null)
                  .thenRunAsync(work, threads)
                  .whenComplete(
                      (_, trouble) -> {
                        loop.execute(room::cancel);
                        if (trouble != null) {
                          result.completeExceptionally(trouble);
                        }
                      });
        };
    room.add(stack.makeRoomToOpen(answer, start));
  }
}
