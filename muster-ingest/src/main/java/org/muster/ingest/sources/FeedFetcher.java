package org.muster.ingest.sources;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.muster.core.files.DurableFiles;
import org.muster.core.runtime.Interruption;
import org.muster.ingest.progress.ListWording;

/** Keeps a feed's copy fresh. Only a download that is whole, and has entries, replaces it. */
final class FeedFetcher {
  private static final long MOST_BYTES = 64 << 20;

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
    adoptFormerCopy(copy);
    if (Files.exists(copy)
        && Math.abs(System.currentTimeMillis() - feed.fetchedMillis())
            < feed.refresh().toMillis()) {
      return false;
    }
    Files.deleteIfExists(next);
    work = new Interruption();
    try {
      return work.call(
          () -> {
            replace(copy, Download.of(feed.url(), next, MOST_BYTES));
            feed.noteFetch(System.currentTimeMillis());
            return false;
          });
    } finally {
      Files.deleteIfExists(next);
    }
  }

  private static void replace(Path copy, Download reply) throws IOException {
    BlocklistFile fetched = BlocklistFile.survey(reply.file(), "the reply");
    checkIsAList(fetched.wording(), copy);
    if (fetched.isUnterminated()
        && !reply.announcesItsEnd()
        && lastList(copy).filter(last -> !last.isUnterminated()).isPresent()) {
      throw new RefusedListException("the reply breaks off inside a line");
    }
    try (FileChannel written = FileChannel.open(reply.file(), StandardOpenOption.WRITE)) {
      written.force(true);
    }
    DurableFiles.move(reply.file(), copy);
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
  private static void adoptFormerCopy(Path copy) throws IOException {
    for (Path former : MoreFiles.listFiles(copy.resolveSibling(""))) {
      if (!String.valueOf(former.getFileName()).startsWith(".") && !Files.exists(copy)) {
        Files.move(former, copy, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }
}
