package org.muster.ingest.progress;

import java.io.IOException;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import org.muster.store.Bookmark;

/**
 * A log's name at the site, and its progress as the site last had it.
 *
 * @param position the progress as the text of a bookmark; empty if nothing has been stored
 */
public record KnownLog(String name, String position) {
  /** Every log's name starts with this, which keeps it apart from the other bookmarks. */
  public static final String PREFIX = "log:";

  /** Stands for a log of which too little has been read to name it. */
  public static final KnownLog UNNAMED = new KnownLog("", "");

  /** The site's bookmarks. */
  public interface Finder {
    /** Returns the position of each name that has one. */
    Map<String, String> positions(Collection<String> names) throws IOException;
  }

  public boolean isNew() {
    return position.isEmpty();
  }

  /** Returns whether this could have come from an import. */
  public boolean isWellFormed() {
    try {
      return name.startsWith(PREFIX) && new Trail(progress()).rows() > 0;
    } catch (IOException | RuntimeException malformed) {
      return false;
    }
  }

  public Progress progress() throws IOException {
    return Progress.parseFrom(Base64.getDecoder().decode(position));
  }

  /** Returns a bookmark that the store refuses if someone else has moved the log on meanwhile. */
  public Bookmark movedTo(Progress progress) {
    String text = Base64.getEncoder().encodeToString(progress.toByteArray());
    return new Bookmark(name, text, Bookmark.digest(position));
  }
}
