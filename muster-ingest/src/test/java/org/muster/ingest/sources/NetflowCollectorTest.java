package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.ingest.netflow.SavedTemplates;
import org.muster.testkit.world.SimulatedDisk;

class NetflowCollectorTest {
  /** IPFIX with a template and a record: two addresses and a start, to be followed by a total. */
  private static final String MESSAGE =
      "000a003c6b3a00000000000000000000000200180100000400080004000c00040096000400550004"
          + "0100001400000001000000026b390000";

  private static final InetSocketAddress SENDER =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);

  private final Findings found = new Findings();
  private final SimulatedDisk disk = new SimulatedDisk(new Random(1));

  @ParameterizedTest(name = "there is room again before the crash: {0}")
  @ValueSource(booleans = {true, false})
  void totalsThatAFullDiskKeptFromBeingErasedCountNothingTwice(boolean room) {
    DatagramReceiver.Handler collector = start();
    report(collector, 1_000);
    collector.stopped();

    disk.setFull(true);
    collector = start();
    disk.setFull(!room);
    collector.tick();
    report(collector, 5_000);

    disk.setFull(false);
    collector = start();
    report(collector, 5_100);
    report(collector, 5_110);
    assertThat(found.sum(Flow::bytes)).isEqualTo(room ? 5_010 : 5_110);
  }

  @Test
  void aFlowWithoutAStartIsSavedAsUnfinishedWhileTheCollectorRuns() throws IOException {
    DatagramReceiver.Handler collector = start();
    report(collector, 1_000);
    collector.tick();
    byte[] bytes = HexFormat.of().parseHex(MESSAGE.replace("6b390000", "00000000") + "00000001");
    collector.received(SENDER, ByteBuffer.wrap(bytes));
    collector.tick();
    SavedTemplates saved = SavedTemplates.parseFrom(disk.read("templates").orElseThrow());
    assertThat(saved.getUnfinishedList()).hasSize(1);
  }

  private DatagramReceiver.Handler start() {
    return new NetflowCollector(disk, "templates").handlerFor(found);
  }

  private static void report(DatagramReceiver.Handler collector, int total) {
    byte[] bytes = HexFormat.of().parseHex(MESSAGE + HexFormat.of().toHexDigits(total));
    collector.received(SENDER, ByteBuffer.wrap(bytes));
  }
}
