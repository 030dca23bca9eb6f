package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.muster.core.runtime.Disk;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;

/** The running sources of one site. Close them before the store: they commit what they hold. */
public final class Sources implements Closeable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration FEEDS_TRIED_EVERY = Duration.ofMinutes(1);

  private interface Binding {
    Closeable open(RowQueue queue, String name) throws IOException;
  }

  private final SiteStore store;
  private final Followers followers;
  private final Map<LogFormat, SourceStatus> shippers = new ConcurrentHashMap<>();
  private final Downtime downtime;
  private final Map<Integer, NetflowCollector> collectors = new HashMap<>();
  private final Closer closer = Closer.create();
  private final List<SourceStatus> statuses = new CopyOnWriteArrayList<>();

  public Sources(SiteStore store) {
    this.store = store;
    downtime = closer.register(new Downtime(store));
    followers = closer.register(new Followers(store, statuses));
  }

  /** Gives a file's status its place among the others, before it is followed. */
  public void announce(FollowedPath file) {
    var _ = followers.statusOf(file, !FollowedPath.isPattern(file.path()));
  }

  /**
   * Follows just these files, each from its first line or from where this site left it. Blocklists
   * among them are not followed, and are only kept from being taken for rotations.
   */
  public void follow(List<FollowedPath> files) throws IOException {
    followers.follow(files);
  }

  /** Keeps the feed's copy fresh. */
  public void fetch(BlocklistFeed feed) {
    closer.register(new Poller(add(feed.name(), false), FEEDS_TRIED_EVERY, feed::step));
  }

  /** Returns the status that all shippers of a format share. Thread-safe. */
  public SourceStatus statusOfShippers(LogFormat format) {
    return shippers.computeIfAbsent(format, _ -> add(format + " over HTTP", false));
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

  /** Returns the status of each source, in a thread-safe list that follows later changes. */
  public List<SourceStatus> statuses() {
    return Collections.unmodifiableList(statuses);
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
