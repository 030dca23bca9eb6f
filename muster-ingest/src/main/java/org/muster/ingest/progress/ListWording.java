package org.muster.ingest.progress;

import org.muster.core.lists.ListSurvey;
import org.muster.ingest.MalformedException;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.Remark;

/** A blocklist's survey, which takes what a record's sink is told. */
public final class ListWording extends ListSurvey {
  private boolean mayLackEntries;

  /** Takes a last entry that may be cut. */
  public void held(Remark remark) {
    if (remark instanceof HeldRecord last) {
      begin(last.raw());
      entry();
      unterminated();
    }
  }

  /** Says that the present line is malformed. */
  public void malformed(MalformedException problem) {
    mayLackEntries |= noEntry() || problem.mayLoseRecords();
  }

  boolean mayLackEntries() {
    return mayLackEntries;
  }
}
