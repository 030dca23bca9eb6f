package org.muster.peer.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  private static final long KEPT_BYTES = 1 << 20;

  @TempDir Path state;
  private final Random random = new Random(1);
  private AuditFiles files;
  private Instant now = Instant.parse("2027-01-04T13:00:00Z");
  private Set<String> crowdedOut = Set.of();

  @BeforeEach
  void start() {
    files = AuditFiles.under(state);
  }

  @Test
  void aFloodThatNothingStopsStaysWithinTheLimitAndDisplacesNoOtherSite() throws IOException {
    append("isp", "evidence");
    for (int second = 0; second < 2_000; second++) {
      now = now.plusSeconds(second % 100 == 0 ? 86_400 : 1);
      append("flooder", noise());
      assertThat(bytesOnDisk()).isLessThanOrEqualTo(KEPT_BYTES);
      if (second % 700 == 0) {
        start();
      }
    }
    assertThat(texts()).contains("evidence");
  }

  @Test
  void aSiteIsTurnedAwayRatherThanLoseItsLastThreeDays() throws IOException {
    append("isp", "other");
    append("flooder", "evidence");
    Instant began = now;
    while (crowdedOut.isEmpty()) {
      now = now.plus(Duration.ofMinutes(1));
      append("flooder", noise());
    }
    assertThat(crowdedOut).containsExactly("flooder");
    assertThat(texts()).contains("evidence");

    now = began.plus(Duration.ofDays(4));
    append("isp", "later");
    assertThat(crowdedOut).isEmpty();
    assertThat(texts()).contains("other", "later");
  }

  @Test
  void aLogThatFillsWithinAMonthIsReportedBeforeAnyoneIsTurnedAway() throws IOException {
    append("isp", "other");
    for (int entry = 0; entry < 2_000 && !files.isFillingTooFast(); entry++) {
      now = now.plus(Duration.ofMinutes(1));
      append("flooder", noise());
    }
    assertThat(files.isFillingTooFast()).isTrue();
    assertThat(bytesOnDisk()).isGreaterThan(KEPT_BYTES / 2);
    assertThat(crowdedOut).isEmpty();
  }

  @Test
  void aFullLogThatReachesBackForMonthsIsNotReported() throws IOException {
    for (int day = 0; day < 300; day++) {
      now = now.plus(Duration.ofDays(1));
      append("isp", noise());
      assertThat(files.isFillingTooFast()).isFalse();
    }
  }

  @Test
  void closedHoursAreCompressedAndAreReadInOrder() throws IOException {
    List<String> written = new ArrayList<>();
    for (int second = 0; second <= 3_600; second += 2) {
      now = now.plusSeconds(2);
      written.add("SELECT src_ip, sum(bytes) FROM flows WHERE dst_port = " + second);
      append("site-" + second % 3, written.getLast());
    }
    assertThat(texts()).isEqualTo(written);
    assertThat(bytesOnDisk()).isLessThan(30L * written.size());
  }

  @Test
  void aFileOfAnEarlierReleaseIsKept() throws IOException {
    Files.createDirectories(files.folder());
    Files.writeString(
        files.folder().resolve("2027-01-04T11.jsonl"),
        """
        {"at":"2027-01-04T11:00:00Z","asked":{"site":"isp","analyst":"a","query":"00","issued_at_millis":1,"as_of_millis":1,"sql":"old"},"outcome":"released","work_millis":3,"release":{"snapshot":"ab","sequence":1,"bytes":9,"outputs":[]}}
        {"at":"2027-01-04T11:00:01Z","asked":{"si""");
    append("isp", "new");
    assertThat(texts()).containsExactly("old", "new");
  }

  private void append(String asker, String sql) throws IOException {
    var asked = new AuditEntry.Asked(asker, "alice", "00", 0, 0, sql);
    var entry =
        new AuditEntry(
            now.toString(), asked, AuditEntry.Outcome.RELEASED, null, null, null, null, null);
    crowdedOut = files.append(List.of(entry), KEPT_BYTES);
  }

  /** A text that compresses badly. */
  private String noise() {
    byte[] bytes = new byte[1_000];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private List<String> texts() throws IOException {
    List<String> texts = new ArrayList<>();
    files.read(Instant.EPOCH, entry -> texts.add(entry.asked().sql()));
    return texts;
  }

  private long bytesOnDisk() throws IOException {
    try (Stream<Path> paths = Files.walk(state)) {
      return paths.filter(Files::isRegularFile).mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
