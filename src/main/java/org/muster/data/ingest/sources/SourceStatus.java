package org.muster.data.ingest.sources;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.data.ingest.MalformedException;
import org.muster.data.ingest.RecordTally;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How one source is doing. It logs what the operator should know, and does not repeat itself. */
public final class SourceStatus {
  private static final Logger LOG = LoggerFactory.getLogger(SourceStatus.class);

  private final String name;
  private final RecordTally tally = new RecordTally();
  private volatile @Nullable String trouble;

  SourceStatus(String name) {
    this.name = name;
  }

  public String name() {
    return name;
  }

  /** Since the peer started. */
  public RecordTally tally() {
    return tally;
  }

  /** What keeps the source from working just now. */
  public Optional<String> trouble() {
    return Optional.ofNullable(trouble);
  }

  void malformed(String place, MalformedException problem) {
    long count = tally.addMalformed(place, problem);
    if (Long.bitCount(count) == 1) {
      LOG.warn("{}: {}; {} such so far", name, RecordTally.describe(place, problem), count);
    }
  }

  void failing(Exception cause) {
    // The file system's exceptions give only a path, and leave the rest to their names.
    boolean clear = cause instanceof IOException && !(cause instanceof FileSystemException);
    String why = clear ? String.valueOf(cause.getMessage()) : cause.toString();
    if (trouble == null) {
      LOG.warn("{} is held up, and keeps trying: {}", name, why);
    }
    trouble = why;
  }

  void working() {
    if (trouble != null) {
      LOG.info("{} works again", name);
    }
    trouble = null;
  }
}
