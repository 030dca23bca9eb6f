package org.muster.ingest.netflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.data;
import static org.muster.ingest.Exports.flow;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;
import static org.muster.ingest.Exports.template;
import static org.muster.ingest.Exports.words;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;

/** What an exporter has announced lasts as long as its run, whatever the collector goes through. */
class RebootsTest {
  private static final int NOON = 1_799_064_000;

  /** These have one length, and each reads as nonsense by the other's template. */
  private static final Map<Integer, Number> OLD = flow(Map.of(23, 70));

  private static final Map<Integer, Number> NEW = flow(Map.of(1, 60));

  private final Findings found = new Findings();
  private NetflowDecoder decoder = new NetflowDecoder(found, _ -> {});

  @ParameterizedTest(name = "version {0}, next from port {1} with number {2}")
  @CsvSource({"9, 1, 3", "9, 2, 3", "9, 1, 9000", "10, 1, 3", "10, 2, 3"})
  void dataAwaitsTheTemplatesOfItsOwnRun(int version, int port, int sequence) {
    for (String collector : new String[] {"runs", "stops", "crashes"}) {
      decoder = new NetflowDecoder(found, _ -> {});
      found.rows.clear();
      int templates = version == 9 ? 0 : 2;
      decode(1, message(version, 0, 86_400, 5_000, template(templates, OLD)));
      undergo(collector);
      decode(port, message(version, 600, 60, sequence, data(256, NEW)));
      assertThat(found.rows).as(collector).isEmpty();
      decode(port, message(version, 601, 61, sequence + 1, template(templates, NEW)));
      undergo(collector);
      decode(port, message(version, 602, 62, sequence + 2, data(256, NEW)));
      assertThat(found.rows)
          .as(collector)
          .map(row -> ((Flow) row).bytes())
          .containsExactly(60L, 60L);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a clock is set ahead, 9000000, 4294001, 5001",
    "a clock is set back, -9000, 4294001, 5001",
    "the uptime wraps, 1000, 33, 5009",
    "a message is overtaken, -1, 4293999, 4999"
  })
  void theseAreNoReboot(String event, int second, int uptime, int sequence) {
    decode(1, message(9, 0, 4_294_000, 5_000, template(0, NEW)));
    decode(1, message(9, second, uptime, sequence, data(256, NEW)));
    assertThat(found.rows).as(event).hasSize(1);
  }

  @Test
  void twoNumberingsThatTakeTurnsAreNoReboot() {
    decode(1, ipfix(NOON, 50_000, 0, template(2, NEW)));
    for (int i = 1; i <= 3; i++) {
      decode(1, ipfix(NOON + 2 * i, i, 0, optionSets(Map.of(34, 100))));
      decode(1, ipfix(NOON + 2 * i + 1, 50_000 + i, 0, data(256, NEW)));
    }
    assertThat(found.rows).hasSize(3);
  }

  /** An EdgeRouter numbers the flows that come in apart from those that go out. */
  @ParameterizedTest
  @CsvSource({"163, 1", "163, -38", "-163, 1", "5000, 1", "-5000, 1"})
  void twoNumberingsOfFlowsLoseNothingHoweverCloseTheyAre(int ahead, int secondsLater) {
    decode(1, message(9, 0, 9_000, 31_663, template(0, NEW)));
    for (int i = 1; i <= 3; i++) {
      int other = 2 * i - 2 + secondsLater;
      decode(1, message(9, other, 9_000 + other, 31_663 + ahead + i, data(256, NEW)));
      decode(1, message(9, 2 * i, 9_000 + 2 * i, 31_663 + i, data(256, NEW)));
      assertThat(found.rows).hasSize(2 * i);
    }
  }

  @ParameterizedTest(name = "{0} numberings, {1} apart, lose {2}%")
  @CsvSource({"2, -163, 20", "2, 163, 20", "2, 3, 0", "2, 3, 5", "3, 400, 5", "3, -10000, 5"})
  void numberingsThatTakeTurnsAtRandomNeedNoFreshTemplate(int count, int apart, int lostPercent) {
    for (int seed = 0; seed < 100; seed++) {
      decoder = new NetflowDecoder(found, _ -> {});
      found.rows.clear();
      Random random = new Random(seed);
      int[] numbers = IntStream.range(0, count).map(i -> 30_000 + i * apart).toArray();
      decode(1, message(9, 0, 9_000, numbers[0], template(0, NEW)));
      int arrived = 0;
      for (int second = 1; second < 110; second++) {
        boolean isOrderly = second > 100;
        int number = ++numbers[isOrderly ? second % count : random.nextInt(count)];
        if (isOrderly || random.nextInt(100) >= lostPercent) {
          decode(1, message(9, second, 9_000 + second, number, data(256, NEW)));
          arrived++;
        }
      }
      assertThat(found.rows.size()).as("seed %d", seed).isEqualTo(arrived);
    }
  }

  @ParameterizedTest(name = "{0} apart, and the collector {1}")
  @CsvSource({"163, runs", "-163, runs", "40, stops", "-163, stops", "-900, crashes"})
  void closeNumberingsOfIpfixNeedNoFreshTemplate(int apart, String collector) {
    for (int seed = 0; seed < 50; seed++) {
      decoder = new NetflowDecoder(found, _ -> {});
      found.rows.clear();
      Random random = new Random(seed);
      int[] numbers = {30_000, 30_000 + apart};
      decode(1, ipfix(NOON, numbers[0], 0, template(2, NEW)));
      for (int second = 1; second < 60; second++) {
        int row = second > 50 ? second % 2 : random.nextInt(2);
        byte[][] sets = new byte[1 + random.nextInt(3)][];
        Arrays.fill(sets, data(256, NEW));
        decode(1, ipfix(NOON + second, numbers[row], 0, sets));
        numbers[row] += sets.length;
        undergo(second > 20 ? collector : "runs");
      }
      assertThat(found.rows.size())
          .as("seed %d", seed)
          .isEqualTo(numbers[0] + numbers[1] - 60_000 - apart);
    }
  }

  @ParameterizedTest(name = "every {0}. message arrives")
  @ValueSource(ints = {1, 2, 3})
  void aRebootedIpfixExporterThatPassesItsOldNumbersGetsNoOldTemplate(int step) {
    for (int number : new int[] {0, 4, 5, 9, 10, 29, 30}) {
      decode(1, ipfix(NOON, number, 0, template(2, OLD)));
    }
    for (int number = 0; number < 60; number += step) {
      decode(1, ipfix(NOON + 9 + number, number, 0, data(256, NEW)));
    }
    assertThat(found.rows).isEmpty();
  }

  @Test
  void aRebootedIpfixExporterThatIsFirstHeardAtALostNumberGetsNoOldTemplate() {
    for (int number : new int[] {0, 2, 3, 4, 5}) {
      decode(1, ipfix(NOON + number, number, 0, template(2, OLD), data(256, OLD)));
    }
    found.rows.clear();
    for (int number = 1; number < 10; number++) {
      decode(1, ipfix(NOON + 60 + number, number, 0, data(256, NEW)));
    }
    assertThat(found.rows).isEmpty();
    decode(1, ipfix(NOON + 70, 10, 0, template(2, NEW)));
    assertThat(found.rows).hasSize(9);
  }

  @Test
  void quickAndLossyRebootsOfIpfixGetNoOldTemplate() {
    for (int seed = 0; seed < 2000; seed++) {
      decoder = new NetflowDecoder(found, _ -> {});
      Random random = new Random(seed);
      int second = 0;
      int last = 0;
      for (int run = 0; run < 4; run++) {
        int length = 8 + random.nextInt(20);
        boolean first = run > 0;
        for (int number = 0; number < length; number++) {
          second++;
          if ((run > 0 || number > 0)
              && random.nextInt(100) < 20
              && !(first && number == last - 1)) {
            continue;
          }
          first = false;
          last = number;
          found.rows.clear();
          decode(
              1,
              ipfix(
                  NOON + second,
                  number,
                  0,
                  run == 0 ? template(2, OLD) : new byte[0],
                  data(256, NEW)));
          assertThat(found.rows).as("seed %d", seed).hasSize(run == 0 ? 1 : 0);
        }
      }
    }
  }

  @Test
  void aRestartProvesToBeNoneAfterTheCollectorsOwn() {
    decode(1, message(9, 0, 9_000, 31_826, template(0, NEW)));
    decode(1, message(9, 1, 9_001, 31_663, new byte[0]));
    undergo("stops");
    decode(1, message(9, 9, 9_009, 31_830, data(256, NEW)));
    assertThat(found.rows).hasSize(1);
  }

  @Test
  void aRestartedProcessDoesNotGoOnFromLostOrOvertakenMessages() {
    for (int number : new int[] {1, 4, 2, 3, 5, 7, 8, 30}) {
      decode(1, message(9, 0, 9_000, number, template(0, OLD)));
    }
    for (int number = 10; number < 40; number++) {
      decode(1, message(9, number, 9_000 + number, number, data(256, NEW)));
    }
    assertThat(found.rows).isEmpty();
  }

  @Test
  void aSecondRebootIsNoReturnToTheNumbersBeforeTheFirst() {
    decode(1, ipfix(NOON, 20, 0, template(2, OLD)));
    for (int i = 0; i < 5; i++) {
      decode(1, ipfix(NOON + 60 + i, 500 * i, 0, template(2, OLD)));
    }
    decode(1, ipfix(NOON + 600, 30, 0, data(256, NEW)));
    assertThat(found.rows).isEmpty();
  }

  @Test
  void dataFromBeforeARebootIsNotReadByALaterTemplate() {
    decode(1, ipfix(NOON, 5_000, 0, data(256, OLD)));
    decode(1, ipfix(NOON + 60, 0, 0, template(2, NEW)));
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).singleElement().asString().contains("no_template");
  }

  @Test
  void waitingDataIsNotReadByAnotherDevicesTemplate() {
    decode(2, message(9, 0, 70_000, 500, template(0, OLD)));
    decode(1, message(9, 1, 9_000, 5_000, template(0, NEW)));
    decode(1, message(9, 60, 30, 2, data(256, NEW)));
    decode(2, message(9, 61, 70_061, 501, template(0, OLD)));
    assertThat(found.rows).as("the other announces").isEmpty();
    decode(2, message(9, 62, 70_062, 100, new byte[0]));
    decode(2, message(9, 63, 70_063, 502, new byte[0]));
    assertThat(found.rows).as("the other's restart proves to be none").isEmpty();
    decode(1, message(9, 64, 34, 3, template(0, NEW)));
    assertThat(found.rows).map(row -> ((Flow) row).bytes()).containsExactly(60L);
  }

  @Test
  void aRateFromBeforeARebootIsNotUsed() {
    decode(1, ipfix(NOON, 5_000, 0, optionSets(Map.of(34, 100))));
    undergo("crashes");
    decode(1, ipfix(NOON + 60, 0, 0, flowSets(Map.of(1, 60))));
    decode(1, ipfix(NOON + 61, 1, 0, optionSets(Map.of(34, 1_000))));
    found.held.forEach(held -> decoder.readAgain(held.raw(), found));
    assertThat(found.rows).map(row -> ((Flow) row).sampling()).containsExactly(1_000);
  }

  private void undergo(String event) {
    if (!event.equals("runs")) {
      SavedTemplates saved = event.equals("stops") ? decoder.saveAll() : decoder.saveTemplates();
      decoder = new NetflowDecoder(found, _ -> {});
      decoder.restoreTemplates(saved);
    }
  }

  private static byte[] message(int version, int second, int uptime, int sequence, byte[] set) {
    return version == 9
        ? Bytes.concat(words(9 << 16 | 1, 1_000 * uptime, NOON + second, sequence, 0), set)
        : ipfix(NOON + second, sequence, 0, set);
  }

  private void decode(int port, byte[] message) {
    decoder.decode("192.0.2.1", port, "router", ByteBuffer.wrap(message), 0);
  }
}
