package org.muster.peer.process;

import java.io.IOException;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.muster.peer.api.SiteView;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.recovery.Acceptance;
import org.muster.protocol.recovery.Standing;
import org.muster.protocol.recovery.Waiver;
import org.muster.runtime.loop.NettyLoop;
import org.muster.runtime.transport.NettyTransport;
import org.muster.runtime.transport.Traffic;
import org.muster.store.SiteStore;

/** Reads the peer's state, on its loop, for callers on other threads. */
final class PeerSite implements SiteView {
  private final NettyLoop loop;
  private final ProtocolStack stack;
  private final NettyTransport transport;
  private final PeerQuestions questions;
  private final SiteStore store;

  PeerSite(
      NettyLoop loop,
      ProtocolStack stack,
      NettyTransport transport,
      PeerQuestions questions,
      SiteStore store) {
    this.loop = loop;
    this.stack = stack;
    this.transport = transport;
    this.questions = questions;
    this.store = store;
  }

  @Override
  public CompletableFuture<Status> status() {
    return CompletableFuture.supplyAsync(
        () ->
            new Status(
                stack.overlay().self(),
                stack.isReady()
                    && !questions.isLeaving()
                    && !stack.overlay().diskStalls().isStalledHere(),
                stack.recovery().standing() == Standing.RECOVERING || store.hasLostLogs(),
                stack.overlay().roster()),
        loop::execute);
  }

  @Override
  public CompletableFuture<Acceptance> acceptLoss(Waiver waiver) {
    CompletableFuture<Acceptance> outcome = new CompletableFuture<>();
    loop.execute(() -> accept(waiver, outcome::complete));
    return outcome.thenApplyAsync(
        acceptance -> {
          if (acceptance == Acceptance.ACCEPTED) {
            acceptInStore(waiver);
          }
          return acceptance;
        },
        Thread.ofPlatform().name("accept-loss").daemon()::start);
  }

  private void acceptInStore(Waiver waiver) {
    try {
      store.acceptLoss();
      if (waiver == Waiver.ANY_WITHDRAWALS) {
        store.withdrawals().waiveUncarried();
      }
    } catch (IOException failure) {
      throw new CompletionException(failure);
    }
  }

  private void accept(Waiver waiver, Consumer<Acceptance> done) {
    Consumer<Boolean> onceDated =
        saved -> {
          if (saved) {
            stack.acceptLoss(waiver, done);
          } else {
            done.accept(Acceptance.UNSAVED);
          }
        };
    if (store.hasLostLogs()) {
      stack.recovery().storeHasLostRows(onceDated);
    } else {
      onceDated.accept(true);
    }
  }

  @Override
  public CompletableFuture<SortedMap<String, Long>> counters() {
    SortedMap<String, Long> process = ProcessCounters.read();
    return CompletableFuture.supplyAsync(() -> withOwnCounters(process), loop::execute);
  }

  private SortedMap<String, Long> withOwnCounters(SortedMap<String, Long> counters) {
    Traffic traffic = transport.totals();
    counters.putAll(stack.counters());
    counters.put("bytes_sent", traffic.bytesSent());
    counters.put("bytes_received", traffic.bytesReceived());
    counters.put("frames_sent", traffic.framesSent());
    counters.put("frames_received", traffic.framesReceived());
    counters.put("frames_dropped", traffic.framesDropped());
    counters.put("connections_made", traffic.connections());
    counters.put("failed_callbacks", loop.failedCallbacks());
    counters.put("links", (long) transport.links().size());
    counters.put("store_memory_bytes", store.memoryBytes());
    return counters;
  }
}
