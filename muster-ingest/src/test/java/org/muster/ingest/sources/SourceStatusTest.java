package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

class SourceStatusTest {
  private final AtomicLong nanos = new AtomicLong();
  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          return nanos.get();
        }
      };
  private final SourceStatus status = new SourceStatus("router", true, clock);

  @Test
  void oneShippersMatchDoesNotHideAnothersMistake() {
    SourceStatus shippers = new SourceStatus("jsonl over HTTP");
    shippers.mapped("edge", Map.of("dst_port=dport", true));
    shippers.mapped("core", Map.of("dst_port=dport", false));
    shippers.mapped("edge", Map.of("dst_port=dport", true));
    assertThat(shippers.trouble().orElseThrow()).contains("dst_port=dport");

    shippers.mapped("core", Map.of("dst_port=port", true));
    shippers.mapped("edge", Map.of("dst_port=dport", false));
    assertThat(shippers.trouble()).isEmpty();
  }

  @Test
  void aSourceIsInTroubleWhileItIsSilent() {
    assertThat(status.trouble()).isEmpty();
    status.stored(1000);
    passMinutes(11);
    status.stored(0);
    assertThat(status.trouble().orElseThrow()).contains("no row for 11 minutes");
    status.stored(1);
    assertThat(status.trouble()).isEmpty();
  }

  @Test
  void aBlocklistNeedNotChange() {
    SourceStatus list = new SourceStatus("blocklist", false, clock);
    passMinutes(600);
    assertThat(list.trouble()).isEmpty();
  }

  @Test
  void onlyRecentRecordsDecideWhetherMostAreMalformed() {
    status.stored(1_000_000);
    passMinutes(11);
    status.stored(10);
    receiveMalformed(10);
    assertThat(status.trouble()).isEmpty();
    receiveMalformed(90);
    assertThat(status.trouble().orElseThrow()).contains("100 bad_value").doesNotContain("secret");

    passMinutes(11);
    status.stored(1);
    assertThat(status.trouble()).isEmpty();
  }

  private void receiveMalformed(int records) {
    for (int record = 0; record < records; record++) {
      status.malformed("here", new MalformedException(DropReason.BAD_VALUE, "secret"));
    }
  }

  private void passMinutes(int minutes) {
    nanos.addAndGet(Duration.ofMinutes(minutes).toNanos());
  }
}
