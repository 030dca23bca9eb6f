package org.muster.lab.simulation.pact;

import com.google.protobuf.ByteString;
import java.util.Optional;

/** Observes everything that clients receive, at the moment when they receive it. */
public interface Auditor {
  default void replied(AskedQuestion question, Reply reply) {}

  /** Observes a fetch. The result is empty if the peer said that it could not reach a copy. */
  default void fetched(String id, Site from, Optional<ByteString> json) {}
}
