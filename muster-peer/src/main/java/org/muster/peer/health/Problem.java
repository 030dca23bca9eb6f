package org.muster.peer.health;

import java.util.Locale;

/** Something that the operator should mend. The message says how. */
record Problem(Kind kind, String message) {
  /** The kinds of problem. Each is also a label of the metric {@code muster_problem}. */
  public enum Kind {
    DEPARTED,
    NO_MAJORITY,
    ISOLATED,
    STARTING,
    CONTACTS_OUTDATED,
    RECOVERING,
    WITHDRAWALS_LOST,
    DISK_STALLED,
    STORE_DAMAGED,
    WORK_STUCK,
    STEP_FALSIFIED,
    CLOCK_OFF,
    NO_LOGS,
    LOGS_FROM_THE_FUTURE,
    SOURCE_FAILING,
    WATCH_FAILING,
    RELOAD_REFUSED,
    DISK_NEARLY_FULL,
    LOGS_NEARLY_FULL,
    RECORDS_HELD,
    COMPACTION_FAILING,
    DELETION_FAILING,
    AUDIT_NEARLY_FULL,
    AUDIT_FAILING,
    ANSWERS_NEARLY_FULL,
    ANSWER_QUOTA_NEARLY_USED,
    ANSWERS_TOO_NEW,
    INTERNAL_ERROR;

    String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
