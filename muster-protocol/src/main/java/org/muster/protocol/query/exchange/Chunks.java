package org.muster.protocol.query.exchange;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.protocol.query.wire.Chunk;

/** Cuts a block into chunks, and joins them again. Neither copies the rows. */
final class Chunks {
  private Chunks() {}

  /** At least one chunk, of which each has only its rows and whether it continues a batch. */
  static List<Chunk> cut(Bundle block, int chunkBytes) {
    List<Chunk> chunks = new ArrayList<>();
    Chunk.Builder chunk = Chunk.newBuilder();
    int room = chunkBytes;
    for (Batch batch : block.getBatchesList()) {
      ByteString data = batch.getData();
      int from = 0;
      do {
        if (data.size() - from > room && room < chunkBytes) {
          chunks.add(chunk.build());
          chunk.clear().setContinues(from > 0);
          room = chunkBytes;
        }
        int length = Math.min(room, data.size() - from);
        Batch.Builder piece = from == 0 ? batch.toBuilder() : Batch.newBuilder();
        chunk.getRowsBuilder().addBatches(piece.setData(data.substring(from, from + length)));
        from += length;
        room -= length;
      } while (from < data.size());
    }
    chunks.add(chunk.build());
    return chunks;
  }

  static Bundle join(Collection<Chunk> chunks) {
    List<Batch> batches = new ArrayList<>();
    for (Chunk chunk : chunks) {
      boolean continues = chunk.getContinues() && !batches.isEmpty();
      for (Batch piece : chunk.getRows().getBatchesList()) {
        Batch begun = continues ? batches.removeLast() : null;
        batches.add(
            begun == null
                ? piece
                : begun.toBuilder()
                    .setSpilled(begun.getSpilled() || piece.getSpilled())
                    .setData(begun.getData().concat(piece.getData()))
                    .build());
        continues = false;
      }
    }
    return Bundle.newBuilder().addAllBatches(batches).build();
  }
}
