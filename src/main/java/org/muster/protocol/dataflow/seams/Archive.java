package org.muster.protocol.dataflow.seams;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;

/** Where answers are kept. */
public interface Archive {
  /** Calls back once the answer is safe, and keeps trying until then or until it is cancelled. */
  Cancellable store(Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> stored);
}
