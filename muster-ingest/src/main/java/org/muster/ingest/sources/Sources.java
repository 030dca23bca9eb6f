package org.muster.ingest.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.muster.core.runtime.Disk;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.OpenFlows;
import org.muster.store.SiteStore;
import org.muster.store.batches.Outage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The running sources of one site. Close them before the store: they commit what they hold. */
public final class Sources implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Sources.class);

  /** A source that listens. */
  public interface Listener extends Closeable {
    /** Stops listening. What the store cannot take now is committed once it can. */
    @Override
    void close();

    /** Takes other senders, certificates and options. Its sockets stay open, so nothing is lost. */
    void reconfigure(ListeningAddress address, LineOptions options);
  }

  private interface Binding<T> {
    T open(RowQueue queue, String name) throws IOException;
  }

  private interface Change<T> {
    void apply(T server, ListeningAddress address, LineOptions options);
  }

  private final SiteStore store;
  private final Disk exporters;
  private final Followers followers;
  private final Blocklists blocklists;
  private final Map<LogFormat, SourceStatus> shipped = new ConcurrentHashMap<>();
  private final SenderMemories memories;
  private final Downtime downtime;
  private final Leftovers leftovers;
  private final ClosedPorts closedPorts;
  private final Map<Integer, NetflowCollector> collectors = new HashMap<>();
  private final Closer closer = Closer.create();
  private final AtomicBoolean watchesStarts = new AtomicBoolean();

  /** The listeners and the watches of shippers, with the oldest first. */
  private final List<Closeable> running = new CopyOnWriteArrayList<>();

  private final List<SourceStatus> statuses = new CopyOnWriteArrayList<>();

  /**
   * @param exporters where the listeners remember who sends to them
   */
  public Sources(SiteStore store, Disk exporters) {
    this.exporters = exporters;
    this.store = store;
    closedPorts = new ClosedPorts(exporters);
    blocklists = closer.register(new Blocklists(store, statuses));
    memories = closer.register(new SenderMemories(exporters));
    downtime = closer.register(new Downtime(store));
    leftovers = closer.register(new Leftovers());
    followers = closer.register(new Followers(store, statuses, memories, exporters));
    for (LogFormat format : LogFormat.values()) {
      if (ExporterFile.remembersAny(exporters, nameOfShippers(format))) {
        shipped.put(format, watchShippers(format));
      }
    }
  }

  /**
   * Call it first after an upgrade. Release 0.2.0 kept nothing of a pattern that had no file, so
   * any pattern may have been followed when that release last wrote.
   */
  public void succeedFormerRelease() throws IOException {
    followers.datePatternsFrom(store.writtenAtMillis(store.head().sequence()));
  }

  /** Gives a file's status its place among the others, before it is followed. */
  public void announce(FollowedPath file) {
    var _ = followers.statusOf(file, !FollowedPath.isPattern(file.path()));
  }

  /**
   * Follows just these files, each from its first line or from where this site left it. Blocklists
   * among them are not followed, and are only kept from being taken for rotations.
   */
  public void follow(List<FollowedPath> files) {
    if (!files.isEmpty()) {
      watchStarts();
    }
    followers.follow(files);
  }

  /** Returns the shipper that sends this format with the token of this name. Thread-safe. */
  public Shipper shipper(String name, LogFormat format) {
    SourceStatus status = shipped.computeIfAbsent(format, this::watchShippers);
    return new Shipper(name, format, status, memories.of(format + " from " + name));
  }

  /** A site without a running source needs no thread for this. */
  private void watchStarts() {
    if (!watchesStarts.getAndSet(true)) {
      running.add(
          new Poller(
              new SourceStatus("waiting starts"),
              Duration.ofMillis(500),
              () -> {
                OpenFlows.storeDueStarts(store, System.currentTimeMillis());
                return false;
              }));
    }
  }

  private SourceStatus watchShippers(LogFormat format) {
    watchStarts();
    SourceStatus status = add(nameOfShippers(format), true);
    running.add(new ExporterFile(exporters, status, store));
    return status;
  }

  private static String nameOfShippers(LogFormat format) {
    return format + " over HTTP";
  }

  /**
   * Keeps the blocklist equal to the union of just these files.
   *
   * @param feeds those whose copies are among the files
   */
  public void loadBlocklists(List<Path> files, List<BlocklistFeed> feeds) {
    blocklists.use(files, feeds);
  }

  /** Collects NetFlow v5, v9 and IPFIX over UDP. */
  public Listener collectFlows(ListeningAddress listener, Disk templates, SenderSettings settings)
      throws IOException {
    NetflowCollector collector =
        collectors.computeIfAbsent(
            listener.address().getPort(), port -> new NetflowCollector(templates, "port-" + port));
    AtomicReference<RowQueue> source = new AtomicReference<>();
    return listen(
        LogFormat.NETFLOW,
        listener,
        (queue, name) -> {
          source.set(queue);
          collector.configure(queue, settings);
          DatagramReceiver.Handler handler = collector.handlerFor(queue);
          try {
            return new DatagramReceiver(listener, name, queue, handler);
          } catch (IOException unbound) {
            handler.stopped();
            throw unbound;
          }
        },
        (receiver, address, options) -> {
          receiver.allow(address);
          collector.configure(requireNonNull(source.get()), options.senders());
        });
  }

  /** Collects sFlow v5 over UDP. The clock gives each sample its time. */
  public Listener collectSamples(ListeningAddress listener, Clock clock) throws IOException {
    return listen(
        LogFormat.SFLOW,
        listener,
        (queue, name) ->
            new DatagramReceiver(listener, name, queue, new SflowCollector(queue, clock)),
        (receiver, address, _) -> receiver.allow(address));
  }

  public Listener serveSyslog(ListeningAddress listener, LogFormat format, LineOptions options)
      throws IOException {
    return listen(
        format,
        listener,
        (queue, name) ->
            new SyslogServer(listener, name, format, options, memories.of(name), queue),
        SyslogServer::reconfigure);
  }

  /** Call it once all of the site's sources have been added. */
  public void started() throws IOException {
    followers.datePatternsFrom(Long.MAX_VALUE);
    downtime.settleIfNoneListens();
    closedPorts.closeOthers();
  }

  /** For work that is not configured here, but is watched as these sources are. */
  public Polling polling() {
    return Polling.among(statuses);
  }

  /** Returns the status of each source, in a thread-safe list that follows later changes. */
  public List<SourceStatus> statuses() {
    return Collections.unmodifiableList(statuses);
  }

  @Override
  public void close() throws IOException {
    running.forEach(closer::register);
    running.clear();
    closer.close();
  }

  private <T extends Closeable> Listener listen(
      LogFormat format, ListeningAddress listener, Binding<T> binding, Change<T> change)
      throws IOException {
    watchStarts();
    String name = format + " " + listener;
    SourceStatus status = add(name, true);
    RowQueue queue = new RowQueue(store, status, format);
    Closer parts = Closer.create();
    parts.register(new ExporterFile(exporters, status, store));
    Closeable whole =
        () -> {
          try (queue) {
            parts.close();
          }
        };
    T server;
    try {
      server = parts.register(binding.open(queue, name));
    } catch (IOException taken) {
      statuses.remove(status);
      whole.close();
      throw new IOException(
          "Cannot listen for %s (%s): stop what is using that port, or configure another."
              .formatted(name, taken.getMessage()),
          taken);
    }
    running.add(whole);
    int port = listener.address().getPort();
    Optional<Outage> closedAt = closedPorts.opened(port);
    if (closedAt.isPresent()) {
      queue.remark(downtime.untilNow(closedAt.get()));
    }
    closedAt.ifPresent(queue::resumeAfter);
    downtime.endsFor(queue);
    return new Listener() {
      @Override
      public void reconfigure(ListeningAddress address, LineOptions options) {
        change.apply(server, address, options);
        status.reconfigured();
      }

      @Override
      public void close() {
        running.remove(whole);
        queue.retire();
        status.exporters().gaps().forEach(queue::remark);
        try {
          parts.close();
        } catch (IOException e) {
          LOG.warn("While removing {}: {}", name, e.toString());
        }
        closedPorts.closed(port, queue.atRisk(System.currentTimeMillis()));
        leftovers.add(
            status,
            () -> {
              queue.close();
              downtime.forget(queue);
              statuses.remove(status);
            });
      }
    };
  }

  private SourceStatus add(String name, boolean continuous) {
    SourceStatus status = new SourceStatus(name, continuous, Ticker.systemTicker());
    statuses.add(status);
    return status;
  }
}
