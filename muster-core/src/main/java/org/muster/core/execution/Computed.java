package org.muster.core.execution;

import java.util.function.Function;
import org.muster.core.query.FailureCause;

/** How a piece of the engine's work ended. */
public sealed interface Computed<T> {
  /** It worked. */
  record Value<T>(T value) implements Computed<T> {}

  /** The query is at fault, and would fail on any peer. The message is for the analyst. */
  record QueryFault<T>(String message, FailureCause cause) implements Computed<T> {
    /** One that asking again would not mend. */
    public QueryFault(String message) {
      this(message, FailureCause.getDefaultInstance());
    }
  }

  /** This peer is at fault (a full disk, say), so another should take its role. */
  record PeerFault<T>(String message) implements Computed<T> {
    /** One that this peer would meet again, however idle it were. */
    public static <T> PeerFault<T> lackOfMemory() {
      return new PeerFault<>("Out of Memory: MUSTER_MEMORY leaves too little for this query");
    }

    public boolean isLackOfMemory() {
      return equals(lackOfMemory());
    }
  }

  /** The same fault, or the changed value. */
  default <U> Computed<U> map(Function<T, U> change) {
    return switch (this) {
      case Value<T>(T value) -> new Value<>(change.apply(value));
      case QueryFault<T>(String message, FailureCause cause) -> new QueryFault<>(message, cause);
      case PeerFault<T>(String message) -> new PeerFault<>(message);
    };
  }
}
