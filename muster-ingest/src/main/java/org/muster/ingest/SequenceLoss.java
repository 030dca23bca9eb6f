package org.muster.ingest;

import org.muster.store.batches.Gap;

/**
 * Sequence numbers that a sender has used, and that never arrived.
 *
 * @param numbers how many. They count records if the gap does, and otherwise datagrams
 */
public record SequenceLoss(String sender, long numbers, Gap gap) {}
