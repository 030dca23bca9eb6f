package org.muster.protocol.recovery;

import java.io.IOException;
import java.util.Map;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;

/**
 * A second copy, beside a witness's key, of the notes for which it alone is a quorum. Those would
 * otherwise die with one state folder. Nothing waits for the copy, so it can show a site's loss,
 * but never that there was none.
 */
final class SoleNotes {
  private static final int MOST_WITNESSES = 2;

  private final SavedFile file;
  private final Notebook.Builder notebook;

  /** It reads the disk, so it blocks. */
  SoleNotes(Loop loop, Disk marks) throws IOException {
    file = new SavedFile(loop, marks, "sole-notes");
    notebook = file.load(Notebook.parser()).orElse(Notebook.getDefaultInstance()).toBuilder();
  }

  Map<String, Note> bySite() {
    return notebook.getNotesMap();
  }

  void offer(String site, Note note, int witnesses) {
    if (witnesses <= MOST_WITNESSES
        && Notes.SUBSTANCE.compare(
                note, notebook.getNotesOrDefault(site, Note.getDefaultInstance()))
            > 0) {
      notebook.putNotes(site, note);
      file.save(() -> notebook.build().toByteString(), _ -> {});
    }
  }
}
