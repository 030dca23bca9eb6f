package org.muster.lab.simulation.pact;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Optional;
import org.muster.core.identity.Envelopes;
import org.muster.core.roster.Member;

/**
 * Envelopes of the real length that open only at the run that they are for. They hide nothing from
 * the simulator, which must weigh what is in them.
 */
record ModelEnvelopes(ByteString publicKey) implements Envelopes {
  private static final int KEY_BYTES = 44;
  private static final int LABEL_BYTES = 28;

  static ByteString contentOf(ByteString encrypted) {
    return encrypted.substring(LABEL_BYTES);
  }

  static ByteString keyOf(String site, long run) {
    return ByteString.copyFrom(
        Arrays.copyOf(Longs.toByteArray(Member.idOf(site) + run), KEY_BYTES));
  }

  @Override
  public Optional<Channel> with(String self, String other, ByteString otherKey) {
    if (otherKey.size() != KEY_BYTES) {
      return Optional.empty();
    }
    return Optional.of(
        new Channel() {
          @Override
          public ByteString encrypt(ByteString message) {
            return otherKey.substring(0, LABEL_BYTES).concat(message);
          }

          @Override
          public Optional<ByteString> decrypt(ByteString encrypted) {
            return encrypted.startsWith(publicKey().substring(0, LABEL_BYTES))
                ? Optional.of(contentOf(encrypted))
                : Optional.empty();
          }
        });
  }
}
