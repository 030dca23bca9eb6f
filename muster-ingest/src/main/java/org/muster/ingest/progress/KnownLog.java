package org.muster.ingest.progress;

import java.io.IOException;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import org.muster.store.batches.Bookmark;

/**
 * A log's name at the site, and its progress as the site last had it.
 *
 * @param position the progress as the text of a bookmark; empty if nothing has been stored
 */
public record KnownLog(String name, String position) {
  /** The site's bookmarks. */
  public interface Finder {
    /** Returns the position of each name that has one. */
    Map<String, String> positions(Collection<String> names) throws IOException;
  }

  /** Returns a log of which nothing has been stored. */
  public static KnownLog fresh() {
    return new KnownLog("read " + UUID.randomUUID(), "");
  }

  public FileProgress progress() throws IOException {
    return FileProgress.parseFrom(Base64.getDecoder().decode(position));
  }

  /** Returns a bookmark that the store refuses if someone else has moved the log on meanwhile. */
  public Bookmark movedTo(FileProgress progress) {
    String text = Base64.getEncoder().encodeToString(progress.toByteArray());
    return new Bookmark(name, text, Bookmark.digest(position));
  }
}
