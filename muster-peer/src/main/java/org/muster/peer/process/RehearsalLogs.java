package org.muster.peer.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Timestamps;
import org.muster.store.SiteStore;

/** Fills the scratch store of the {@link Rehearsal} with a few thousand random rows. */
final class RehearsalLogs {
  private static final int SOURCES = 1_000;
  private static final int SPAN_MILLIS = 10 * 60_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final Instant now;

  private RehearsalLogs(Instant now) {
    this.now = now;
  }

  static void fill(SiteStore store, Instant now) throws IOException {
    RehearsalLogs logs = new RehearsalLogs(now);
    String shared = "ts,src_ip,dst_ip,dst_port,proto,src_port,";
    append(store, Table.FLOWS, shared + "duration_ms,packets,bytes,tcp_flags", 2_000, logs::flow);
    append(store, Table.FIREWALL, shared + "action,rule", 500, logs::firewallEvent);
    append(store, Table.BLOCKLIST, "network,reason,added_at", 100, logs::blockedNetwork);
  }

  private static void append(
      SiteStore store, Table table, String header, int rows, Supplier<String> line)
      throws IOException {
    StringBuilder csv = new StringBuilder(header).append('\n');
    for (int row = 0; row < rows; row++) {
      csv.append(line.get()).append('\n');
    }
    var _ = store.appendCsv(table, new ByteArrayInputStream(csv.toString().getBytes(UTF_8)), null);
  }

  private String flow() {
    int packets = random.nextInt(1, 50);
    return connection() + "," + random.nextInt(5_000) + "," + packets + "," + 80 * packets + ",2";
  }

  private String firewallEvent() {
    return connection() + (random.nextBoolean() ? ",allow," : ",drop,default");
  }

  private String blockedNetwork() {
    IpAddress address = source();
    return address + "/" + address.width() + ",,";
  }

  private String connection() {
    return String.join(
        ",",
        Timestamps.format(now.toEpochMilli() - random.nextInt(SPAN_MILLIS)),
        source().toString(),
        "192.0.2." + random.nextInt(256),
        Integer.toString(random.nextInt(1_024)),
        "6",
        Integer.toString(random.nextInt(1_024, 65_536)));
  }

  private IpAddress source() {
    int number = random.nextInt(SOURCES);
    return number % 10 == 0
        ? IpAddress.ipv6(0x2001_0db8L << 32 | number, number)
        : IpAddress.ipv4(number * 2_000_003);
  }
}
