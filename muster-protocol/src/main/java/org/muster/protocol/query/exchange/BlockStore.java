package org.muster.protocol.query.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Computed;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.wire.Chunk;

/**
 * The rows that one role holds for one query. A block is known by its sender and by a name that the
 * sender gave it, and can be read only once all its chunks are here.
 */
public final class BlockStore implements Cancellable {
  /** The role. */
  public interface Listener {
    /** Whether that site may push to this store. */
    boolean accepts(String sender);

    /** Whether that site may send one block that fits in a chunk, as part of a delta group. */
    default boolean admitsSmallBlock(String sender) {
      return false;
    }

    /** A block has become complete. */
    void changed();

    /** Rows could not be spilled, so the store is of no more use. */
    void failed(String message);
  }

  /** Names one block of a store. */
  public record Name(String sender, long block) {}

  private static final class Block {
    final int count;
    final SortedMap<Integer, Chunk> chunks = new TreeMap<>();
    final Scope holdings = new Scope();

    /** Null until all its chunks are here. */
    @Nullable Bundle rows;

    Block(int count) {
      this.count = count;
    }
  }

  private final Transfers transfers;
  private final Query query;
  private final Listener listener;
  private final Consumer<BlockStore> onClose;
  private final Map<Name, Block> blocks = new LinkedHashMap<>();
  private long bytesAdded;

  BlockStore(Transfers transfers, Query query, Listener listener, Consumer<BlockStore> onClose) {
    this.transfers = transfers;
    this.query = query;
    this.listener = listener;
    this.onClose = onClose;
  }

  /** Adds a whole block that did not come in chunks. It may be complete only later. */
  public void add(String sender, long block, Bundle rows) {
    add(sender, Chunk.newBuilder().setBlock(block).setCount(1).setRows(rows).build(), () -> {});
  }

  public boolean has(String sender, long block) {
    Block held = blocks.get(new Name(sender, block));
    return held != null && held.rows != null;
  }

  /** The blocks that it has, in the order in which they began to arrive. */
  public List<Name> names() {
    return List.copyOf(Maps.filterValues(blocks, block -> block.rows != null).keySet());
  }

  /** The size of all the blocks that it has ever had. */
  public long bytesAdded() {
    return bytesAdded;
  }

  /** Only for a block that it {@link #has}. */
  public Bundle get(String sender, long block) {
    return requireNonNull(requireNonNull(blocks.get(new Name(sender, block))).rows);
  }

  public void remove(String sender, long block) {
    Block removed = blocks.remove(new Name(sender, block));
    if (removed != null) {
      removed.holdings.cancel();
    }
  }

  @Override
  public void cancel() {
    blocks.values().forEach(block -> block.holdings.cancel());
    blocks.clear();
    onClose.accept(this);
  }

  boolean accepts(String sender) {
    return listener.accepts(sender);
  }

  boolean admitsSmallBlock(String sender) {
    return listener.admitsSmallBlock(sender);
  }

  void add(String sender, Chunk chunk, Responder<Empty> responder) {
    add(sender, chunk, () -> responder.reply(Empty.getDefaultInstance()));
  }

  private void add(String sender, Chunk chunk, Runnable held) {
    int index = chunk.getIndex();
    Name name = new Name(sender, chunk.getBlock());
    Block known = blocks.get(name);
    if (index < 0
        || index >= (known == null ? chunk.getCount() : known.count)
        || (known != null && known.chunks.containsKey(index))) {
      held.run();
      return;
    }
    Block block = blocks.computeIfAbsent(name, _ -> new Block(chunk.getCount()));
    boolean continues = chunk.getContinues();
    Consumer<Computed<Bundle>> kept =
        result -> {
          switch (result) {
            case Computed.Value(Bundle rows) -> {
              block.chunks.putIfAbsent(
                  index, Chunk.newBuilder().setContinues(continues).setRows(rows).build());
              if (block.chunks.size() == block.count) {
                block.rows = Chunks.join(block.chunks.values());
                bytesAdded += block.rows.getSerializedSize();
              }
              held.run();
              if (block.rows != null) {
                listener.changed();
              }
            }
            case Computed.QueryFault(String message, _) -> listener.failed(message);
            case Computed.PeerFault(String message) -> listener.failed(message);
          }
        };
    block.holdings.add(transfers.keep(query, sender, chunk.getRows(), kept));
  }
}
