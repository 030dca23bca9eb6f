package org.muster.ingest.sources;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.muster.core.files.DurableFiles;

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

  /**
   * When the copy was fetched, or 0 if that is not known. A backup leaves the note out, as it does
   * every name that begins with a dot, so a restored site fetches at once.
   */
  long fetchedMillis() {
    try {
      return Long.parseLong(Files.readString(noteOfFetch()));
    } catch (IOException | NumberFormatException unknown) {
      return 0;
    }
  }

  /** Call it once the copy is in place. */
  void noteFetch(long millis) throws IOException {
    DurableFiles.replace(noteOfFetch(), ByteString.copyFromUtf8(Long.toString(millis)));
  }

  private Path noteOfFetch() {
    return copy().resolveSibling(".fetched");
  }

  /** The rest of the URL is left out, since it may hold a subscriber's key. */
  String name() {
    return "blocklist from " + url.getHost();
  }
}
