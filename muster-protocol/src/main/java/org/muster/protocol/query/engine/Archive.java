package org.muster.protocol.query.engine;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.query.Manifest;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;

/** Where answers are kept. */
public interface Archive {
  /** At the root: makes the answer that is sent to the asking peer. */
  Cancellable pack(Query query, Manifest manifest, ByteString rows, Consumer<PackedAnswer> packed);

  /**
   * At the root: the answer as it is reported. The bytes of a large one are left out, and served
   * until the scope is cancelled.
   */
  PackedAnswer offer(PackedAnswer answer, Scope scope);

  /**
   * At the asking peer: waits for room for a root's answer, and fetches it if it was only offered.
   * The room is held until the result is cancelled.
   *
   * @param received given nothing if the root does not send it
   */
  Cancellable receive(
      Query query, String root, PackedAnswer answer, Consumer<Optional<PackedAnswer>> received);

  /** Runs {@code open} once there is room for the answer's text, which is held until cancelled. */
  Cancellable makeRoomToOpen(PackedAnswer answer, Runnable open);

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
