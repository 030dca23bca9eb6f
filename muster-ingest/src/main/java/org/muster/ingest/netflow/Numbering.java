package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.muster.ingest.TotalReport;

/**
 * Follows the exporters' sequence numbers, which show where messages may have been lost, and which
 * ports of one address are different exporters.
 */
final class Numbering {
  private static final int MOST_EXPORTERS = 10_000;

  /** The numbers of two messages that arrive out of order differ by no more than this. */
  private static final int MOST_OVERTAKEN = 1_000;

  /**
   * A series of one exporter's messages of which none is missing.
   *
   * @param id positive, and another for each stretch
   * @param sinceMillis when its first message was sent
   */
  record Stretch(long id, long sinceMillis) {
    static final Stretch UNKNOWN = new Stretch(0, 0);
  }

  private record Latest(int port, Stretch stretch, int sequence, long exportMillis, int next) {}

  /** Port 0 stands for whichever port spoke last. */
  private record Sender(Exporter exporter, int port) {}

  private final Cache<Sender, Latest> latest =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(2 * MOST_EXPORTERS).build();
  private final Cache<Sender, Boolean> separate =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_EXPORTERS).build();
  private long stretches;
  private long changes;

  /** Returns the stretch that a message belongs to. A copy of the last message breaks none. */
  Stretch stretchOf(Exporter exporter, int port, int sequence, long exportMillis) {
    Latest own = latest.getIfPresent(new Sender(exporter, port));
    Latest last = latest.getIfPresent(new Sender(exporter, 0));
    if (own != null
        && last != null
        && port != 0
        && last.port() != port
        && sequence == own.next()
        && !mayBeOfOneRow(last, sequence, exportMillis)
        && Math.abs(exportMillis - own.exportMillis()) <= TotalReport.LONGEST_PAUSE_MILLIS) {
      markSeparate(new Sender(exporter, port));
      markSeparate(new Sender(exporter, last.port()));
    }
    if (own != null
        && (sequence == own.next()
            || (sequence == own.sequence() && exportMillis == own.exportMillis()))) {
      return own.stretch();
    }
    return last != null && sequence == last.next() && !isSeparate(exporter, port)
        ? last.stretch()
        : new Stretch(++stretches, exportMillis);
  }

  /** Returns whether one exporter can have numbered both messages, in whichever order they came. */
  private static boolean mayBeOfOneRow(Latest last, int sequence, long exportMillis) {
    int ahead = last.sequence() - sequence;
    return sequence == last.next()
        || (Math.abs((long) ahead) <= MOST_OVERTAKEN
            && (ahead < 0 || (ahead > 0 && exportMillis <= last.exportMillis())));
  }

  /**
   * Returns whether a port has taken turns with another of its address, with numbers of its own.
   * Until then, a new port may be the same exporter's, after a restart or behind NAT.
   */
  boolean isSeparate(Exporter exporter, int port) {
    return separate.getIfPresent(new Sender(exporter, port)) != null;
  }

  /** Notes a message that has been read. IPFIX numbers its records, and version 9 its messages. */
  void note(Header header, int records) {
    int next = header.sequence() + (header.exporter().isIpfix() ? records : 1);
    Latest message =
        new Latest(header.port(), header.stretch(), header.sequence(), header.exportMillis(), next);
    latest.put(new Sender(header.exporter(), header.port()), message);
    latest.put(new Sender(header.exporter(), 0), message);
  }

  long changes() {
    return changes;
  }

  void saveInto(SavedTemplates.Builder saved) {
    for (Sender sender : separate.asMap().keySet()) {
      saved
          .addSeparatePortsBuilder()
          .setSender(sender.exporter().sender())
          .setVersion(sender.exporter().version())
          .setDomain(sender.exporter().domain())
          .setPort(sender.port());
    }
  }

  void restore(SavedTemplates saved) {
    for (SavedTemplates.Port each : saved.getSeparatePortsList()) {
      Exporter exporter = new Exporter(each.getSender(), each.getVersion(), each.getDomain());
      markSeparate(new Sender(exporter, each.getPort()));
    }
  }

  private void markSeparate(Sender sender) {
    if (sender.port() != 0 && separate.asMap().put(sender, true) == null) {
      changes++;
    }
  }
}
