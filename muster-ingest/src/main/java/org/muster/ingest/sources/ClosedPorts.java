package org.muster.ingest.sources;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.runtime.Disk;
import org.muster.store.batches.Outage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers when each port lost its listener, so that the time until it gets one again is a gap.
 */
final class ClosedPorts {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedPorts.class);

  /**
   * A port's file is empty while it has a listener, and afterwards holds the time and lead of its
   * outage.
   */
  private static final String PREFIX = "listened-";

  private static final Pattern END = Pattern.compile("(-?\\d{1,18}) ?(\\d{0,18})");

  private final Disk disk;
  private final Multiset<String> open = HashMultiset.create();

  /** The ends that a full disk has not taken. */
  private final Map<String, Outage> unwritten = new HashMap<>();

  ClosedPorts(Disk disk) {
    this.disk = disk;
  }

  /** Returns when the port was closed, if it had a listener before. */
  Optional<Outage> opened(int port) {
    String name = PREFIX + port;
    open.add(name);
    Optional<Outage> since = Optional.empty();
    try {
      since = closedAt(name);
      unwritten.remove(name);
      if (since.isPresent() || !disk.has(name)) {
        disk.write(name, ByteString.EMPTY);
      }
    } catch (IOException e) {
      LOG.warn("Cannot note that port {} has a listener: {}", port, e.toString());
    }
    return since;
  }

  /** Notes a listener's removal, given the times of the records that were about to come. */
  void closed(int port, Outage outage) {
    open.remove(PREFIX + port);
    close(PREFIX + port, outage);
  }

  /** Notes the listeners that were removed while the peer was down. */
  void closeOthers() throws IOException {
    for (String name : disk.names()) {
      if (name.startsWith(PREFIX) && !open.contains(name)) {
        close(name, Outage.since(System.currentTimeMillis(), 0));
      }
    }
  }

  /** A full disk must not keep a peer from starting. The next start notes what this could not. */
  private void close(String name, Outage outage) {
    try {
      if (closedAt(name).isEmpty()) {
        disk.write(
            name,
            ByteString.copyFromUtf8(outage.atRisk().fromMillis() + " " + outage.leadMillis()));
      }
    } catch (IOException e) {
      unwritten.putIfAbsent(name, outage);
      LOG.warn("Cannot note that a listener has been removed: {}", e.toString());
    }
  }

  private Optional<Outage> closedAt(String name) throws IOException {
    return disk.read(name)
        .map(ByteString::toStringUtf8)
        .map(END::matcher)
        .filter(Matcher::matches)
        .map(end -> Outage.since(Long.parseLong(end.group(1)), Long.parseLong("0" + end.group(2))))
        .or(() -> Optional.ofNullable(unwritten.get(name)));
  }
}
