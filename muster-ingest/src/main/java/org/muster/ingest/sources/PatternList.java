package org.muster.ingest.sources;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;

/** Keeps the list of a pattern's logs in the store. */
record PatternList(FollowedPath pattern, SiteStore store) {
  Optional<PatternFiles> committed() throws IOException {
    Optional<String> saved = store.position(name());
    if (saved.isEmpty()) {
      return Optional.empty();
    }
    try (InputStream in =
        new InflaterInputStream(
            new ByteArrayInputStream(Base64.getDecoder().decode(saved.get())))) {
      return Optional.of(PatternFiles.parseFrom(in));
    }
  }

  /** A first list has the logs that have bookmarks, which is all that release 0.2.0 kept. */
  PatternFiles first(long nowMillis) throws IOException {
    Path folder = pattern.folder();
    String prefix = Positions.sourceName(pattern.format(), folder) + "/";
    Predicate<Path> fits = pattern.matcher();
    PatternFiles.Builder list = PatternFiles.newBuilder().setSinceMillis(nowMillis);
    store
        .earliestBookmarks(prefix)
        .forEach(
            (source, millis) -> {
              String file = source.substring(prefix.length());
              if (fits.test(folder.resolve(file))) {
                list.addNames(file)
                    .addStamps(0)
                    .setSinceMillis(Math.min(list.getSinceMillis(), millis));
              }
            });
    return list.build();
  }

  void commit(PatternFiles list, List<Gap> gaps) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      list.writeTo(out);
    }
    store.append(
        LogBatch.withoutRows()
            .withBookmark(
                new Bookmark(name(), Base64.getEncoder().encodeToString(packed.toByteArray())))
            .withRemarks(List.copyOf(gaps))
            .from(Origin.source(pattern.name())));
  }

  private String name() {
    return "files of " + Positions.sourceName(pattern.format(), pattern.path());
  }
}
