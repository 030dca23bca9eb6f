package org.muster.peer.process;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.sources.BlocklistFeed;
import org.muster.ingest.sources.FollowedPath;
import org.muster.ingest.sources.ListeningAddress;
import org.muster.ingest.sources.Sources;
import org.muster.peer.access.ClientTls;
import org.muster.peer.configuration.LogSource;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.runtime.files.FileDisk;

/** Turns a site's {@code [[sources]]} into running ones, at the start and at each reload. */
final class ConfiguredSources {
  private static final int REFRESH_MINUTES = 60;

  /** What a listener cannot change while its sockets are open. */
  private record Port(HostAndPort address, LogFormat format, boolean hasTls) {
    Port(LogSource source) {
      this(
          requireNonNull(source.listen()),
          LogFormat.named(source.format()),
          source.tlsKey() != null);
    }
  }

  private final Sources sources;
  private final Path stateFolder;
  private final Map<Port, Sources.Listener> listeners = new HashMap<>();
  private List<FollowedPath> followed = List.of();

  ConfiguredSources(Sources sources, Path stateFolder) {
    this.sources = sources;
    this.stateFolder = stateFolder;
  }

  /** Makes these the site's sources. If one of them cannot be started, nothing changes. */
  void apply(List<LogSource> configured) throws IOException {
    Map<Port, Sources.Listener> wanted = new HashMap<>();
    List<Runnable> changes = new ArrayList<>();
    try {
      for (LogSource source : configured) {
        prepare(source, wanted, changes);
      }
    } catch (IOException | RuntimeException failure) {
      closeAllBut(listeners.keySet(), wanted);
      sources.follow(followed);
      throw failure;
    }
    changes.forEach(Runnable::run);
    switchTo(configured, wanted);
  }

  /** Nothing here may fail, since it cannot be undone. */
  private void switchTo(List<LogSource> configured, Map<Port, Sources.Listener> wanted) {
    listeners.putAll(wanted);
    followed =
        configured.stream()
            .filter(source -> source.path() != null)
            .map(ConfiguredSources::followed)
            .toList();
    sources.follow(followed);
    loadBlocklists(configured.stream().filter(ConfiguredSources::isBlocklist).toList());
    closeAllBut(wanted.keySet(), listeners);
  }

  /** Does all that may fail for one source, and disturbs none that is running. */
  private void prepare(LogSource source, Map<Port, Sources.Listener> wanted, List<Runnable> changes)
      throws IOException {
    if (source.listen() != null) {
      Port port = new Port(source);
      Sources.Listener running = wanted.containsKey(port) ? null : listeners.get(port);
      ListeningAddress address = address(source);
      wanted.put(port, running == null ? listen(source, address) : running);
      if (running != null) {
        changes.add(() -> running.reconfigure(address, options(source)));
      }
    } else if (!isBlocklist(source)) {
      sources.announce(followed(source));
    }
  }

  private static void closeAllBut(Set<Port> kept, Map<Port, Sources.Listener> all) {
    for (Port port : Sets.difference(all.keySet(), kept).immutableCopy()) {
      requireNonNull(all.remove(port)).close();
    }
  }

  private Sources.Listener listen(LogSource source, ListeningAddress address) throws IOException {
    LogFormat format = LogFormat.named(source.format());
    return switch (format) {
      case NETFLOW ->
          sources.collectFlows(
              address, new FileDisk(stateFolder.resolve("templates")), source.senders());
      case SFLOW -> sources.collectSamples(address, options(source).clock());
      default -> sources.serveSyslog(address, format, options(source));
    };
  }

  private void loadBlocklists(List<LogSource> lists) {
    List<BlocklistFeed> feeds = new ArrayList<>();
    List<Path> files = new ArrayList<>();
    for (LogSource list : lists) {
      if (list.url() == null) {
        files.add(requireNonNull(list.path()));
      } else {
        Duration refresh =
            Duration.ofMinutes(requireNonNullElse(list.refreshMinutes(), REFRESH_MINUTES));
        BlocklistFeed feed =
            new BlocklistFeed(URI.create(list.url()), refresh, stateFolder.resolve("feeds"));
        feeds.add(feed);
        files.add(feed.copy());
      }
    }
    sources.loadBlocklists(files, feeds);
  }

  private static boolean isBlocklist(LogSource source) {
    return LogFormat.named(source.format()) == LogFormat.BLOCKLIST;
  }

  private static FollowedPath followed(LogSource source) {
    return new FollowedPath(
        requireNonNull(source.path()),
        LogFormat.named(source.format()),
        options(source),
        Strings.nullToEmpty(source.device()));
  }

  private static ListeningAddress address(LogSource source) throws IOException {
    ListeningAddress.Tls tls = null;
    if (source.tlsCertificate() != null && source.tlsKey() != null) {
      tls =
          new ListeningAddress.Tls(
              ClientTls.withCertificate(
                  source.tlsCertificate(), source.tlsKey(), source.tlsClientCa()),
              source.tlsClientCa() == null ? null : ClientTls.trusting(source.tlsClientCa()));
    }
    return new ListeningAddress(
        SiteConfiguration.socket(requireNonNull(source.listen())), source.allowed(), tls);
  }

  private static LineOptions options(LogSource source) {
    ZoneId zone = source.timeZone() == null ? ZoneId.systemDefault() : ZoneId.of(source.timeZone());
    LineOptions options =
        new LineOptions(Clock.system(zone), source.defaultAction()).withSenders(source.senders());
    return source.map() == null ? options : options.withColumns(ColumnMapping.of(source.map()));
  }
}
