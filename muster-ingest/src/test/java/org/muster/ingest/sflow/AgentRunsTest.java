package org.muster.ingest.sflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.SflowDatagrams.HEADER;
import static org.muster.ingest.SflowDatagrams.datagram;
import static org.muster.ingest.SflowDatagrams.sample;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.ingest.Findings;
import org.muster.ingest.SequenceLoss;

class AgentRunsTest {
  private final List<SequenceLoss> losses = new ArrayList<>();
  private final SflowDecoder decoder = new SflowDecoder(new Findings(), losses::add);
  private int second = 100;

  @ParameterizedTest(name = "first heard at {0}")
  @ValueSource(ints = {1, 50})
  void twoProbesWithOneIdLoseOnlyWhatEachPassesOver(int first) {
    for (int turn = 0; turn < 10; turn++) {
      send(1, first + turn, 0);
      for (int each = 0; each < 3; each++) {
        send(2, 3 * (first + turn) - 2 + each, 30);
      }
    }
    assertThat(lost()).isZero();
    send(1, first + 12, 0);
    assertThat(lost()).isEqualTo(2);
  }

  @Test
  void anAgentWhosePortChangesKeepsItsNumbers() {
    for (int number : new int[] {1, 2, 4, 3, 8}) {
      // The third is overtaken, and so has an earlier uptime than the fourth.
      send(number, number, number == 3 ? 2 : 0);
    }
    assertThat(lost()).isEqualTo(3);
  }

  @Test
  void anAgentThatRebootsOnANewPortCountsFromOne() {
    send(1, 500, 0);
    second += 60;
    send(2, 5, second - 10);
    assertThat(lost()).isEqualTo(4);
  }

  private void send(int port, int number, int bootSecond) {
    second++;
    ByteBuffer bytes = ByteBuffer.wrap(datagram(sample(HEADER)));
    bytes.putInt(16, number).putInt(20, 1_000 * (second - bootSecond));
    decoder.decode("host", port, "test", bytes, 1_000L * second);
  }

  private long lost() {
    decoder.reportGaps(Long.MAX_VALUE);
    return losses.stream().mapToLong(SequenceLoss::numbers).sum();
  }
}
