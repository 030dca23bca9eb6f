package org.muster.peer.lists;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.Tlp;
import org.muster.ingest.sources.Download;
import org.muster.ingest.sources.RefusedListException;

/**
 * Where a named list comes from, as its administrator has chosen.
 *
 * @param url of a feed, or with the scheme {@code file}
 * @param tlp overrides the file's own markings, unless it is null
 */
record ListSource(String name, URI url, long refreshMillis, @Nullable Tlp tlp) {
  private static final long MOST_BYTES = 32 << 20;

  /** The rest of a URL is left out, since it may hold a subscriber's key. */
  String origin() {
    return url.getHost() == null ? url.getPath() : url.getHost();
  }

  /**
   * A list that is added again without a label keeps the restriction that it was given.
   *
   * @param marking of the new text, which counts if it is stricter
   */
  ListSource replacing(ListSource last, @Nullable Tlp marking) {
    if (tlp != null || last.tlp == null || !last.tlp.restricts()) {
      return this;
    }
    return new ListSource(name, url, refreshMillis, marking == Tlp.RED ? marking : last.tlp);
  }

  /** Blocks. A feed's reply is put in the scratch file. */
  Download fetch(Path scratch) throws IOException {
    if (url.getHost() != null) {
      return Download.of(url, scratch, MOST_BYTES);
    }
    Path file = Path.of(url);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new RefusedListException("there is no file that the peer can read at " + file);
    } else if (Files.size(file) > MOST_BYTES) {
      throw new RefusedListException("the file has over %d MB".formatted(MOST_BYTES >> 20));
    }
    return new Download(file, true);
  }
}
