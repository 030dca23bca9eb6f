package org.muster.ingest.sources;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.muster.core.runtime.Interruption;

/**
 * A feed's reply, in a file.
 *
 * @param announcesItsEnd otherwise the body ends with its connection, and a break looks like that
 *     end
 */
public record Download(Path file, boolean announcesItsEnd) {
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Blocks, until its {@link Interruption} at the latest. It throws unless the status is 200. */
  public static Download of(URI url, Path file, long mostBytes) throws IOException {
    HttpResponse<Path> reply = fetch(url, file, mostBytes);
    if (reply.statusCode() != 200) {
      throw new RefusedListException("the server replied " + reply.statusCode());
    }
    return new Download(
        file,
        reply.version() != HttpClient.Version.HTTP_1_1
            || reply.headers().firstValue("Content-Length").isPresent()
            || reply.headers().firstValue("Transfer-Encoding").isPresent());
  }

  private static HttpResponse<Path> fetch(URI url, Path file, long mostBytes) throws IOException {
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    try {
      CompletableFuture<HttpResponse<Path>> reply =
          client.sendAsync(
              HttpRequest.newBuilder(url).build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofFile(file), mostBytes));
      // Unless the exchange itself is cancelled, the client dials again when its connection closes.
      try (var _ = Interruption.watch(() -> reply.cancel(true))) {
        return reply.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      }
    } catch (CompletionException failure) {
      Interruption.check();
      throw new RefusedListException("it cannot be fetched (" + failure.getCause() + ")");
    } finally {
      client.shutdownNow();
    }
  }
}
