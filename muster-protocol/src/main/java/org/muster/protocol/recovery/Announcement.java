package org.muster.protocol.recovery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Tells the witnesses about one snapshot. It ends when some have noted it and the rest are
 * suspected, or when its time is up.
 */
final class Announcement {
  /**
   * How many witnesses write the note to disk before they reply. A write at every witness would
   * cost eight times as much as the batch's own.
   */
  static final int DURABLE_WITNESSES = 2;

  /**
   * How long the calls stay open. A slow witness may still take the note after the batch has been
   * acknowledged.
   */
  private static final long LIFETIME_MILLIS = 3_000;

  private final Consumer<Note> earlierNotes;
  private final Set<String> awaited = new HashSet<>();
  private final List<Cancellable> calls = new ArrayList<>();
  private final Runnable noted;
  private final Set<String> repliers = new HashSet<>();
  private boolean over;

  /**
   * @param earlierNotes hears what the witnesses held before, in case the site has lost that
   * @param noted runs once, or never if too few witnesses reply
   */
  Announcement(Consumer<Note> earlierNotes, Runnable noted) {
    this.earlierNotes = earlierNotes;
    this.noted = noted;
  }

  void send(Overlay overlay, Note note, boolean durable) {
    List<String> witnesses = Witnesses.toTell(overlay);
    if (witnesses.isEmpty()) {
      noted.run();
      return;
    }
    awaited.addAll(witnesses);
    for (String witness : witnesses) {
      NoteRequest request =
          NoteRequest.newBuilder()
              .setNote(note)
              .setDurable(durable && calls.size() < DURABLE_WITNESSES)
              .build();
      calls.add(
          overlay.calls().call(witness, Witness.NOTE, request, Calls.URGENT, listener(witness)));
    }
    overlay.loop().schedule(LIFETIME_MILLIS, () -> calls.forEach(Cancellable::cancel));
  }

  /**
   * Sends a later note without asking for replies, which would only give back this one's. It sends
   * nothing and returns false if a current witness has not replied, because that witness may hold a
   * note that shows a loss.
   */
  boolean followUp(Overlay overlay, Note note) {
    List<String> witnesses = Witnesses.toTell(overlay);
    if (!repliers.containsAll(witnesses)) {
      return false;
    }
    NoteRequest request = NoteRequest.newBuilder().setNote(note).build();
    witnesses.forEach(witness -> overlay.calls().notice(witness, Witness.NOTE, request));
    return true;
  }

  private ReplyListener<NoteReply> listener(String witness) {
    return new ReplyListener<>() {
      @Override
      public void replied(NoteReply reply) {
        repliers.add(witness);
        if (reply.hasEarlier()) {
          earlierNotes.accept(reply.getEarlier());
        }
        stopAwaiting(witness);
      }

      @Override
      public void silent() {
        stopAwaiting(witness);
      }
    };
  }

  private void stopAwaiting(String witness) {
    awaited.remove(witness);
    if (!over && awaited.isEmpty() && !repliers.isEmpty()) {
      over = true;
      noted.run();
    }
  }
}
