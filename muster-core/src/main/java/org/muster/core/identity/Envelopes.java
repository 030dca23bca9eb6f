package org.muster.core.identity;

import com.google.protobuf.ByteString;
import java.util.Optional;

/** Encrypts messages between two peers, each of which knows the other's public key. */
public interface Envelopes {
  ByteString publicKey();

  /**
   * A channel between two sites, or empty if the other's key is not sound. Anybody can claim a
   * public key, so a message opens only if both ends name the same two sites.
   */
  Optional<Channel> with(String self, String other, ByteString otherKey);

  /** One peer's end. Messages may be lost, and may overtake one another. */
  interface Channel {
    ByteString encrypt(ByteString message);

    /** Empty unless the other end encrypted it for this one. */
    Optional<ByteString> decrypt(ByteString encrypted);
  }
}
