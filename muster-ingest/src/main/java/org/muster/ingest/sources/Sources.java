package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.muster.core.runtime.Disk;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;

/** The running sources of one site. Close them before the store: they commit what they hold. */
public final class Sources implements Closeable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  private interface Binding {
    Closeable open(RowQueue queue, String name) throws IOException;
  }

  private final SiteStore store;
  private final List<Path> followed;
  private final Downtime downtime;
  private final Map<Integer, NetflowCollector> collectors = new HashMap<>();
  private final Closer closer = Closer.create();
  private final List<SourceStatus> statuses = new CopyOnWriteArrayList<>();

  public Sources(SiteStore store) {
    this(store, List.of());
  }

  /**
   * @param followed all the files that will be followed, so that no source takes another's file for
   *     a rotation of its own
   */
  public Sources(SiteStore store, List<Path> followed) {
    this.store = store;
    this.followed = followed;
    downtime = closer.register(new Downtime(store));
  }

  /**
   * Follows a file from its first line, or from the saved position if this site has followed it
   * before.
   *
   * @param device records of different devices are never taken for copies. It may be empty
   */
  public void follow(Path file, LogFormat format, LineOptions options, String device) {
    SourceStatus status = add(format + " " + file, true);
    FileFollower follower =
        closer.register(
            new FileFollower(file, followed, format, options, store, status, QUIET_TIME));
    follower.nameDevice(device);
    closer.register(new Poller(status, LOOK_EVERY, follower::step));
  }

  /**
   * Keeps the blocklist equal to these files. A site has one blocklist, so all its files must be
   * given in one call.
   */
  public void loadBlocklists(List<Path> files, LineOptions options) throws IOException {
    SourceStatus status = add("blocklist", false);
    closer.register(
        new Poller(status, LOOK_EVERY, new BlocklistLoader(files, options, store, status)::step));
  }

  /** Collects NetFlow v5, v9 and IPFIX over UDP. */
  public void collectFlows(ListeningAddress listener, Disk templates) throws IOException {
    NetflowCollector collector =
        collectors.computeIfAbsent(
            listener.address().getPort(), port -> new NetflowCollector(templates, "port-" + port));
    listen(
        "netflow " + listener,
        (queue, name) -> new DatagramReceiver(listener, name, queue, collector.handlerFor(queue)));
  }

  /** Collects sFlow v5 over UDP. The clock gives each sample its time. */
  public void collectSamples(ListeningAddress listener, Clock clock) throws IOException {
    listen(
        "sflow " + listener,
        (queue, name) ->
            new DatagramReceiver(listener, name, queue, new SflowCollector(queue, clock)));
  }

  public void serveSyslog(ListeningAddress listener, LogFormat format, LineOptions options)
      throws IOException {
    listen(
        format + " " + listener,
        (queue, name) ->
            new SyslogServer(
                listener, name, () -> format.newParser(name, options.asLive()), queue));
  }

  /** Call it once all of the site's sources have been added. */
  public void started() throws IOException {
    downtime.settleIfNoneListens();
  }

  /** Returns the status of each source. Thread-safe. */
  public List<SourceStatus> statuses() {
    return List.copyOf(statuses);
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private void listen(String name, Binding binding) throws IOException {
    RowQueue queue = closer.register(new RowQueue(store, add(name, true)));
    try {
      closer.register(binding.open(queue, name));
    } catch (BindException taken) {
      throw new IOException(
          "Cannot listen for %s (%s): stop what is using that port, or configure another."
              .formatted(name, taken.getMessage()),
          taken);
    }
    downtime.endsFor(queue);
  }

  private SourceStatus add(String name, boolean continuous) {
    SourceStatus status = new SourceStatus(name, continuous, Ticker.systemTicker());
    statuses.add(status);
    return status;
  }
}
