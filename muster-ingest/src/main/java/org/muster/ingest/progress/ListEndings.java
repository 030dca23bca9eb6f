package org.muster.ingest.progress;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.muster.core.lists.ListShape;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.store.SiteStore;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Remarks;

/**
 * Decides about a blocklist's last address, if that lacks its newline and could take another digit.
 * Lists that are written by hand often end so. But if an earlier version of the file had its
 * newline, this one was probably cut, and the address is held.
 */
public final class ListEndings {
  /** The bookmark that imports of blocklists share. */
  public static final String OF_IMPORTS = "imported blocklists";

  /** Stands for a list of which nothing is known but that it was one. */
  private static final ListShape PLAIN = ListShape.ofCounts(1, 0, false);

  private final List<String> lastMarks;
  private final Set<String> marks = new TreeSet<>();
  private final List<Remark> held = new ArrayList<>();
  private boolean mayLackEntries;
  private boolean mayBeCut;

  /**
   * @param last what {@link #marks} gave for the last list
   */
  public ListEndings(String last) {
    lastMarks = Splitter.on(' ').splitToList(last);
  }

  /** Returns positions for an import. {@link #OF_IMPORTS} has one if the site has had any list. */
  public static KnownLog.Finder positionsIn(SiteStore store) {
    return names -> {
      Map<String, String> positions = new HashMap<>(store.positions(names));
      if (names.contains(OF_IMPORTS) && store.head().blocklistSequence() > 0) {
        positions.putIfAbsent(OF_IMPORTS, "");
      }
      return positions;
    };
  }

  /** Throws an {@link IllegalArgumentException} unless an import could have sent the notes. */
  public static LogBatch withNotes(LogBatch blocklist, BlocklistNotes notes) {
    return blocklist
        .withRemarks(Remarks.decode(notes.getHeld()))
        .withBookmark(new Bookmark(OF_IMPORTS, notes.getMarks()))
        .from(ImportedRecords.origin(notes.getFile(), notes.getImportId()));
  }

  /** Throws if an imported file is no list, or may be a failed download of one. */
  public void checkIsAList(Path file, ListWording wording, boolean siteHasAList)
      throws IOException {
    // An import's file may have a new name each time.
    String shape = "=" + wording.shape().encode();
    boolean isAsBefore =
        wording.hasEntries() && lastMarks.stream().anyMatch(mark -> mark.endsWith(shape));
    ListShape last = siteHasAList || !wording.hasEntries() ? lastShapeOf(file).orElse(PLAIN) : null;
    note(file, wording);
    Optional<String> objection = wording.objectionToFile(isAsBefore ? null : last);
    if (objection.isPresent()) {
      throw new IOException(
          "%s %s, so the site's own has been left as it was.".formatted(file, objection.get()));
    }
  }

  /** Remembers the file's shape, for its next version. */
  public void note(Path file, ListWording wording) {
    mayLackEntries |= wording.mayLackEntries();
    marks.add(markOf(file) + "=" + wording.shape().encode());
  }

  /** Release 0.4.0 marked only whether a file was beyond doubt (+), and informal (~). */
  public Optional<ListShape> lastShapeOf(Path file) {
    String name = markOf(file);
    Optional<ListShape> known =
        lastMarks.stream()
            .filter(mark -> mark.startsWith(name + "="))
            .findFirst()
            .map(mark -> ListShape.decode(mark.substring(name.length() + 1)));
    if (known.isEmpty() && lastMarks.contains("+" + name) && !lastMarks.contains("~" + name)) {
      boolean hadOtherLines = lastMarks.contains(Bookmark.INCOMPLETE_LIST.strip());
      return Optional.of(hadOtherLines ? ListShape.ofCounts(1, Integer.MAX_VALUE, false) : PLAIN);
    }
    return known;
  }

  public boolean endedInNewline(Path file) {
    return lastMarks.contains(markOf(file));
  }

  public void noteLostEntries() {
    mayLackEntries = true;
  }

  private static String markOf(Path file) {
    return HexFormat.of()
        .toHexDigits((int) FileRecord.hash(file.toAbsolutePath().normalize().toString()));
  }

  /** Holds the file's last entry, or gives it to the sink after all. */
  public void finishFile(Path file, boolean unterminated, List<Remark> inDoubt, RecordSink sink) {
    String mark = markOf(file);
    if (!unterminated || lastMarks.contains(mark)) {
      marks.add(mark);
      held.addAll(inDoubt);
    } else if (!inDoubt.isEmpty() && inDoubt.getLast() instanceof HeldRecord entry) {
      entry.rows().forEach(sink::row);
      mayBeCut = true;
      sink.malformed(
          file.toString(),
          new MalformedException(
              DropReason.AMBIGUOUS, "the last line has no end, and was stored as it is"));
    }
  }

  public List<Remark> held() {
    return List.copyOf(held);
  }

  /** Names the files that have ended in a newline, and each file's shape, in one line. */
  public String marks() {
    String doubt = mayBeCut ? Bookmark.POSSIBLY_CUT_LIST : "";
    return String.join(" ", marks) + (mayLackEntries ? Bookmark.INCOMPLETE_LIST : doubt);
  }
}
