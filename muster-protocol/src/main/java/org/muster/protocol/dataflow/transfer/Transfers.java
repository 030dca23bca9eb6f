package org.muster.protocol.dataflow.transfer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.attestation.Claim;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.wire.Chunk;
import org.muster.protocol.dataflow.wire.DeltaGroup;
import org.muster.protocol.dataflow.wire.DeltaGroupReply;
import org.muster.protocol.dataflow.wire.Destination;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;

/** One peer's sending and receiving of blocks, and its account of the rows that it holds. */
public final class Transfers {
  /** Chunks in flight from one producer, over all the blocks of one output. */
  private static final int WINDOW = 8;

  /**
   * What is held is counted in units, and each chunk as one at least. All of them together are
   * nearly 4 GB. One sender can take half of that at most, so every block that it sends has a size
   * that fits in an int.
   */
  private static final int UNIT_BYTES = 64 << 10;

  private static final int MOST_UNITS = 60_000;

  /**
   * A store's name. It includes the creator, because any producer learns the number and could reuse
   * it.
   */
  private record Name(String creator, long number) {}

  private final String self;
  private final Dht dht;
  private final Engine engine;
  private final Limits limits;
  private final Map<Name, BlockStore> stores = new HashMap<>();
  private final Multiset<String> unitsBySender = HashMultiset.create();
  private long heapBytes;
  private long spilledBytes;

  public Transfers(String self, Dht dht, Engine engine, Limits limits) {
    this.self = self;
    this.dht = dht;
    this.engine = engine;
    this.limits = limits;
    dht.subscribe(Procedures.CHUNK, this::received);
    dht.subscribe(Procedures.DELTAS, this::receivedGroup);
  }

  public Limits limits() {
    return limits;
  }

  /** How much this peer has spilled since it started. */
  public long spilledBytes() {
    return spilledBytes;
  }

  /** How many units of rows it holds now. */
  public int held() {
    return unitsBySender.size();
  }

  /** A store that takes chunks until it is cancelled. It replaces any other of that name. */
  public BlockStore open(String creator, long number, Query query, BlockStore.Listener listener) {
    Name name = new Name(creator, number);
    BlockStore store = new BlockStore(this, query, listener, closed -> stores.remove(name, closed));
    stores.put(name, store);
    return store;
  }

  /**
   * Pushes one block, and runs {@code delivered} when the consumer holds all of it.
   *
   * @param fellows how many blocks share the window with this one, itself included
   */
  public Cancellable push(
      Query query,
      String creator,
      Destination to,
      long block,
      Bundle rows,
      int fellows,
      Runnable delivered) {
    List<Chunk> chunks = Chunks.cut(rows, limits.chunkBytes());
    Chunk header =
        Chunk.newBuilder()
            .setCreator(creator)
            .setStore(to.getStore())
            .setBlock(block)
            .setCount(chunks.size())
            .build();
    Push push = new Push(to.getSite(), header, chunks, Precedence.of(query), delivered);
    for (int credit = Math.ceilDiv(WINDOW, fellows); credit > 0; credit--) {
      push.sendNext();
    }
    return push.calls;
  }

  /** Hashes rows. A few are done at once, before this returns, and many off the loop. */
  public void digest(Loop loop, List<Bundle> bundles, Consumer<List<ByteString>> done) {
    Supplier<List<ByteString>> work = () -> bundles.stream().map(Claim::digestOf).toList();
    if (bundles.stream().mapToLong(Bundle::getSerializedSize).sum() <= limits.chunkBytes()) {
      done.accept(work.get());
    } else {
      loop.offload(work, done);
    }
  }

  /** Keeps the rows, on the heap or on disk, until the result is cancelled. */
  Cancellable keep(Query query, String sender, Bundle rows, Consumer<Computed<Bundle>> kept) {
    int bytes = rows.getSerializedSize();
    int units = 1 + bytes / UNIT_BYTES;
    Scope scope = new Scope();
    unitsBySender.add(sender, units);
    scope.add(() -> unitsBySender.remove(sender, units));
    if (bytes < limits.chunkBytes() / 64 || heapBytes + bytes <= limits.heapBytes()) {
      heapBytes += bytes;
      scope.add(() -> heapBytes -= bytes);
      kept.accept(new Computed.Value<>(rows));
    } else {
      spilledBytes += bytes;
      scope.add(engine.spill(query, rows, kept));
    }
    return scope;
  }

  private void received(Chunk chunk, Responder<Empty> responder) {
    String sender = responder.caller();
    BlockStore store = stores.get(new Name(chunk.getCreator(), chunk.getStore()));
    if (store == null
        || !store.accepts(sender)
        || !FairShare.hasRoom(MOST_UNITS, held(), () -> unitsBySender.count(sender))) {
      // A chunk can overtake the request that opens its store.
      responder.putOff();
    } else {
      store.add(sender, chunk, responder);
    }
  }

  /**
   * Stores the group's blocks that an aggregator here still wants. The sender puts any others in
   * its replies.
   */
  private void receivedGroup(DeltaGroup group, Responder<DeltaGroupReply> responder) {
    String sender = responder.caller();
    Set<DeltaGroup.Part> wanted = new HashSet<>();
    for (DeltaGroup.Part part : group.getPartsList()) {
      BlockStore store = stores.get(new Name(self, part.getStore()));
      if (store != null && store.admitsSmallBlock(sender)) {
        wanted.add(part);
      }
    }
    if (wanted.isEmpty()) {
      responder.reply(DeltaGroupReply.getDefaultInstance());
      return;
    }
    Consumer<Computed<List<Batch>>> decoded =
        result -> {
          Iterator<Batch> batches =
              result instanceof Computed.Value(List<Batch> all)
                  ? all.iterator()
                  : Collections.emptyIterator();
          DeltaGroupReply.Builder reply = DeltaGroupReply.newBuilder();
          for (DeltaGroup.Part part : group.getPartsList()) {
            Bundle.Builder rows = Bundle.newBuilder();
            while (batches.hasNext() && rows.getBatchesCount() < part.getBatches()) {
              rows.addBatches(batches.next());
            }
            if (wanted.remove(part) && store(sender, part, rows.build())) {
              reply.addStoredBlocks(part.getBlock());
            }
          }
          responder.reply(reply.build());
        };
    responder.onAbandoned(engine.decodeDeltas(group.getBatchesList(), decoded)::cancel);
  }

  /** Whether the block can now be read. One that must first be spilled cannot. */
  private boolean store(String sender, DeltaGroup.Part part, Bundle rows) {
    BlockStore store = stores.get(new Name(self, part.getStore()));
    if (store == null
        || rows.getBatchesCount() != part.getBatches()
        || rows.getSerializedSize() > limits.chunkBytes()) {
      return false;
    }
    store.add(sender, part.getBlock(), rows);
    return store.has(sender, part.getBlock());
  }

  /** One block on its way. Each acknowledgement lets one more chunk go. */
  private final class Push {
    final String site;
    final Chunk header;
    final List<Chunk> chunks;
    final long order;
    final Runnable delivered;
    final Map<Integer, Cancellable> unacknowledged = new TreeMap<>();
    final Scope calls = new Scope();
    int next;

    Push(String site, Chunk header, List<Chunk> chunks, long order, Runnable delivered) {
      this.site = site;
      this.header = header;
      this.chunks = chunks;
      this.order = order;
      this.delivered = delivered;
      calls.add(() -> unacknowledged.values().forEach(Cancellable::cancel));
    }

    void sendNext() {
      if (next < chunks.size()) {
        int index = next++;
        Chunk chunk = header.toBuilder().setIndex(index).mergeFrom(chunks.get(index)).build();
        unacknowledged.put(
            index, dht.call(site, Procedures.CHUNK, chunk, order, _ -> acknowledged(index)));
      }
    }

    void acknowledged(int index) {
      unacknowledged.remove(index);
      sendNext();
      if (unacknowledged.isEmpty()) {
        delivered.run();
      }
    }
  }
}
