package org.muster.peer.api;

import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The holder of one of this site's tokens. */
public record Caller(String name, Set<Right> rights) {
  public static final String MAY_NOT_ASK_LOCALLY =
      "This token has no right to ask local questions. The operator can make one with `muster token add --rights ask,local`.";

  /** What a token may be used for. */
  public enum Right {
    ASK,
    /** To ask local questions, which show this site's logs unmasked and without limit. */
    LOCAL,
    INGEST,
    ADMINISTER
  }

  /** Returns whether this caller may change what belongs to that analyst. */
  public boolean mayActFor(String analyst) {
    return name.equals(analyst) || rights.contains(Right.ADMINISTER);
  }

  /** Knows the site's tokens. Thread-safe. */
  public interface Directory {
    /** It may block for a moment. A loop takes its two halves instead, which follow. */
    Optional<Caller> find(String token);

    /** Completes once the directory knows of every change to this token so far. */
    default CompletableFuture<?> refreshFor(String token) {
      return CompletableFuture.completedFuture(true);
    }

    default Optional<Caller> findRefreshed(String token) {
      return find(token);
    }
  }
}
