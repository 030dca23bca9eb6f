package org.muster.protocol.recovery;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Disk;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.overlay.Responder;

/** Remembers how far other sites' batches have got: one small note for each. */
final class Witness {
  static final Procedure<NoteRequest, NoteReply> NOTE =
      new Procedure<>("note", NoteRequest.parser(), NoteReply.parser(), RenewalPolicy.NORMAL);

  /** How long a note that need not be durable may stay in memory alone. */
  static final long LAZY_SAVE_MILLIS = 30_000;

  private static final int LARGEST_NOTE_BYTES = 256;
  private static final Comparator<Note> PROGRESS =
      Comparator.comparingLong(Note::getIncarnation).thenComparingLong(Note::getSequence);

  private final Overlay overlay;
  private final SavedFile file;
  private final Map<String, Note> notes = new TreeMap<>();
  private boolean unsaved;

  /**
   * The IDs of the sites that may have sent a note to an earlier run of this peer. It is null until
   * the roster has caught up.
   */
  private @Nullable ImmutableLongArray membersAtStart;

  Witness(Overlay overlay, Disk disk) throws IOException {
    this.overlay = overlay;
    file = new SavedFile(overlay.loop(), disk, "notebook");
    file.load(Notebook.parser()).ifPresent(notebook -> notes.putAll(notebook.getNotesMap()));
  }

  void start() {
    overlay.calls().serve(NOTE, this::handle);
    saveLazily();
  }

  /** The roster now has every site that had been able to send a note before this peer started. */
  void rosterHasCaughtUp() {
    if (membersAtStart == null) {
      membersAtStart =
          ImmutableLongArray.copyOf(overlay.roster().members().stream().mapToLong(Member::id));
    }
  }

  private boolean hasJoinedSinceStart(String site) {
    return membersAtStart != null && !membersAtStart.contains(Member.idOf(site));
  }

  private void handle(NoteRequest request, Responder<NoteReply> responder) {
    Note earlier = notes.get(responder.caller());
    NoteReply reply =
        earlier == null
            ? NoteReply.newBuilder().setNeverTold(hasJoinedSinceStart(responder.caller())).build()
            : NoteReply.newBuilder().setEarlier(earlier).build();
    Note note = request.getNote();
    if (request.hasNote()
        && note.getSerializedSize() <= LARGEST_NOTE_BYTES
        && (earlier == null
            || earlier.getSignature().isEmpty()
            || PROGRESS.compare(note, earlier) > 0)) {
      notes.put(responder.caller(), note);
      unsaved = true;
    }
    if (request.getDurable()) {
      // A witness with a full disk still has the note in memory, so it replies all the same.
      save(() -> responder.reply(reply));
    } else {
      responder.reply(reply);
    }
  }

  private void saveLazily() {
    if (unsaved) {
      save(() -> {});
    }
    long jitter = overlay.loop().random().nextLong(LAZY_SAVE_MILLIS / 4);
    overlay.loop().schedule(LAZY_SAVE_MILLIS - jitter, this::saveLazily);
  }

  private void save(Runnable then) {
    file.save(
        this::notebook,
        saved -> {
          unsaved |= !saved;
          then.run();
        });
  }

  private ByteString notebook() {
    unsaved = false;
    notes.keySet().removeIf(overlay.roster()::hasDeparted);
    return Notebook.newBuilder().putAllNotes(notes).build().toByteString();
  }
}
