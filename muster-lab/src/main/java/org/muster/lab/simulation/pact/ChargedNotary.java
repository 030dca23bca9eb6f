package org.muster.lab.simulation.pact;

import com.google.protobuf.ByteString;
import org.muster.core.identity.Envelopes;
import org.muster.core.identity.Notary;
import org.muster.testkit.world.TimedProcess;

/** Charges a process for each signature that it makes or checks. */
record ChargedNotary(Notary free, TimedProcess process, PeerCosts costs) implements Notary {
  /**
   * The protocol checks a query's signature once for all the sites in a JVM, and which site that
   * falls to is chance. So that check is part of {@link PeerCosts#admitting} instead.
   */
  private static final String SHARED_PURPOSE = "query";

  @Override
  public ByteString sign(String purpose, ByteString content) {
    process.charge(costs.signing());
    return free.sign(purpose, content);
  }

  @Override
  public boolean verify(
      ByteString publicKey, String purpose, ByteString content, ByteString signature) {
    if (!purpose.equals(SHARED_PURPOSE)) {
      process.charge(costs.verifying());
    }
    return free.verify(publicKey, purpose, content, signature);
  }

  @Override
  public Envelopes newEnvelopes() {
    return free.newEnvelopes();
  }
}
