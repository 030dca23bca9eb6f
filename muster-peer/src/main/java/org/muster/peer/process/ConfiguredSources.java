package org.muster.peer.process;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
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

/** Turns a site's {@code [[sources]]} into running ones. */
final class ConfiguredSources {
  private static final int REFRESH_MINUTES = 60;

  private final Sources sources;
  private final Path stateFolder;

  ConfiguredSources(Sources sources, Path stateFolder) {
    this.sources = sources;
    this.stateFolder = stateFolder;
  }

  void apply(List<LogSource> configured) throws IOException {
    for (LogSource source : configured) {
      if (source.listen() != null) {
        listen(source);
      } else if (!isBlocklist(source)) {
        sources.announce(followed(source));
      }
    }
    sources.follow(
        configured.stream()
            .filter(source -> source.path() != null)
            .map(ConfiguredSources::followed)
            .toList());
    loadBlocklists(configured.stream().filter(ConfiguredSources::isBlocklist).toList());
    sources.started();
  }

  private void listen(LogSource source) throws IOException {
    LogFormat format = LogFormat.named(source.format());
    ListeningAddress address = address(source);
    switch (format) {
      case NETFLOW -> sources.collectFlows(address, new FileDisk(stateFolder.resolve("templates")));
      case SFLOW -> sources.collectSamples(address, options(source).clock());
      default -> sources.serveSyslog(address, format, options(source));
    }
  }

  private void loadBlocklists(List<LogSource> lists) throws IOException {
    List<Path> files = new ArrayList<>();
    for (LogSource list : lists) {
      if (list.url() == null) {
        files.add(requireNonNull(list.path()));
      } else {
        Duration refresh =
            Duration.ofMinutes(requireNonNullElse(list.refreshMinutes(), REFRESH_MINUTES));
        BlocklistFeed feed =
            new BlocklistFeed(URI.create(list.url()), refresh, stateFolder.resolve("feeds"));
        sources.fetch(feed);
        files.add(feed.copy());
      }
    }
    if (!files.isEmpty()) {
      sources.loadBlocklists(files, new LineOptions(Clock.system(ZoneId.systemDefault()), null));
    }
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
              source.tlsClientCa() != null);
    }
    return new ListeningAddress(
        SiteConfiguration.socket(requireNonNull(source.listen())), source.allowed(), tls);
  }

  private static LineOptions options(LogSource source) {
    ZoneId zone = source.timeZone() == null ? ZoneId.systemDefault() : ZoneId.of(source.timeZone());
    LineOptions options = new LineOptions(Clock.system(zone), source.defaultAction());
    return source.map() == null ? options : options.withColumns(ColumnMapping.of(source.map()));
  }
}
