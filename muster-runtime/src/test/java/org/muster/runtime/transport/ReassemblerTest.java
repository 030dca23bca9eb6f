package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ProtocolException;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;

class ReassemblerTest {
  private final HeapAccounts heap = new HeapAccounts(400 << 20);
  private final MemoryAccount frames = Reassembler.budgetOn(heap);
  private final MemoryAccount operators = heap.open(HeapUse.OPERATORS);

  @Test
  void unfinishedFramesDoNotTakeWhatOthersWereGranted() {
    operators.add(operators.roomOnHeap());

    assertThatThrownBy(() -> beginFrames(200)).isInstanceOf(ProtocolException.class);

    assertThat(frames.held()).isBetween(11L << 20, 12L << 20);
  }

  @Test
  void theyBorrowFromAPoolThatHasRoom() throws IOException {
    beginFrames(200);

    assertThat(frames.held()).isEqualTo(50L << 20);
  }

  private void beginFrames(int connections) throws IOException {
    for (int connection = 0; connection < connections; connection++) {
      assertThat(
              new Reassembler(frames)
                  .add(Chunks.BEGIN, Unpooled.buffer().writeInt(1 << 20).writeByte(0)))
          .isNull();
    }
  }
}
