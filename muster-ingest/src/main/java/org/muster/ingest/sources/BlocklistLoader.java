package org.muster.ingest.sources;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Interruption;
import org.muster.ingest.files.LogFiles;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.ListEndings;
import org.muster.store.Bookmark;
import org.muster.store.LogBatch;
import org.muster.store.Origin;
import org.muster.store.SiteStore;

/** Keeps the site's blocklist equal to the union of some files. */
final class BlocklistLoader {
  private static final String SOURCE = "blocklists";

  private static final Duration UNTIL_THE_NEXT_LIST = Duration.ofDays(3_650);

  private final List<Path> files;
  private final LineOptions options;
  private final SiteStore store;
  private final SourceStatus status;
  private String seen = "";
  private String loaded;
  private String marks;
  private String refused = "";
  private String refusal = "";

  BlocklistLoader(List<Path> files, LineOptions options, SiteStore store, SourceStatus status)
      throws IOException {
    this.files = files;
    this.options = options;
    this.store = store;
    this.status = status;
    // The bookmark has a line for each file's version, and then the marks of their endings.
    String position = store.position(SOURCE).orElse("");
    loaded = position.substring(0, position.lastIndexOf('\n') + 1);
    marks = position.substring(loaded.length());
  }

  /** Loads files only once they have stayed the same from one step to the next. */
  boolean step() throws IOException {
    String version = version();
    boolean stable = version.equals(seen);
    seen = version;
    if (version.equals(refused)) {
      throw new IOException(refusal);
    }
    if (stable && !version.equals(loaded)) {
      long unreadableBefore = status.tally().unreadable();
      ListEndings endings = new ListEndings(marks);
      RowList list = read(version, endings);
      if (version.equals(version())) {
        commit(list, endings, version);
        long unreadable = status.tally().unreadable() - unreadableBefore;
        status.missing(
            unreadable == 0 ? null : unreadable + " lines of the list are malformed",
            UNTIL_THE_NEXT_LIST);
        status.tally().addHeld(endings.held().size());
        status.stored(list.rows.size());
        loaded = version;
      }
    }
    return false;
  }

  private void commit(RowList list, ListEndings endings, String version) throws IOException {
    Origin origin = Origin.source(status.name());
    store.append(
        LogBatch.of(Table.BLOCKLIST, list.rows)
            .withRemarks(endings.held())
            .withBookmark(new Bookmark(SOURCE, version + endings.marks()))
            .from(origin));
    marks = endings.marks();
  }

  private RowList read(String version, ListEndings endings) throws IOException {
    RowList list = new RowList(status);
    LogFiles reader = new LogFiles(LogFormat.BLOCKLIST, list);
    for (Path file : files) {
      int rowsBefore = list.rows.size();
      long malformedBefore = status.tally().malformedInAll();
      try (InputStream in = Files.newInputStream(file)) {
        new Interruption()
            .call(
                () -> {
                  reader.read(file, in, options);
                  return true;
                });
        endings.finishFile(file, list.unterminated, list.remarks, list);
        list.unterminated = false;
        list.remarks.clear();
      } catch (NoRoomException _) {
        refused = version;
        refusal = file + " is too large for MUSTER_MEMORY, so the last list stays in force";
        throw new IOException(refusal);
      } catch (IOException e) {
        throw new IOException(
            "%s cannot be read, so the last list stays in force: %s"
                .formatted(file, e.getMessage()),
            e);
      }
      // A list with no valid line is rejected, because a feed that is down tends to leave an error
      // page in its place.
      if (list.rows.size() == rowsBefore && status.tally().malformedInAll() > malformedBefore) {
        refused = version;
        refusal = file + " is no blocklist, so the last one stays in force";
        throw new IOException(refusal);
      }
    }
    return list;
  }

  private String version() throws IOException {
    StringBuilder version = new StringBuilder();
    for (Path file : files) {
      // Some tools give every file one time of last change, but none can set the ctime.
      Map<String, Object> attributes =
          Files.readAttributes(file, "unix:size,lastModifiedTime,ino,ctime");
      version.append(file + " " + new TreeMap<>(attributes).values() + "\n");
    }
    return version.toString();
  }
}
