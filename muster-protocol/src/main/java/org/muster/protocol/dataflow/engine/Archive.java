package org.muster.protocol.dataflow.engine;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;

/** Where answers are kept. */
public interface Archive {
  /** At the root: makes the answer that is sent to the asking peer. */
  Cancellable pack(Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> packed);

  /**
   * At the asking peer: stores the root's answer, and keeps trying until it is cancelled or can
   * tell that it will not succeed.
   *
   * @param stored given the answer under its final ID, once enough replicas have signed for it
   * @param failed given a message for the analyst
   */
  Cancellable store(
      Query query, PackedAnswer answer, Consumer<PackedAnswer> stored, Consumer<String> failed);
}
