package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import org.muster.protocol.overlay.Overlay;

/**
 * Signs and checks a site's notes. A site believes only notes that bear its own signature.
 * Otherwise any witness could take the site out of all answers, by saying that it had once got
 * further than its disk shows.
 */
final class NoteSignatures {
  private static final String PURPOSE = "recovery note";

  private NoteSignatures() {}

  static Note sign(Overlay overlay, Note note) {
    return note.toBuilder().setSignature(overlay.notary().sign(PURPOSE, content(note))).build();
  }

  static boolean isOwn(Overlay overlay, Note note) {
    return overlay
        .notary()
        .verify(overlay.keyOf(overlay.self()), PURPOSE, content(note), note.getSignature());
  }

  private static ByteString content(Note note) {
    return note.toBuilder().clearSignature().build().toByteString();
  }
}
