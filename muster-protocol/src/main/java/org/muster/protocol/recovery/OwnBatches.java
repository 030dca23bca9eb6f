package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;

/** The batches on this site's disk. */
public interface OwnBatches {
  /** Stands for the batches from the first up to this one, and for their content. */
  record Mark(long sequence, ByteString chain) {}

  /** The newest batch that is on disk. Returns at once. */
  Mark newest();

  /** Whether this earlier mark is not of the batches that the disk holds. May block. */
  boolean contradicts(Mark earlier) throws IOException;
}
