package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import org.muster.protocol.overlay.Overlay;

/**
 * Signs, checks and orders a site's notes. A site believes only notes that bear its own signature.
 * Otherwise any witness could take the site out of all answers, by saying that it had once got
 * further than its disk shows.
 */
final class Notes {
  /** Orders a site's notes by what they say of its batches and its witnesses. */
  static final Comparator<Note> SUBSTANCE =
      Comparator.comparingLong(Note::getGeneration)
          .thenComparingLong(Note::getIncarnation)
          .thenComparingLong(Note::getSequence)
          .thenComparingLong(Note::getRevision);

  /** Puts a site's older notes before its newer ones. */
  static final Comparator<Note> PROGRESS = SUBSTANCE.thenComparingLong(Note::getEdition);

  private static final String PURPOSE = "recovery note";

  private Notes() {}

  static Note sign(Overlay overlay, Note note) {
    return note.toBuilder().setSignature(overlay.notary().sign(PURPOSE, content(note))).build();
  }

  static boolean isSignedBy(Overlay overlay, String site, Note note) {
    ByteString key = overlay.roster().lastKeyOf(site).orElse(ByteString.EMPTY);
    return overlay.notary().verify(key, PURPOSE, content(note), note.getSignature());
  }

  /**
   * The notes of f9e5d496 name no generation. One that the site's present key has signed belongs to
   * the present generation, and may follow those of a later release if the upgrade was undone. The
   * result serves only to order notes, since its signature may no longer fit.
   */
  static Note withGeneration(Overlay overlay, String site, Note note) {
    return note.getGeneration() == 0 && isSignedBy(overlay, site, note)
        ? note.toBuilder().setGeneration(overlay.roster().generationOf(site)).build()
        : note;
  }

  static Note withoutEdition(Note note) {
    return note.toBuilder().clearEdition().clearSignature().build();
  }

  private static ByteString content(Note note) {
    return note.toBuilder().clearSignature().build().toByteString();
  }
}
