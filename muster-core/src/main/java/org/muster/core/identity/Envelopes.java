package org.muster.core.identity;

import com.google.protobuf.ByteString;
import java.util.Optional;

/** Encrypts messages between two peers, each of which knows the other's public key. */
public interface Envelopes {
  ByteString publicKey();

  /** Empty if that is no sound key. */
  Optional<Channel> with(ByteString publicKey);

  /** One peer's end. Messages may be lost, and may overtake one another. */
  interface Channel {
    ByteString encrypt(ByteString message);

    /** Empty unless the other end encrypted it for this one. */
    Optional<ByteString> decrypt(ByteString encrypted);
  }
}
