package org.muster.lab.simulation.pact;

import com.google.protobuf.ByteString;
import java.util.Optional;

/** Is shown all that clients get, at the moment when they get it. */
public interface Auditor {
  default void replied(AskedQuestion question, Reply reply) {}

  /** Empty if the peer said that it could not reach a copy. */
  default void fetched(String id, Site from, Optional<ByteString> json) {}
}
