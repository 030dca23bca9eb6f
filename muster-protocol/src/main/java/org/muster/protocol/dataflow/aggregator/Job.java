package org.muster.protocol.dataflow.aggregator;

import com.google.protobuf.MessageLite;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.ReplyListener;

/**
 * The calls, timers and computing of one aggregation, which all stop when it ends or any part
 * fails.
 */
final class Job implements Cancellable {
  private final Context context;
  private final Query query;
  private final String root;
  private final Consumer<CollectReply> onFault;
  private final Scope scope = new Scope();
  private final Set<String> senders = new HashSet<>();

  /** A fault is given as what the root is to be told. */
  Job(Context context, Query query, String root, Consumer<CollectReply> onFault) {
    this.context = context;
    this.query = query;
    this.root = root;
    this.onFault = onFault;
  }

  Context context() {
    return context;
  }

  Query query() {
    return query;
  }

  <Q extends MessageLite, R extends MessageLite> Cancellable call(
      String site, Procedure<Q, R> procedure, Q request, ReplyListener<R> listener) {
    Cancellable call =
        context
            .calls()
            .call(
                site,
                root,
                query.getAskingSite(),
                procedure,
                request,
                Precedence.of(query),
                listener);
    scope.add(call);
    return call;
  }

  void schedule(long delayMillis, Runnable task) {
    scope.add(context.loop().schedule(delayMillis, task));
  }

  <T> void compute(Function<Consumer<Computed<T>>, Cancellable> work, Consumer<T> done) {
    scope.add(
        work.apply(
            computed -> {
              switch (computed) {
                case Computed.Value<T>(T value) -> done.accept(value);
                case Computed.QueryFault<T>(String message) ->
                    fault(CollectReply.newBuilder().setFailure(message).build());
                case Computed.PeerFault<T>(String message) ->
                    fault(CollectReply.newBuilder().setResigned(message).build());
              }
            }));
  }

  /** Learns the site's roster. {@code done} hears whether that worked, unless the job has ended. */
  void learnFrom(String site, Consumer<Boolean> done) {
    context
        .rosterSync()
        .learnFrom(
            site,
            learnt -> {
              if (!scope.isCancelled()) {
                done.accept(learnt);
              }
            });
  }

  void rowsCameFrom(String site) {
    if (!site.equals(context.overlay().self()) && senders.add(site)) {
      context.counters().raise(Counter.WIDEST_FAN_IN, senders.size());
    }
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  private void fault(CollectReply report) {
    cancel();
    onFault.accept(report);
  }
}
