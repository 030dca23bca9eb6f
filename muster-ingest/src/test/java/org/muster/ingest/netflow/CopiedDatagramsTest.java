package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.version5;
import static org.muster.ingest.Exports.version9;
import static org.muster.ingest.Exports.version9FlowSets;
import static org.muster.ingest.netflow.ExportForms.NOON;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.ingest.Findings;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SflowDatagrams;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.sflow.SflowDecoder;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/** A network may deliver a datagram twice. Each message here has one and the same record. */
class CopiedDatagramsTest {
  enum Protocol {
    V5,
    V9,
    IPFIX,
    SFLOW
  }

  private final Findings found = new Findings();
  private final NetflowDecoder netflow = new NetflowDecoder(found, _ -> {});
  private final SflowDecoder sflow = new SflowDecoder(found);

  @ParameterizedTest
  @EnumSource
  void aCopyIsSkippedButAnOvertakenMessageIsNot(Protocol protocol) {
    IntStream.of(7, 7, 9, 8, 7, 8, 10).forEach(number -> deliver(protocol, "a", 0, number));
    assertThat(found.rows).hasSize(4);
  }

  @ParameterizedTest
  @EnumSource
  void soItIsAmongMessagesThatLieBackToBack(Protocol protocol) {
    deliver(protocol, "a", 0, 7, 7, 9, 8, 7, 10, 8);
    assertThat(found.rows).hasSize(4);
    assertThat(found.problems).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void anotherSenderOrARestartedOneWithoutAClockMaySayTheSame(Protocol protocol) {
    deliver(protocol, "a", 0, 7);
    deliver(protocol, "b", 0, 7);
    deliver(protocol, "a", 61_000, 7);
    assertThat(found.rows).hasSize(3);
  }

  @ParameterizedTest
  @EnumSource
  void aSenderThatNumbersNothingLosesNothing(Protocol protocol) {
    byte[] other = message(protocol, 0);
    other[other.length - 1] ^= 1;
    deliver(protocol, "a", 0, 0);
    decode(protocol, "a", 0, other);
    assertThat(found.rows).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void andItsCopiesAreKnownAfterOtherMessages(Protocol protocol) {
    aSenderThatNumbersNothingLosesNothing(protocol);
    aSenderThatNumbersNothingLosesNothing(protocol);
  }

  /** A site knows a file's records by their numbers, and release 0.2.0 numbered the copies. */
  @ParameterizedTest
  @EnumSource
  void inAFileACopyKeepsItsPlace(Protocol protocol, @TempDir Path folder) throws Exception {
    byte[] twice = message(protocol, 7);
    Path file =
        Files.write(folder.resolve("raw"), Bytes.concat(twice, twice, message(protocol, 8)));
    LogFormat format = protocol == Protocol.SFLOW ? LogFormat.SFLOW : LogFormat.NETFLOW;
    try (SiteStore store = SiteStore.open(folder.resolve("store"), "site")) {
      new Importer(format, new LocalSite(store), _ -> {}).read(file, Findings.OPTIONS);
      try (Snapshot snapshot = store.pin();
          Statement statement = snapshot.connection().createStatement();
          ResultSet numbers =
              statement.executeQuery(
                  "SELECT list(number ORDER BY number)::TEXT FROM record_hashes")) {
        assertThat(numbers.next()).isTrue();
        assertThat(numbers.getString(1)).isEqualTo("[0, 2]");
      }
    }
  }

  private void deliver(Protocol protocol, String sender, long now, int... numbers) {
    byte[][] all = IntStream.of(numbers).mapToObj(n -> message(protocol, n)).toArray(byte[][]::new);
    decode(protocol, sender, now, Bytes.concat(all));
  }

  private void decode(Protocol protocol, String sender, long now, byte[] bytes) {
    if (protocol == Protocol.SFLOW) {
      sflow.decode(sender, ByteBuffer.wrap(bytes), now);
    } else {
      netflow.decode(sender, 1, sender, ByteBuffer.wrap(bytes), now);
    }
  }

  private static byte[] message(Protocol protocol, int number) {
    return switch (protocol) {
      case V5 -> version5(NOON, number, 0, 1);
      case V9 -> version9(NOON, number, 0, version9FlowSets(Map.of(1, 60, 34, 1)));
      case IPFIX -> ipfix(NOON, number, 0, flowSets(Map.of(1, 60, 34, 1)));
      case SFLOW ->
          SflowDatagrams.numbered(number, 1, SflowDatagrams.sample(SflowDatagrams.SUMMARY));
    };
  }
}
