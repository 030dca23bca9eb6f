package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Instant;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.sources.Delivery.Way;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** Tells a relay's quiet hosts from dead ones, and its slow backlogs from wrong clocks. */
class SenderRecordTest {
  private static final long START = 1_799_000_000;
  private static final int HOUR = 3_600;

  private int second;
  private Exporters senders = newSenders();

  @ParameterizedTest(name = "scanned every {0} s")
  @ValueSource(ints = {600, 2 * HOUR, 20 * HOUR})
  void aServerThatLogsOnlyItsFewScansIsNotSilent(int pause) {
    relayUntil(pause * 9, each -> each >= pause && each < 5 * pause && each % pause < 9);
    assertThat(senders.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "added after {0} s")
  @ValueSource(ints = {0, 600, 30 * HOUR})
  void aFirewallThatIsAddedToARelayIsMissedOnceItHasSentForAsLongOrForAnHour(int added) {
    int dies = added + Math.min(added, HOUR) + 200;
    relayUntil(dies + 200, each -> each >= added && each < dies);
    assertThat(senders.gaps()).map(Gap::cause).containsExactly(GapCause.SILENT_SENDER);
  }

  @ParameterizedTest(name = "it had sent for {0} s")
  @ValueSource(ints = {9, 2 * HOUR})
  void aRestartKeepsWhetherAHostIsSteady(int span) {
    relayUntil(HOUR + span, each -> each >= HOUR);
    SavedExporters saved = senders.save();
    senders = newSenders();
    senders.restore(saved);
    relayUntil(second + 200, _ -> false);
    assertThat(senders.gaps()).hasSize(span > HOUR ? 1 : 0);
  }

  @Test
  void aFirewallIsMissedAgainAfterAnOutageOfADay() {
    relayUntil(27 * HOUR, each -> each < 2 * HOUR || each >= 26 * HOUR);
    assertThat(senders.trouble()).isEmpty();
    relayUntil(27 * HOUR + 200, _ -> false);
    assertThat(senders.trouble().orElseThrow()).contains("other (by way of relay)");
  }

  @Test
  void aBacklogThatFaltersIsNoWrongClock() {
    for (long written = -HOUR; written < second; second++) {
      written += second % 100 < 80 ? 2 : 1;
      receive("fw", written);
    }
    assertThat(senders.gaps()).isEmpty();
  }

  @Test
  void aWrongClockIsFoundAfterItsBacklog() {
    for (long written = -3 * HOUR; second < 720 + 400; second++) {
      written = Math.min(written + 11, second - HOUR);
      receive("fw", written);
    }
    assertThat(senders.trouble().orElseThrow()).contains("60 minutes before");
  }

  @Test
  void aTokenThatShipsOneBackfillIsNotMissed() {
    for (; second < 120; second++) {
      deliver("token", "fw", Way.SHIPPED, -12_000L * (120 - second) + 12_000 + 119);
    }
    second += HOUR / 2;
    assertThat(senders.gaps()).isEmpty();
    assertThat(senders.trouble()).isEmpty();
  }

  @Test
  void norIsOneThatShipsItsNewestFirst() {
    for (; second < 120; second++) {
      deliver("token", "fw", Way.SHIPPED, -12_000L * (second + 1));
    }
    second += HOUR / 2;
    assertThat(senders.gaps()).isEmpty();
  }

  @Test
  void aLiveTokenWhoseRecordsAreUnevenlyLateIsMissed() {
    for (; second < 120; second += 3) {
      deliver("token", "", Way.SHIPPED, second - (second % 2 == 0 ? 1_500 : 2_400));
    }
    second += 200;
    assertThat(senders.gaps()).map(Gap::cause).containsExactly(GapCause.SILENT_SENDER);
  }

  @ParameterizedTest
  @CsvSource({
    "fw%d.log, 200, '', ''",
    "fw%d.log, 200, fw, fw",
    "fw%d.log, 0, border, printer",
    "10.0.0.%d.log, 0, '', ''"
  })
  void aNewDeviceWithTheNextNumberHidesNoDeadOne(String name, int pause, String dead, String next) {
    senders.watchAnyNumber();
    for (; second < 100; second++) {
      deliver(name.formatted(1), dead, Way.WRITTEN, second);
    }
    for (second += pause; second < 600; second++) {
      deliver(name.formatted(2), next, Way.WRITTEN, second);
    }
    assertThat(senders.trouble().orElse("")).contains(name.formatted(1));
  }

  @Test
  void aHostThatDoesNotGoOnInTheNextLogIsMissed() {
    senders.watchAnyNumber();
    for (; second < 600; second++) {
      deliver("all-" + second / 300, "east", Way.WRITTEN, second);
      if (second < 290) {
        deliver("all-0", "west", Way.WRITTEN, second);
      }
    }
    assertThat(senders.trouble().orElse("")).contains("west").doesNotContain("more");
  }

  @Test
  void aDeviceThatBeganBesideItsNeighbourIsMissedByItsOwnHabits() {
    senders.watchAnyNumber();
    for (; second < 600; second++) {
      if (second < 100 || second > 112) {
        deliver("fw1.log", "", Way.WRITTEN, second);
      }
      if (second >= 100 && second < 110) {
        deliver("fw2.log", "", Way.WRITTEN, second);
      }
    }
    assertThat(senders.trouble().orElse("")).contains("fw2.log");
  }

  @Test
  void aQuietDeviceDoesNotKeepTheHabitsOfItsNeighbour() {
    senders.watchAnyNumber();
    for (; second < 600; second++) {
      deliver("fw1.log", "", Way.WRITTEN, second);
      if (second == 100) {
        deliver("fw2.log", "", Way.WRITTEN, second);
      }
    }
    assertThat(senders.gaps()).isEmpty();
  }

  @Test
  void aTokenWhoseClockIsBehindIsMissed() {
    for (; second < 60; second++) {
      deliver("token", "fw", Way.SHIPPED, second - 5 * HOUR);
    }
    second += 200;
    assertThat(senders.gaps()).map(Gap::cause).contains(GapCause.SILENT_SENDER);
  }

  @Test
  void aTokenThatShipsOldRecordsEachHourIsMissed() {
    for (int hour = 0; hour < 6; hour++) {
      for (second = hour * HOUR; second < hour * HOUR + 6; second++) {
        deliver("token", "", Way.SHIPPED, (hour - 2) * HOUR + 600 * (second % HOUR));
      }
    }
    second += 2 * HOUR;
    assertThat(senders.gaps()).isEmpty();
    second += 2 * HOUR;
    assertThat(senders.gaps()).map(Gap::cause).containsExactly(GapCause.SILENT_SENDER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fw-%d.log", "fw.%04d"})
  void numberedLogsAreMissedOnlyAfterTheirLast(String name) {
    senders.watchAnyNumber();
    // The last file is too short to show a habit.
    for (; second < 3 * 300 + 2; second++) {
      deliver(name.formatted(8 + second / 300), "fw", Way.WRITTEN, second);
    }
    assertThat(senders.gaps()).isEmpty();
    second += 200;
    assertThat(senders.gaps()).map(Gap::cause).containsExactly(GapCause.SILENT_SENDER);
  }

  @Test
  void aNumberedLogThatIsWrittenBesideTheNextIsMissed() {
    senders.watchAnyNumber();
    for (; second < 600; second++) {
      if (second < 300) {
        deliver("fw1.log", "", Way.WRITTEN, second);
      }
      if (second >= 100) {
        deliver("fw2.log", "", Way.WRITTEN, second);
      }
    }
    assertThat(senders.trouble().orElseThrow()).contains("fw1.log");
  }

  /** A firewall logs all the time, and another host when it is told. */
  private void relayUntil(int end, IntPredicate otherLogs) {
    for (; second < end; second++) {
      if (second % 5 == 0) {
        receive("fw", second);
      }
      if (otherLogs.test(second)) {
        receive("other", second);
      }
    }
  }

  private void receive(String host, long written) {
    deliver("relay", host, Way.SOCKET, written);
  }

  private void deliver(String address, String host, Way way, long written) {
    Delivery delivery = new Delivery(address, new RowList(null));
    delivery.writtenBy(host);
    IpAddress any = IpAddress.parse("::1");
    delivery.row(
        new FirewallEvent(1_000 * (START + written), any, any, 1, 2, 6, "drop", null, null));
    senders.note(delivery, way, 1_000L * (START + second));
  }

  private Exporters newSenders() {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return second * 1_000_000_000L;
          }
        };
    return new Exporters(ticker, () -> Instant.ofEpochSecond(START + second));
  }
}
