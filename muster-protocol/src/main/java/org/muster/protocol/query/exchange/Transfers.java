package org.muster.protocol.query.exchange;

import static java.util.function.Predicate.not;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.attestation.Claim;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.MemoryBudget;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.DeltaGroup;
import org.muster.protocol.query.wire.DeltaGroupReply;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Procedures;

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
  private final BatchCodec codec;
  private final Limits limits;
  private final Map<Name, BlockStore> stores = new HashMap<>();
  private final Multiset<String> unitsBySender = HashMultiset.create();
  private final Loop loop;
  private final Spills spills;

  private final Push.Means means;

  private final MemoryBudget results;
  private final MemoryAccount incoming;
  private final MemoryAccount outgoing;

  public Transfers(String self, Loop loop, Dht dht, BatchCodec codec, Limits limits) {
    this.self = self;
    this.codec = codec;
    this.limits = limits;
    this.results = new MemoryBudget(loop, limits.open(HeapUse.ANSWERS));
    this.incoming = limits.open(HeapUse.ROWS_IN_TRANSIT);
    this.outgoing = limits.open(HeapUse.ROWS_IN_TRANSIT);
    this.loop = loop;
    this.spills = new Spills(loop, codec, limits);
    long windowBytes = Math.max(limits.heapBytes(), 2L * WINDOW * limits.chunkBytes());
    this.means =
        new Push.Means(
            loop,
            dht,
            spills,
            new MemoryBudget(loop, outgoing.sibling(windowBytes)),
            new MemoryBudget(loop, outgoing.sibling(windowBytes / 2)));
    dht.subscribe(Procedures.CHUNK, this::received);
    dht.subscribe(Procedures.DELTAS, this::receivedGroup);
  }

  public Limits limits() {
    return limits;
  }

  /**
   * The room for the answers of queries that are led here, from their last stage to their fetching.
   */
  public MemoryBudget results() {
    return results;
  }

  /** How much this peer has spilled since it started. */
  public long spilledBytes() {
    return spills.totalBytes();
  }

  /** How much of the heap the rows and answers that wait to go out take now. */
  public long outgoingBytes() {
    return outgoing.held()
        + means.firstChunks().heldBytes()
        + means.furtherChunks().heldBytes()
        + results.heldBytes();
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
   * Pushes one block, and runs {@code delivered} when the consumer holds all of it. For a block
   * that {@linkplain #fitsInAMessage fits in a message}, that is only likely: see {@link Dht#post}.
   *
   * @param order its place in the queue for the link
   * @param fellows how many blocks share the window with this one, itself included
   * @param failed told why, if the rows had been spilled and cannot be read back
   */
  public Cancellable push(
      long order,
      String creator,
      Destination to,
      long block,
      Bundle rows,
      int fellows,
      Runnable delivered,
      Consumer<String> failed) {
    List<Chunk> chunks = Chunks.cut(rows, limits.chunkBytes());
    Chunk header =
        Chunk.newBuilder()
            .setCreator(creator)
            .setStore(to.getStore())
            .setBlock(block)
            .setCount(chunks.size())
            .build();
    Push push = new Push(means, to.getSite(), header, chunks, order, delivered, failed);
    if (chunks.size() == 1 && fitsInAMessage(rows)) {
      return push.post();
    }
    push.start(Math.ceilDiv(WINDOW, fellows), Spills.isSpilled(rows));
    return push;
  }

  /** Hashes rows. A few are done at once, before this returns, and many off the loop. */
  public void digest(List<Bundle> bundles, Consumer<Computed<List<ByteString>>> done) {
    read(bundles, () -> digestsOf(bundles), done);
  }

  /** Does work that reads these rows: at once if they are few, and otherwise off the loop. */
  public <T> void read(List<Bundle> bundles, Supplier<T> work, Consumer<Computed<T>> done) {
    long bytes = 0;
    boolean isSpilled = false;
    for (Bundle rows : bundles) {
      bytes += rows.getSerializedSize();
      isSpilled |= Spills.isSpilled(rows);
    }
    if (!isSpilled && bytes <= limits.chunkBytes()) {
      done.accept(new Computed.Value<>(work.get()));
    } else if (isSpilled) {
      spills.read(work, done);
    } else {
      loop.<Computed<T>>compute(() -> new Computed.Value<>(work.get()), done);
    }
  }

  public static List<ByteString> digestsOf(List<Bundle> bundles) {
    List<ByteString> digests = new ArrayList<>(bundles.size());
    for (Bundle rows : bundles) {
      digests.add(Claim.digestOf(rows));
    }
    return digests;
  }

  /** Whether the rows can be sent as they are. Any others must be {@linkplain #push pushed}. */
  public boolean fitsInAMessage(Bundle rows) {
    return rows.getSerializedSize() <= limits.chunkBytes() && !Spills.isSpilled(rows);
  }

  /**
   * Holds blocks that are to be sent, until the result is cancelled. They stay on the heap while
   * the peer's outgoing rows are within its limit, and {@code held} then gets them before this
   * returns. Otherwise it gets the same blocks on disk.
   */
  public Cancellable hold(Query query, List<Bundle> blocks, Consumer<Computed<List<Bundle>>> held) {
    if (!staysOnHeap(Spills.bytesOnHeap(blocks), outgoing)) {
      return spills.spill(query, blocks, held);
    }
    Cancellable counted = countOutgoing(blocks);
    held.accept(new Computed.Value<>(blocks));
    return counted;
  }

  /**
   * As {@link #hold}, for blocks that have been dealt from rows in a store. The batches that they
   * share with those are neither counted nor spilled again.
   */
  public Cancellable holdDealt(
      Query query, Bundle stored, List<Bundle> blocks, Consumer<Computed<List<Bundle>>> held) {
    Set<Batch> shared = Sets.newIdentityHashSet();
    shared.addAll(stored.getBatchesList());
    List<Batch> own = Spills.onHeap(blocks).stream().filter(not(shared::contains)).toList();
    return hold(
        query,
        List.of(Bundle.newBuilder().addAllBatches(own).build()),
        result -> held.accept(result.map(kept -> Spills.replaced(blocks, own, kept.getFirst()))));
  }

  /**
   * Counts blocks that have been {@linkplain #hold held} for a further time. Cancel it only once.
   */
  public Cancellable countOutgoing(List<Bundle> blocks) {
    long bytes = Spills.bytesOnHeap(blocks);
    outgoing.add(bytes);
    return () -> outgoing.add(-bytes);
  }

  /** How much of the heap these rows take. */
  public static long bytesOnHeap(Bundle rows) {
    return Spills.bytesOnHeap(List.of(rows));
  }

  /** Keeps the rows, on the heap or on disk, until the result is cancelled. */
  Cancellable keep(Query query, String sender, Bundle given, Consumer<Computed<Bundle>> kept) {
    Bundle rows = sender.equals(self) ? given : Spills.asReceived(given);
    long bytes = bytesOnHeap(rows);
    int units = 1 + rows.getSerializedSize() / UNIT_BYTES;
    Scope scope = new Scope();
    unitsBySender.add(sender, units);
    scope.add(() -> unitsBySender.remove(sender, units));
    if (staysOnHeap(bytes, incoming)) {
      incoming.add(bytes);
      scope.add(() -> incoming.add(-bytes));
      kept.accept(new Computed.Value<>(rows));
    } else {
      scope.add(
          spills.spill(query, List.of(rows), result -> kept.accept(result.map(List::getFirst))));
    }
    return scope;
  }

  private boolean staysOnHeap(long bytes, MemoryAccount account) {
    return bytes < limits.chunkBytes() / 64 || bytes <= account.spareRoom();
  }

  /** Whether one more chunk of that sender's may be stored now. */
  public boolean hasRoomFor(String sender) {
    return !spills.isBehind()
        && FairShare.hasRoom(MOST_UNITS, held(), () -> unitsBySender.count(sender));
  }

  private void received(Chunk chunk, Responder<Empty> responder) {
    String sender = responder.caller();
    BlockStore store = stores.get(new Name(chunk.getCreator(), chunk.getStore()));
    if (store == null || !store.accepts(sender) || !hasRoomFor(sender)) {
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
    responder.onAbandoned(codec.decodeDeltas(group.getBatchesList(), decoded)::cancel);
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
}
