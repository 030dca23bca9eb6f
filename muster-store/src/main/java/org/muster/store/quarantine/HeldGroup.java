package org.muster.store.quarantine;

import org.muster.store.batches.HoldCause;

/**
 * The records that one source holds for one cause.
 *
 * @param example the first of them, as it came
 */
public record HeldGroup(
    String source, HoldCause cause, long records, long sinceMillis, String example) {}
