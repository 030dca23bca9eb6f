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
  /** The copy has the name that the URL ends in, because that becomes the name of its list. */
  public Path copy() {
    String name = url.getPath().replaceFirst("(?s).*/", "");
    return folder
        .resolve(Hashing.farmHashFingerprint64().hashUnencodedChars(url.toString()).toString())
        .resolve(name.matches("\\w[\\w.-]{0,99}") ? name : url.getHost());
  }

  /** The rest of the URL is left out, since it may hold a subscriber's key. */
  String name() {
    return "blocklist from " + url.getHost();
  }
}
