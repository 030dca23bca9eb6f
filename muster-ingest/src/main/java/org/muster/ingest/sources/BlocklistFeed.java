package org.muster.ingest.sources;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * A blocklist at a URL, of which the site keeps a copy in a file.
 *
 * @param folder where the copies of all feeds are
 */
public record BlocklistFeed(URI url, Duration refresh, Path folder) {
  private static final long MOST_BYTES = 64 << 20;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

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

  /**
   * Fetches the list if the copy is due. A restart does not make it due: feeds ban eager clients.
   */
  boolean step() throws IOException {
    Path copy = copy();
    if (!Files.exists(copy)
        || Math.abs(System.currentTimeMillis() - Files.getLastModifiedTime(copy).toMillis())
            >= refresh.toMillis()) {
      MoreFiles.createParentDirectories(copy);
      Path next = copy.resolveSibling(".next");
      Files.deleteIfExists(next);
      int status = download(next);
      if (status != 200) {
        throw new IOException("the server replied " + status + ", so the last list stays in force");
      }
      try (FileChannel written = FileChannel.open(next, StandardOpenOption.WRITE)) {
        written.force(true);
      }
      Files.move(next, copy, StandardCopyOption.ATOMIC_MOVE);
    }
    return false;
  }

  private int download(Path file) throws IOException {
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    try {
      return client
          .sendAsync(
              HttpRequest.newBuilder(url).build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofFile(file), MOST_BYTES))
          .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
          .join()
          .statusCode();
    } catch (CompletionException failure) {
      throw new IOException(
          "it cannot be fetched, so the last list stays in force: " + failure.getCause(), failure);
    } finally {
      client.shutdownNow();
    }
  }
}
