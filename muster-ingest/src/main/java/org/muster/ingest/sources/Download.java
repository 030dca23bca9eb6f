package org.muster.ingest.sources;

import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.UnresolvedAddressException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.muster.core.lists.RefusedListException;
import org.muster.core.runtime.Interruption;

/**
 * A feed's reply, in a file.
 *
 * @param announcesItsEnd otherwise the body ends with its connection, and a break looks like that
 *     end
 */
public record Download(Path file, boolean announcesItsEnd) {
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Pattern NEXT_PAGE = Pattern.compile("(?i);\\s*+rel\\s*+=\\s*+\"?next\\b");

  /** Blocks, until its {@link Interruption} at the latest. It throws unless the status is 200. */
  public static Download of(URI url, Path file, long mostBytes) throws IOException {
    HttpResponse<Path> reply = fetch(url, file, mostBytes);
    if (reply.statusCode() != 200) {
      throw new RefusedListException("the server replied " + reply.statusCode(), retryAfter(reply));
    } else if (reply.headers().allValues("Link").stream().anyMatch(NEXT_PAGE.asPredicate())) {
      throw new RefusedListException("the reply is only the first of several pages");
    }
    return new Download(
        file,
        reply.headers().firstValue("Content-Length").isPresent()
            || reply.headers().firstValue("Transfer-Encoding").isPresent());
  }

  /** The header gives seconds or a date. A wrong one must not stop a feed for over a day. */
  private static Duration retryAfter(HttpResponse<?> reply) {
    String wanted = reply.headers().firstValue("Retry-After").orElse("0");
    try {
      long seconds =
          wanted.matches("\\d{1,18}")
              ? Long.parseLong(wanted)
              : Instant.now().until(RFC_1123_DATE_TIME.parse(wanted, Instant::from)).toSeconds();
      return Duration.ofSeconds(Math.clamp(seconds, 0, TimeUnit.DAYS.toSeconds(1)));
    } catch (DateTimeParseException malformed) {
      return Duration.ZERO;
    }
  }

  private static HttpResponse<Path> fetch(URI url, Path file, long mostBytes) throws IOException {
    // Asking for HTTP/2 takes the header Upgrade, for which some servers turn a request down.
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    try {
      CompletableFuture<HttpResponse<Path>> reply =
          client.sendAsync(
              HttpRequest.newBuilder(url).build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofFile(file), mostBytes));
      // Unless the exchange itself is cancelled, the client dials again when its connection closes.
      try (var _ = Interruption.watch(() -> reply.cancel(true))) {
        return reply.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      } finally {
        // The interruption may have come before the watch began, or the time may have run out.
        reply.cancel(true);
      }
    } catch (CompletionException failure) {
      Interruption.check();
      throw new RefusedListException("it cannot be fetched (" + describe(failure, mostBytes) + ")");
    } finally {
      client.shutdownNow();
    }
  }

  /** An exception's message may quote the URL or the reply, and with them a subscriber's key. */
  private static String describe(CompletionException failure, long mostBytes) {
    if (Throwables.getRootCause(failure) instanceof UnresolvedAddressException) {
      return "its host's name is unknown";
    }
    return switch (failure.getCause()) {
      case ConnectException _ -> "no connection can be made";
      case TimeoutException _ -> "it takes over " + PATIENCE.toMinutes() + " minutes";
      case SSLException _ -> "TLS fails, as it does for a certificate that is not trusted";
      case FileSystemException _ -> "the peer cannot write it to its disk";
      case IllegalArgumentException _ -> "the server redirects to a malformed URL";
      case null, default ->
          "the reply is malformed, breaks off, cannot be saved or has over %d MB"
              .formatted(mostBytes >> 20);
    };
  }
}
