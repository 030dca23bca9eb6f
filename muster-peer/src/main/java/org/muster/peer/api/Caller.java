package org.muster.peer.api;

import java.util.Optional;
import java.util.Set;

/** The holder of one of this site's tokens. */
public record Caller(String name, Set<Right> rights) {
  /** What a token may be used for. */
  public enum Right {
    ASK,
    INGEST,
    ADMINISTER
  }

  /** Returns whether this caller may change what belongs to that analyst. */
  public boolean mayActFor(String analyst) {
    return name.equals(analyst) || rights.contains(Right.ADMINISTER);
  }

  /** Knows the site's tokens. Thread-safe, and never blocks for long. */
  public interface Directory {
    Optional<Caller> find(String token);
  }
}
