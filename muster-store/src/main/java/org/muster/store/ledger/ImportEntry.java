package org.muster.store.ledger;

import java.util.List;

/**
 * The batches of one import.
 *
 * @param rows those of its batches that stand or, if none does, all that it had
 * @param withdrawn none of its batches stands
 */
public record ImportEntry(
    String id,
    List<String> sources,
    long firstBatch,
    long lastBatch,
    long committedAtMillis,
    long rows,
    boolean withdrawn) {}
