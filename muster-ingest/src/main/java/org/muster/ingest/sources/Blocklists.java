package org.muster.ingest.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.io.Closeable;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.store.SiteStore;

/**
 * Keeps one thread that loads the site's blocklists, and one for each feed. A reload changes only
 * what they work on, so no retired step runs beside its successor.
 */
final class Blocklists implements Closeable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration FEEDS_TRIED_EVERY = Duration.ofMinutes(1);

  private record Fetching(FeedFetcher fetcher, SourceStatus status, Poller poller) {}

  private final List<SourceStatus> shown;
  private final SourceStatus status = new SourceStatus("blocklist");
  private final BlocklistLoader loader;
  private final Map<URI, Fetching> fetching = new HashMap<>();
  private final Runnable hideGaps;
  private @Nullable Poller loading;

  /**
   * @param shown the statuses of all the site's sources, in which this keeps its own
   */
  Blocklists(SiteStore store, List<SourceStatus> shown) {
    this.shown = shown;
    loader = new BlocklistLoader(List.of(), store, status);
    hideGaps = store.unstoredGaps().show(loader::unstoredGaps);
  }

  void use(List<Path> files, List<BlocklistFeed> feeds) {
    loader.use(files, feeds);
    fetch(feeds);
    if (files.isEmpty()) {
      shown.remove(status);
    } else if (!shown.contains(status)) {
      shown.add(status);
    }
    if (loading == null && (!files.isEmpty() || loader.mayHaveLoaded())) {
      loading = new Poller(status, LOOK_EVERY, loader::step);
    }
  }

  private void fetch(List<BlocklistFeed> feeds) {
    Map<URI, BlocklistFeed> wanted = new LinkedHashMap<>();
    feeds.forEach(feed -> wanted.put(feed.url(), feed));
    for (URI url : Sets.difference(fetching.keySet(), wanted.keySet()).immutableCopy()) {
      Fetching retired = requireNonNull(fetching.remove(url));
      shown.remove(retired.status());
      retired.poller().close(retired.fetcher()::interrupt);
    }
    wanted.forEach(
        (url, feed) -> fetching.computeIfAbsent(url, _ -> start(feed)).fetcher().use(feed));
  }

  private Fetching start(BlocklistFeed feed) {
    SourceStatus ofFeed = new SourceStatus(feed.name());
    shown.add(ofFeed);
    FeedFetcher fetcher = new FeedFetcher(feed);
    return new Fetching(fetcher, ofFeed, new Poller(ofFeed, FEEDS_TRIED_EVERY, fetcher::step));
  }

  @Override
  public void close() {
    hideGaps.run();
    fetch(List.of());
    if (loading != null) {
      loading.close(loader::interrupt);
    }
  }
}
