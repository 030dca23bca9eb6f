package org.muster.ingest.netflow;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;

/** Follows the exporters' sequence numbers, which show where messages may have been lost. */
final class Numbering {
  private static final int MOST_EXPORTERS = 10_000;

  /**
   * A series of one exporter's messages of which none is missing.
   *
   * @param id positive, and another for each stretch
   * @param sinceMillis when its first message was sent
   */
  record Stretch(long id, long sinceMillis) {
    static final Stretch UNKNOWN = new Stretch(0, 0);
  }

  private record Latest(Stretch stretch, int sequence, long exportMillis, int next) {}

  private final Cache<Exporter, Latest> latest =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_EXPORTERS).build();
  private long stretches;

  /** Returns the stretch that a message belongs to. A copy of the last message breaks none. */
  Stretch stretchOf(Exporter exporter, int sequence, long exportMillis) {
    Latest last = latest.getIfPresent(exporter);
    if (last != null
        && (sequence == last.next()
            || (sequence == last.sequence() && exportMillis == last.exportMillis()))) {
      return last.stretch();
    }
    return new Stretch(++stretches, exportMillis);
  }

  /** Notes a message that has been read. IPFIX numbers its records, and version 9 its messages. */
  void note(Header header, int records) {
    int next = header.sequence() + (header.exporter().isIpfix() ? records : 1);
    latest.put(
        header.exporter(),
        new Latest(header.stretch(), header.sequence(), header.exportMillis(), next));
  }
}
