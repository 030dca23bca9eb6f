package org.muster.testkit.synthetic;

import java.time.Instant;
import java.util.Objects;

/** Synthetic batches as the CSV that a peer's HTTP interface takes. */
public final class BatchText {
  private static final String SHARED_COLUMNS = "ts,src_ip,dst_ip,src_port,dst_port,proto,";

  private BatchText() {}

  public static String csv(SiteLogs site, Batch batch) {
    return switch (batch.table()) {
      case FLOWS -> flows(site, batch);
      case FIREWALL -> firewall(site, batch);
      default -> blocklist(site);
    };
  }

  private static String flows(SiteLogs site, Batch batch) {
    StringBuilder text = new StringBuilder(SHARED_COLUMNS + "duration_ms,tcp_flags,packets,bytes");
    text.append(site.isTwoWay() ? ",direction,reply\n" : "\n");
    site.scan(
        batch,
        row -> {
          shared(row, text);
          number(row.durationMillis(), text);
          number(row.tcpFlags(), text);
          text.append(row.packets()).append(',').append(row.bytes());
          if (site.isTwoWay()) {
            text.append(',').append(row.direction()).append(',').append(row.reply());
          }
          text.append('\n');
        });
    return text.toString();
  }

  private static String firewall(SiteLogs site, Batch batch) {
    StringBuilder text = new StringBuilder(SHARED_COLUMNS + "action,rule");
    text.append(site.isTwoWay() ? ",direction\n" : "\n");
    site.scan(
        batch,
        row -> {
          shared(row, text);
          text.append(row.action()).append(',').append(Objects.toString(row.rule(), ""));
          if (site.isTwoWay()) {
            text.append(',').append(row.direction());
          }
          text.append('\n');
        });
    return text.toString();
  }

  private static String blocklist(SiteLogs site) {
    StringBuilder text = new StringBuilder("network,reason,added_at\n");
    for (Listing listing : site.blocklist()) {
      text.append(listing.network().text()).append(',').append(listing.reason()).append(',');
      text.append(Instant.ofEpochMilli(listing.addedMillis())).append('\n');
    }
    return text.toString();
  }

  private static void shared(Event row, StringBuilder text) {
    text.append(Instant.ofEpochMilli(row.millis())).append(',');
    text.append(Addresses.text(row.source())).append(',');
    text.append(Addresses.text(row.destination())).append(',');
    number(row.sourcePort(), text);
    number(row.destinationPort(), text);
    number(row.protocol(), text);
  }

  private static void number(int value, StringBuilder text) {
    if (value != Event.ABSENT) {
      text.append(value);
    }
    text.append(',');
  }
}
