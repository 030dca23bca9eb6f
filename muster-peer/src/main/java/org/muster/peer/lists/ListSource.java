package org.muster.peer.lists;

import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.Tlp;
import org.muster.core.lists.RefusedListException;
import org.muster.ingest.files.Compression;
import org.muster.ingest.sources.Download;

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

  /** Blocks. A feed's reply is put in the first scratch file, and the list's text in the second. */
  Download fetch(Path reply, Path unpacked) throws IOException {
    Download packed =
        url.getHost() == null
            ? new Download(Path.of(url), true)
            : Download.of(url, reply, MOST_BYTES);
    if (!Files.isRegularFile(packed.file()) || !Files.isReadable(packed.file())) {
      throw new RefusedListException("there is no file that the peer can read at " + packed.file());
    }
    try (InputStream raw = Files.newInputStream(packed.file());
        InputStream text = ByteStreams.limit(Compression.undo(raw), MOST_BYTES + 1)) {
      Files.copy(text, unpacked, StandardCopyOption.REPLACE_EXISTING);
    } catch (IOException damaged) {
      throw new RefusedListException("it cannot be read or unpacked (" + damaged + ")");
    }
    if (Files.size(unpacked) > MOST_BYTES) {
      throw new RefusedListException("the file has over %d MB".formatted(MOST_BYTES >> 20));
    }
    return new Download(unpacked, packed.announcesItsEnd());
  }
}
