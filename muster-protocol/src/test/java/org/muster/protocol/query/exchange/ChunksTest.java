package org.muster.protocol.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.protocol.query.wire.Chunk;

class ChunksTest {
  private static final int CHUNK_BYTES = 16;

  @Test
  void everyBlockComesBackFromChunksThatAreWithinTheLimit() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      Bundle.Builder block = Bundle.newBuilder();
      for (int batches = random.nextInt(6); batches > 0; batches--) {
        // Empty batches, and batches that end exactly at the end of a chunk, are common.
        byte[] data = new byte[random.nextInt(9) * (random.nextBoolean() ? CHUNK_BYTES / 2 : 1)];
        random.nextBytes(data);
        block
            .addBatchesBuilder()
            .setExchange(random.nextInt(3))
            .setRows(random.nextInt(100))
            .setData(ByteString.copyFrom(data));
      }

      List<Chunk> chunks = Chunks.cut(block.build(), CHUNK_BYTES);

      assertThat(chunks).isNotEmpty().allMatch(chunk -> bytesOf(chunk) <= CHUNK_BYTES);
      assertThat(Chunks.join(chunks)).isEqualTo(block.build());
    }
  }

  private static int bytesOf(Chunk chunk) {
    return chunk.getRows().getBatchesList().stream()
        .map(Batch::getData)
        .mapToInt(ByteString::size)
        .sum();
  }
}
