package org.muster.dataflow;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.muster.query.Manifest;
import org.muster.query.PackedAnswer;
import org.muster.query.Query;
import org.muster.runtime.Cancellable;

/** Where answers are kept. */
public interface Archive {
  /** Calls back once the answer is safe, and keeps trying until then or until it is cancelled. */
  Cancellable store(Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> stored);
}
