package org.muster.protocol.recovery;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Carries this site's notes to other members. Each member has one call outstanding, which is never
 * repeated or cancelled for being late. A note that comes meanwhile waits for the reply, and gives
 * way to any newer one. So a slow member gets fewer calls, and never more. A note whose batches are
 * about to be confirmed waits no longer, and leaves as a notice.
 */
final class NoteLines {
  private static final Procedure<NoteRequest, NoteReply> TO_SLOW = Witness.note(RenewalPolicy.RARE);

  /** A frame that was lost is put again sooner, so a later reply shows a slow disk. */
  private static final long SLOW_MILLIS = 3_000;

  private record Letter(NoteRequest request, ReplyListener<NoteReply> listener) {}

  private final Overlay overlay;
  private final Map<String, Line> busy = new LinkedHashMap<>();

  /** Probes would only find these members still writing. */
  private final Set<String> slow = new HashSet<>();

  NoteLines(Overlay overlay) {
    this.overlay = overlay;
  }

  /** The listener hears nothing if a newer request takes this one's place before it has left. */
  void send(String member, NoteRequest request, ReplyListener<NoteReply> listener) {
    Letter letter = new Letter(request, listener);
    Line line = busy.get(member);
    if (line == null) {
      new Line(member, letter).call();
    } else if (line.next == null || request.getDurable() || !line.next.request().getDurable()) {
      line.next = letter;
    }
  }

  /** Sends the note that waits for this line as a notice, unless the member has had that one. */
  void hurry(String member, Note needed) {
    Line line = busy.get(member);
    if (line != null && line.next != null && Notes.SUBSTANCE.compare(line.lastSent, needed) < 0) {
      line.lastSent = line.next.request().getNote();
      overlay.calls().notice(member, Witness.NOTE, line.next.request());
    }
  }

  boolean isBusy(String member) {
    return busy.containsKey(member);
  }

  /** Gives up on the members that pass the test. */
  void close(Predicate<String> isUnwanted) {
    busy.values().stream()
        .filter(line -> isUnwanted.test(line.member))
        .toList()
        .forEach(Line::close);
  }

  private final class Line implements ReplyListener<NoteReply> {
    private final String member;
    private final Letter sent;
    private Cancellable call = Cancellable.NOTHING;
    private @Nullable Letter next;
    private Note lastSent;
    private long awaitedSince = overlay.loop().now();

    Line(String member, Letter sent) {
      this.member = member;
      this.sent = sent;
      lastSent = sent.request().getNote();
    }

    void call() {
      busy.put(member, this);
      var procedure = slow.contains(member) ? TO_SLOW : Witness.NOTE_PATIENTLY;
      call = overlay.calls().call(member, procedure, sent.request(), Calls.URGENT, this);
    }

    void close() {
      busy.remove(member);
      call.cancel();
    }

    @Override
    public void replied(NoteReply reply) {
      busy.remove(member);
      if (overlay.loop().now() - awaitedSince > SLOW_MILLIS) {
        slow.add(member);
      } else if (sent.request().getDurable()) {
        slow.remove(member);
      }
      if (next != null) {
        new Line(member, next).call();
      }
      sent.listener().replied(reply);
    }

    @Override
    public void silent() {
      sent.listener().silent();
    }

    @Override
    public void back() {
      awaitedSince = overlay.loop().now();
    }
  }
}
