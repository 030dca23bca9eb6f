package org.muster.ingest.sources;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.core.lists.FeedJudge;
import org.muster.core.lists.ListShape;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.progress.ListWording;

/** Keeps a feed's copy fresh. Only a download that its judge admits replaces it. */
final class FeedFetcher {
  private static final long MOST_BYTES = 64 << 20;

  private final FeedJudge judge = new FeedJudge();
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
            return false;
          });
    } finally {
      Files.deleteIfExists(next);
    }
  }

  private void replace(Path copy, Download reply) throws IOException {
    AtomicReference<IpNetwork> lastEntry = new AtomicReference<>();
    ListWording fetched = BlocklistFile.survey(reply.file(), "the reply", lastEntry::set).wording();
    AtomicBoolean wasListed = new AtomicBoolean();
    ListShape last =
        shapeOf(copy, entry -> wasListed.compareAndSet(false, entry.equals(lastEntry.get())));
    if (judge.admits(fetched, last, wasListed.get(), reply.announcesItsEnd())) {
      try (FileChannel written = FileChannel.open(reply.file(), StandardOpenOption.WRITE)) {
        written.force(true);
      }
      DurableFiles.move(reply.file(), copy);
      feed.noteFetch(System.currentTimeMillis());
    }
  }

  private static @Nullable ListShape shapeOf(Path copy, Consumer<IpNetwork> entries) {
    try {
      ListWording last = BlocklistFile.survey(copy, "the copy", entries).wording();
      return last.hasEntries() ? last.shape() : null;
    } catch (IOException worthReplacing) {
      return null;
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
