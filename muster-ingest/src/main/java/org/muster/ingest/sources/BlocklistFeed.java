package org.muster.ingest.sources;

import com.google.common.hash.Hashing;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/**
 * A blocklist at a URL, of which the site keeps a copy in a file.
 *
 * @param folder where the copies of all feeds are
 */
public record BlocklistFeed(URI url, Duration refresh, Path folder) {
  /** The copy's name becomes a reason, which other members read, so it is only the URL's host. */
  public Path copy() {
    return folder
        .resolve(Hashing.farmHashFingerprint64().hashUnencodedChars(url.toString()).toString())
        .resolve(url.getHost());
  }

  /** The rest of the URL is left out, since it may hold a subscriber's key. */
  String name() {
    return "blocklist from " + url.getHost();
  }
}
