package org.muster.ingest.sources;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.muster.core.runtime.Interruption;
import org.muster.ingest.progress.ListWording;

/** Keeps a feed's copy fresh. Only a download that is whole, and has entries, replaces it. */
final class FeedFetcher {
  private static final long MOST_BYTES = 64 << 20;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private volatile BlocklistFeed feed;
  private volatile Interruption work = new Interruption();

  FeedFetcher(BlocklistFeed feed) {
    this.feed = feed;
  }

  /** Takes other settings for the same URL. */
  void use(BlocklistFeed changed) {
    feed = changed;
  }

  void interrupt() {
    work.request();
  }

  /**
   * Fetches the list if the copy is due. A restart does not make it due: feeds ban eager clients.
   */
  boolean step() throws IOException {
    Path copy = feed.copy();
    Path next = copy.resolveSibling(".next");
    MoreFiles.createParentDirectories(copy);
    adoptFormerCopy(copy, next);
    if (Files.exists(copy)
        && Math.abs(System.currentTimeMillis() - Files.getLastModifiedTime(copy).toMillis())
            < feed.refresh().toMillis()) {
      return false;
    }
    Files.deleteIfExists(next);
    work = new Interruption();
    try {
      return work.call(
          () -> {
            replace(copy, download(next));
            return false;
          });
    } finally {
      Files.deleteIfExists(next);
    }
  }

  private static void replace(Path copy, HttpResponse<Path> reply) throws IOException {
    if (reply.statusCode() != 200) {
      throw new RefusedListException("the server replied " + reply.statusCode());
    }
    BlocklistFile fetched = BlocklistFile.survey(reply.body(), "the reply");
    checkIsAList(fetched.wording(), copy);
    if (fetched.isUnterminated()
        && !announcesItsEnd(reply)
        && lastList(copy).filter(last -> !last.isUnterminated()).isPresent()) {
      throw new RefusedListException("the reply breaks off inside a line");
    }
    try (FileChannel written = FileChannel.open(reply.body(), StandardOpenOption.WRITE)) {
      written.force(true);
    }
    Files.move(reply.body(), copy, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void checkIsAList(ListWording reply, Path copy) throws RefusedListException {
    if (!reply.hasEntries() && (reply.flaw().isPresent() || lastList(copy).isPresent())) {
      throw new RefusedListException("the reply has no entries");
    }
    if (reply.flaw().isPresent()) {
      throw new RefusedListException("the reply " + reply.flaw().get());
    }
    if (reply.isOneAddressAmidWords()) {
      throw new RefusedListException("the reply has only one address, amid words");
    }
    if (reply.isMostlyMalformed()
        && lastList(copy).filter(last -> !last.wording().isMostlyMalformed()).isPresent()) {
      throw new RefusedListException("most lines of the reply are malformed");
    }
  }

  private static Optional<BlocklistFile> lastList(Path copy) {
    try {
      return Optional.of(BlocklistFile.survey(copy, "the copy"))
          .filter(last -> last.wording().hasEntries());
    } catch (IOException worthReplacing) {
      return Optional.empty();
    }
  }

  /** Release 0.2.0 named it after the end of its URL. */
  private static void adoptFormerCopy(Path copy, Path next) throws IOException {
    for (Path former : MoreFiles.listFiles(copy.resolveSibling(""))) {
      if (!former.equals(next) && !Files.exists(copy)) {
        Files.move(former, copy, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  /** Otherwise the body ends with its connection, and a break looks like that end. */
  private static boolean announcesItsEnd(HttpResponse<?> reply) {
    return reply.version() != HttpClient.Version.HTTP_1_1
        || reply.headers().firstValue("Content-Length").isPresent()
        || reply.headers().firstValue("Transfer-Encoding").isPresent();
  }

  private HttpResponse<Path> download(Path file) throws IOException {
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    try {
      CompletableFuture<HttpResponse<Path>> reply =
          client.sendAsync(
              HttpRequest.newBuilder(feed.url()).build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofFile(file), MOST_BYTES));
      // Unless the exchange itself is cancelled, the client dials again when its connection closes.
      try (var _ = Interruption.watch(() -> reply.cancel(true))) {
        return reply.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      }
    } catch (CompletionException failure) {
      Interruption.check();
      throw new IOException(
          "it cannot be fetched, so the last list stays in force: " + failure.getCause(), failure);
    } finally {
      client.shutdownNow();
    }
  }
}
