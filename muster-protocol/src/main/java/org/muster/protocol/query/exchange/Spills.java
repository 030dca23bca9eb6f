package org.muster.protocol.query.exchange;

import com.google.common.collect.Sets;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.core.runtime.SpilledBytes;

/** Moves rows to this peer's disk, and brings them back to be sent. */
final class Spills {
  /** At any peer of 1g or more, this many bytes may wait for the disk. */
  private static final long LEAST_QUEUE_BYTES = 32 << 20;

  private final Loop loop;
  private final BatchCodec codec;
  private final long mostWaitingBytes;
  private long waitingBytes;
  private long totalBytes;

  Spills(Loop loop, BatchCodec codec, Limits limits) {
    this.loop = loop;
    this.codec = codec;
    this.mostWaitingBytes =
        Math.max(limits.accounts().fitted(LEAST_QUEUE_BYTES), limits.heapBytes());
  }

  static boolean isSpilled(Bundle rows) {
    for (Batch batch : rows.getBatchesList()) {
      if (batch.getSpilled()) {
        return true;
      }
    }
    return false;
  }

  /** The same rows, without any claim of their sender that they are on a disk. */
  static Bundle asReceived(Bundle rows) {
    return isSpilled(rows)
        ? withEach(rows, batch -> batch.toBuilder().clearSpilled().build())
        : rows;
  }

  static long bytesOnHeap(List<Bundle> blocks) {
    long bytes = 0;
    for (Batch batch : onHeap(blocks)) {
      bytes += batch.getSerializedSize();
    }
    return bytes;
  }

  long totalBytes() {
    return totalBytes;
  }

  /** Whether so much waits for the disk that senders should keep their rows for now. */
  boolean isBehind() {
    return waitingBytes > mostWaitingBytes / 2;
  }

  /** Gives the same blocks with all their batches on disk. It fails if too much is waiting. */
  Cancellable spill(Query query, List<Bundle> blocks, Consumer<Computed<List<Bundle>>> done) {
    if (waitingBytes > mostWaitingBytes) {
      done.accept(new Computed.PeerFault<>("rows come faster than the disk takes them"));
      return Cancellable.NOTHING;
    }
    List<Batch> batches = onHeap(blocks);
    long bytes = bytesOnHeap(blocks);
    totalBytes += bytes;
    waitingBytes += bytes;
    Scope waiting = new Scope();
    waiting.add(() -> waitingBytes -= bytes);
    Consumer<Computed<Bundle>> written =
        result -> {
          waiting.cancel();
          done.accept(result.map(spilled -> replaced(blocks, batches, markedAsSpilled(spilled))));
        };
    waiting.add(codec.spill(query, Bundle.newBuilder().addAllBatches(batches).build(), written));
    return waiting;
  }

  /** Copies a few spilled rows to the heap, off the loop. */
  void load(Bundle rows, Consumer<Computed<Bundle>> done) {
    read(() -> withEach(rows, Spills::copied), done);
  }

  /** Does work off the loop that reads rows which may have been spilled. */
  <T> void read(Supplier<T> work, Consumer<Computed<T>> done) {
    loop.<Computed<T>>offload(
        () -> {
          try {
            return new Computed.Value<>(work.get());
          } catch (UncheckedIOException damage) {
            return new Computed.PeerFault<>(String.valueOf(damage.getMessage()));
          }
        },
        done);
  }

  private static Batch copied(Batch batch) {
    return batch.toBuilder()
        .clearSpilled()
        .setData(UnsafeByteOperations.unsafeWrap(SpilledBytes.toArray(batch.getData())))
        .build();
  }

  /** Each batch once, though one that is broadcast is in every block. */
  static List<Batch> onHeap(List<Bundle> blocks) {
    Set<Batch> seen = Sets.newIdentityHashSet();
    List<Batch> batches = new ArrayList<>();
    for (Bundle block : blocks) {
      for (Batch batch : block.getBatchesList()) {
        if (!batch.getSpilled() && seen.add(batch)) {
          batches.add(batch);
        }
      }
    }
    return batches;
  }

  /** The blocks, with the bundle's batches in the places of those. */
  static List<Bundle> replaced(List<Bundle> blocks, List<Batch> batches, Bundle others) {
    IdentityHashMap<Batch, Batch> replacements = new IdentityHashMap<>();
    for (int place = 0; place < batches.size(); place++) {
      replacements.put(batches.get(place), others.getBatches(place));
    }
    return blocks.stream()
        .map(block -> withEach(block, batch -> replacements.getOrDefault(batch, batch)))
        .toList();
  }

  private static Bundle markedAsSpilled(Bundle rows) {
    return withEach(rows, batch -> batch.toBuilder().setSpilled(true).build());
  }

  private static Bundle withEach(Bundle rows, UnaryOperator<Batch> change) {
    return Bundle.newBuilder()
        .addAllBatches(rows.getBatchesList().stream().map(change).toList())
        .build();
  }
}
