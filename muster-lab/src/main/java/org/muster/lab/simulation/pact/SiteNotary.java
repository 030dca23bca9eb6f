package org.muster.lab.simulation.pact;

import com.google.protobuf.ByteString;
import java.util.function.Supplier;
import org.muster.core.identity.Envelopes;
import org.muster.core.identity.Notary;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Records;

/** Makes a model's cheap signatures, except on roster records, which need the site's real key. */
record SiteNotary(Notary model, Supplier<SigningKey> key, Envelopes envelopes) implements Notary {
  @Override
  public ByteString sign(String purpose, ByteString content) {
    return (purpose.equals(Records.PURPOSE) ? key.get().notary() : model).sign(purpose, content);
  }

  @Override
  public boolean verify(
      ByteString publicKey, String purpose, ByteString content, ByteString signature) {
    return model.verify(publicKey, purpose, content, signature);
  }

  @Override
  public Envelopes newEnvelopes() {
    return envelopes;
  }
}
