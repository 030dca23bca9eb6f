package org.muster.store.batches;

import org.jspecify.annotations.Nullable;

/** The held records of a source and a cause. Null stands for any. */
public record HeldSelection(@Nullable String source, @Nullable HoldCause cause) {}
