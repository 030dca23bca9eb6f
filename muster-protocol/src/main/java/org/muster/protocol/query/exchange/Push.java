package org.muster.protocol.query.exchange;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Empty;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.muster.core.execution.Computed;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.Session;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.Procedures;

/**
 * One block on its way. Each acknowledgement lets one more chunk go.
 *
 * <p>The chunks of a block that is on the heap take no memory of their own. Those of a spilled
 * block are read back as there is room, which all of a peer's blocks share. Such a chunk gives its
 * room up if its consumer falls silent or does not take it, so that it cannot hold up the other
 * blocks.
 */
final class Push implements Cancellable {
  private static final long RETRY_MILLIS = 300;

  /**
   * What all pushes of one peer share.
   *
   * @param firstChunks the room that a block waits for while it has no chunk in flight
   * @param furtherChunks the room for more, which a block does without if it is taken
   */
  record Means(
      Loop loop, Dht dht, Spills spills, MemoryBudget firstChunks, MemoryBudget furtherChunks) {}

  private final Means means;
  private final String site;
  private final Chunk header;
  private final List<Chunk> chunks;
  private final long order;
  private final Runnable delivered;
  private final Consumer<String> failed;
  private final NavigableSet<Integer> unsent = new TreeSet<>();
  private final Map<Integer, Scope> unacknowledged = new TreeMap<>();
  private Cancellable retry = Cancellable.NOTHING;
  private int window;
  private boolean isSpilled;

  Push(
      Means means,
      String site,
      Chunk header,
      List<Chunk> chunks,
      long order,
      Runnable delivered,
      Consumer<String> failed) {
    this.means = means;
    this.site = site;
    this.header = header;
    this.chunks = chunks;
    this.order = order;
    this.delivered = delivered;
    this.failed = failed;
    IntStream.range(0, chunks.size()).forEach(unsent::add);
  }

  void start(int mostInFlight, boolean spilled) {
    window = mostInFlight;
    isSpilled = spilled;
    fillWindow();
  }

  /** Sends a block that is one small chunk. No window waits for it, so it needs no reply. */
  Cancellable post() {
    Chunk whole = chunk(0, chunks.getFirst().getRows());
    return means.dht().post(site, Procedures.CHUNK, whole, order, delivered);
  }

  @Override
  public void cancel() {
    retry.cancel();
    unacknowledged.values().forEach(Scope::cancel);
  }

  private void fillWindow() {
    while (!unsent.isEmpty() && unacknowledged.size() < window) {
      int index = unsent.first();
      Bundle rows = chunks.get(index).getRows();
      Scope sending = new Scope();
      if (!isSpilled) {
        sending.add(
            means
                .dht()
                .call(site, Procedures.CHUNK, chunk(index, rows), order, _ -> acknowledged(index)));
      } else if (unacknowledged.isEmpty()) {
        sending.add(
            means
                .firstChunks()
                .reserve(rows.getSerializedSize(), order, () -> load(index, sending)));
      } else {
        Optional<Cancellable> room = means.furtherChunks().tryReserve(rows.getSerializedSize());
        if (room.isEmpty()) {
          return;
        }
        sending.add(room.get());
        load(index, sending);
      }
      unacknowledged.put(unsent.removeFirst(), sending);
    }
  }

  private void load(int index, Scope sending) {
    Consumer<Computed<Bundle>> send =
        loaded -> {
          if (sending.isCancelled()) {
            return;
          }
          switch (loaded) {
            case Computed.Value(Bundle rows) ->
                sending.add(
                    means
                        .dht()
                        .put(
                            site,
                            Procedures.CHUNK,
                            chunk(index, rows),
                            order,
                            new SpilledChunk(index)));
            case Computed.QueryFault(String message, _) -> fail(message);
            case Computed.PeerFault(String message) -> fail(message);
          }
        };
    means.spills().load(chunks.get(index).getRows(), send);
  }

  private Chunk chunk(int index, Bundle rows) {
    return header.toBuilder()
        .setIndex(index)
        .setContinues(chunks.get(index).getContinues())
        .setRows(rows)
        .build();
  }

  private void acknowledged(int index) {
    requireNonNull(unacknowledged.remove(index)).cancel();
    fillWindow();
    if (unacknowledged.isEmpty()) {
      delivered.run();
    }
  }

  private void fail(String message) {
    cancel();
    failed.accept(message);
  }

  /** A spilled chunk is sent as a session, whose caller hears when the callee does not hold it. */
  private final class SpilledChunk implements Session.Listener<Empty> {
    private final int index;

    SpilledChunk(int index) {
      this.index = index;
    }

    @Override
    public void replied(Empty reply) {
      acknowledged(index);
    }

    @Override
    public void reported(Empty report) {}

    @Override
    public void silent() {
      forgotten();
    }

    @Override
    public void forgotten() {
      requireNonNull(unacknowledged.remove(index)).cancel();
      unsent.add(index);
      retry.cancel();
      retry = means.loop().schedule(RETRY_MILLIS, Push.this::fillWindow);
    }
  }
}
