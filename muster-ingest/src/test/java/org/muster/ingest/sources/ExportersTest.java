package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.segments.Period;

class ExportersTest {
  private long seconds;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return seconds * 1_000_000_000;
        }
      };
  private SourceStatus status = new SourceStatus("netflow", true, ticker);
  private SiteStore store;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRestartKeepsTheLongestPause(@TempDir Path folder) throws IOException {
    Disk disk = new FileDisk(folder);
    for (int run = 0; run < 2; run++) {
      status = new SourceStatus("netflow", true, ticker);
      try (var _ = new ExporterFile(disk, status, store)) {
        sendEveryHalfMinute(6, "192.0.2.1");
        seconds += 600;
        sendEveryHalfMinute(1, "192.0.2.1");
      }
    }
    assertThat(status.exporters().reports().getFirst().usualPause()).hasSeconds(630);
  }

  @Test
  void whatStateFormat7SavedIsStillWatched(@TempDir Path folder) throws IOException {
    Disk disk = new FileDisk(folder);
    // The address 192.0.2.1, with a usual pause of 100 s.
    disk.write("netflow", ByteString.fromHex("0a0d0a093139322e302e322e311064"));
    try (var _ = new ExporterFile(disk, status, store)) {
      sendEveryHalfMinute(10, "192.0.2.2");
      assertThat(status.trouble()).isEmpty();
      sendEveryHalfMinute(1, "192.0.2.2");
      assertThat(status.trouble().orElseThrow()).contains("192.0.2.1", "pauses for 100 s");
    }
  }

  @Test
  void anAddressWhoseLinesGiveNoRowIsNamedUntilOneDoes() {
    sendEveryHalfMinute(1, "192.0.2.2");
    Delivery other = new Delivery("192.0.2.1", new RowList(null));
    for (int line = 0; line < 20; line++) {
      other.skipped();
    }
    status.exporters().note(other, 0);
    assertThat(status.trouble().orElseThrow()).contains("192.0.2.1 give a row");
    sendEveryHalfMinute(1, "192.0.2.1");
    assertThat(status.trouble()).isEmpty();
  }

  @Test
  void aSilenceIsAGapWhileItLastsOverARestartAndAfterItHasEnded(@TempDir Path folder)
      throws Exception {
    Disk disk = new FileDisk(folder);
    try (var _ = new ExporterFile(disk, status, store)) {
      sendEveryHalfMinute(10, "192.0.2.1", "192.0.2.2");
      sendEveryHalfMinute(3, "192.0.2.2");
      assertThat(gapsOfTheLastMinute()).isEmpty();
      sendEveryHalfMinute(1, "192.0.2.2");
      assertThat(gapsOfTheLastMinute()).containsExactly("silent_sender");
    }
    status = new SourceStatus("netflow", true, ticker);
    try (var _ = new ExporterFile(disk, status, store)) {
      assertThat(gapsOfTheLastMinute()).containsExactly("silent_sender");
      assertThat(store.head().sequence()).isZero();
      sendEveryHalfMinute(1, "192.0.2.1");
      assertThat(status.trouble()).isEmpty();
    }
    assertThat(gapsOfTheLastMinute()).containsExactly("silent_sender");
  }

  @Test
  void aSenderThatIsForgottenLeavesItsGap(@TempDir Path folder) throws Exception {
    try (var _ = new ExporterFile(new FileDisk(folder), status, store)) {
      sendEveryHalfMinute(10, "192.0.2.1");
      seconds += 8 * 86_400;
      assertThat(status.exporters().reports()).isEmpty();
    }
    assertThat(gapsOfTheLastMinute()).containsExactly("silent_sender");
  }

  private List<String> gapsOfTheLastMinute() throws SQLException, IOException {
    long micros = 1_000 * System.currentTimeMillis();
    try (Snapshot snapshot = store.pin()) {
      return snapshot
          .covered(() -> Map.of(Table.FIREWALL, new Period(micros - 60_000_000, micros)))
          .getGapsList()
          .stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }

  @Test
  void oneOfTwoThatStopsIsNamedAfterThreeOfItsPausesEvenAfterAnEarlierOutage() {
    for (int outage = 0; outage < 2; outage++) {
      sendEveryHalfMinute(10, "192.0.2.1", "192.0.2.2");
      sendEveryHalfMinute(3, "192.0.2.2");
      assertThat(status.trouble()).isEmpty();
      sendEveryHalfMinute(1, "192.0.2.2");
      assertThat(status.trouble().orElseThrow()).contains("192.0.2.1 has sent no record for 120 s");
      sendEveryHalfMinute(100, "192.0.2.2");
    }
    assertThat(status.exporters().reports())
        .extracting(Exporters.Report::recordsInLastMinute)
        .containsExactly(0L, 2L);
  }

  @Test
  void aDeviceThatIsQuietEachNightIsNotMissedOnceItsLongestNightsAreAWeekOld() {
    for (int day = 0; day < 22; day++) {
      sendEveryHalfMinute(2 * 60 * 10, "192.0.2.1");
      seconds += (day < 2 ? 15 : 14) * 3_600L;
      assertThat(status.exporters().reports().getFirst().silent())
          .as("night %d", day)
          .isEqualTo(day < 2);
    }
  }

  @Test
  void aSenderOfOneTestMessageIsNeverMissed() {
    sendEveryHalfMinute(1, "192.0.2.9");
    sendEveryHalfMinute(100, "192.0.2.2");
    assertThat(status.trouble()).isEmpty();
    sendEveryHalfMinute(100, "192.0.2.2");
    assertThat(status.exporters().reports()).hasSize(1);
  }

  @Test
  void oneThatDiesWhileThePeerIsDownIsMissedAndForgottenAfterAWeekOfRestarts(@TempDir Path folder)
      throws IOException {
    Disk disk = new FileDisk(folder);
    run(disk, 10, "192.0.2.1", "192.0.2.2");
    seconds += 86_400;
    run(disk, 3, "192.0.2.2");
    assertThat(status.trouble()).isEmpty();
    run(disk, 4, "192.0.2.2");
    assertThat(status.trouble().orElseThrow()).contains("192.0.2.1 has sent no record for 120 s");
    for (int day = 0; day < 8; day++) {
      assertThat(status.trouble()).isPresent();
      run(disk, 2 * 24 * 60, "192.0.2.2");
    }
    assertThat(status.trouble()).isEmpty();
  }

  private void run(Disk disk, int halfMinutes, String... senders) throws IOException {
    status = new SourceStatus("netflow [::]:2055", true, ticker);
    try (var _ = new ExporterFile(disk, status, store)) {
      sendEveryHalfMinute(halfMinutes, senders);
    }
  }

  private void sendEveryHalfMinute(int times, String... senders) {
    for (int time = 0; time < times; time++) {
      seconds += 30;
      for (String sender : senders) {
        IpAddress host = IpAddress.parse(sender);
        Delivery delivery = new Delivery(sender, new RowList(null));
        delivery.row(
            new FirewallEvent(System.currentTimeMillis(), host, host, 1, 2, 6, "drop", null, null));
        status.exporters().note(delivery, 0);
        status.stored(1);
      }
    }
  }
}
