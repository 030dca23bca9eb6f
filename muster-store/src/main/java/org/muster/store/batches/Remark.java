package org.muster.store.batches;

/**
 * What a reader of logs has to say beside the rows that it is sure of. It is committed with them.
 */
public sealed interface Remark permits HeldRecord, Settlement, Gap {}
