package org.muster.ingest.netflow;

import org.jspecify.annotations.Nullable;
import org.muster.ingest.totals.FileSpan;

/**
 * A message's header, and its place among the others.
 *
 * @param file the beginning of its raw file, if its sender is not known
 * @param isCopy it has come before, so its records only keep their places in their file
 */
record Message(
    Header header,
    MessageStream stream,
    MessageStream.Stretch stretch,
    @Nullable FileSpan file,
    boolean isCopy) {}
