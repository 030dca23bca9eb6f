package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.SiteHistory;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.runtime.files.FileDisk;
import org.muster.store.batches.LogBatch;

/**
 * Several firewalls log through one relay, and one of them has a fault. What is missing or misdated
 * lies in a gap, and there is no gap if nothing is.
 */
class RelayHistoriesTest {
  private static final long START = 1_799_000_000;
  private static final int SECONDS = 400;

  enum Fault {
    NONE,
    BACKLOG,
    FLOOD,
    DIES,
    DIES_AND_RETURNS,
    SLOW_CLOCK,
    FAST_CLOCK,
    CLOCK_PUT_RIGHT,
    OTHER_TAG,
    DEAD_CONNECTION
  }

  @TempDir Path top;
  private int second;
  private long connection = 1;
  private final RowList found = new RowList(null);
  private final LineParser parser =
      LogFormat.NETFILTER.newParser("", new LineOptions(Clock.system(ZoneOffset.UTC), null));
  private SourceStatus status = newStatus();

  static LongStream seeds() {
    return SiteHistory.seeds(10);
  }

  @ParameterizedTest
  @EnumSource
  void eachFaultIsCovered(Fault fault) throws Exception {
    try (SiteHistory site = new SiteHistory(top, fault.name().length())) {
      play(site, fault);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRandomFaultIsCovered(long seed) throws Exception {
    try (SiteHistory site = new SiteHistory(top, 100 + seed)) {
      play(site, Fault.values()[site.random().nextInt(Fault.values().length)]);
    }
  }

  private void play(SiteHistory site, Fault fault) throws Exception {
    Random random = site.random();
    int hosts = 2 + random.nextInt(3);
    int pause = 1 + random.nextInt(8);
    int from = 60 + random.nextInt(60);
    int until = from + 100;
    boolean isTcp = fault == Fault.DEAD_CONNECTION;
    int restart = isTcp ? from : random.nextInt(300);
    site.note(
        "%s of %d hosts from %d, each %d s, restart at %d"
            .formatted(fault, hosts, from, pause, restart));
    Deque<String> queued = new ArrayDeque<>();
    for (int age = 3_600; fault == Fault.BACKLOG && age > 0; age -= pause) {
      queued.add(line("fw0", "kernel", happen(site, 0, -age), 0, 1));
    }
    ExporterFile file = watch(site);
    for (second = 0; second < SECONDS; second++) {
      if (second == restart) {
        commit(site);
        site.restart(file);
        status = newStatus();
        connection++;
        file = watch(site);
      }
      boolean isStruck = second >= from && second < until;
      List<String> lines = new ArrayList<>(List.of(otherLine()));
      for (int host = 0; host < hosts && second % pause == 0; host++) {
        Fault own = host == 0 ? fault : Fault.NONE;
        FirewallEvent event = happen(site, host, second);
        int ahead =
            switch (own) {
              case SLOW_CLOCK -> -5 * 3_600;
              case FAST_CLOCK -> second >= from ? 900 : 0;
              case CLOCK_PUT_RIGHT -> isStruck ? -20 * 365 * 86_400 : 0;
              default -> 0;
            };
        int times = own == Fault.FLOOD && isStruck ? 50 : 1;
        for (int copy = 1; copy < times; copy++) {
          site.happened(event);
        }
        String line =
            line("fw" + host, own == Fault.OTHER_TAG ? "fw-log" : "kernel", event, ahead, times);
        if (!(own == Fault.DIES && second >= from)
            && !(own == Fault.DIES_AND_RETURNS && isStruck)) {
          (own == Fault.BACKLOG ? queued : lines).add(line);
        }
      }
      for (int sent = 0; sent < 30 / pause + 1 && !queued.isEmpty(); sent++) {
        lines.add(queued.remove());
      }
      if (!(isTcp && second >= from && second < from + 30)) {
        lines.forEach(line -> receive(line, isTcp));
      }
    }
    commit(site);
    boolean lasts =
        List.of(Fault.DIES, Fault.SLOW_CLOCK, Fault.FAST_CLOCK, Fault.OTHER_TAG).contains(fault);
    assertThat(status.exporters().trouble().orElse(""))
        .as("%s", site)
        .matches(lasts ? ".* fw0 .*" : "");
    if (List.of(Fault.NONE, Fault.BACKLOG, Fault.FLOOD).contains(fault)) {
      site.assertExact();
    } else {
      site.assertExactOrCovered();
    }
    file.close();
  }

  private static FirewallEvent happen(SiteHistory site, int host, int second) {
    FirewallEvent event =
        new FirewallEvent(
            1_000 * (START + second),
            IpAddress.parse("::1"),
            IpAddress.parse("::2"),
            9,
            host,
            6,
            "drop",
            "DROP",
            null);
    site.happened(event);
    return event;
  }

  private static String line(String host, String tag, FirewallEvent event, int ahead, int times) {
    String packet =
        "DROP IN=eth0 OUT= SRC=::1 DST=::2 PROTO=TCP SPT=9 DPT=%d SYN"
            .formatted(event.destinationPort());
    return "<4>1 %s %s %s - - - %s"
        .formatted(
            Instant.ofEpochMilli(event.timeMillis()).plusSeconds(ahead),
            host,
            tag,
            times == 1 ? packet : "message repeated %d times: [ %s]".formatted(times, packet));
  }

  /** A server that is no firewall, and that often stops. */
  private String otherLine() {
    return "<30>1 %s web%d sshd 77 - - Accepted key".formatted(now(), second / 100);
  }

  private void receive(String line, boolean isTcp) {
    Delivery delivery = new Delivery("192.0.2.1", found);
    parser.accept(line, () -> "", delivery);
    status.exporters().note(delivery, isTcp ? connection : 0);
  }

  private void commit(SiteHistory site) throws IOException {
    for (LogBatch batch : found.batches()) {
      site.store().append(batch);
    }
    found.rows.clear();
  }

  private ExporterFile watch(SiteHistory site) throws IOException {
    return ExporterFile.ofWriters(new FileDisk(top.resolve("senders")), status, site.store());
  }

  private Instant now() {
    return Instant.ofEpochSecond(START + second);
  }

  private SourceStatus newStatus() {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return second * 1_000_000_000L;
          }
        };
    return new SourceStatus("syslog", false, ticker, this::now);
  }
}
