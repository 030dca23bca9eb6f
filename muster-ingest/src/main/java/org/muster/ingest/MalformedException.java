package org.muster.ingest;

import org.jspecify.annotations.Nullable;

/** One record cannot be used. It has no stack trace, since a bad source throws millions. */
public final class MalformedException extends RuntimeException {
  private final DropReason reason;
  private final long records;

  public MalformedException(DropReason reason, @Nullable String detail) {
    this(reason, detail, 1);
  }

  /** For a line that stands for so many records. */
  public MalformedException(DropReason reason, @Nullable String detail, long records) {
    super(detail, null, false, false);
    this.reason = reason;
    this.records = records;
  }

  /** For a flaw that takes nothing from what its line stands for. */
  public static MalformedException ofKeptRecord(DropReason reason, String detail) {
    return new MalformedException(reason, detail, 0);
  }

  public boolean mayLoseRecords() {
    return records > 0;
  }

  /** The same problem, in words that quote nothing of its record. */
  public MalformedException withoutDetail() {
    return new MalformedException(reason, "its text is not shown", records);
  }

  DropReason reason() {
    return reason;
  }

  /** How many records belong in a gap on this account. */
  public long missingRecords() {
    return reason.needsGap() ? records : 0;
  }
}
