package org.muster.protocol.recovery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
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
 * Carries this site's notes to other members. A call is never repeated or cancelled for being late.
 * A note that comes meanwhile waits for the reply, and gives way to any newer one. Only a call that
 * has taken half a second may have a second one beside it, which keeps a slow disk busy, and one
 * with slack a second one without. So a slow member gets fewer calls, and never more. A note whose
 * batches are about to be confirmed waits no longer, and leaves as a notice.
 */
final class NoteLines {
  private static final Procedure<NoteRequest, NoteReply> TO_SLOW = Witness.note(RenewalPolicy.RARE);

  /** A frame that was lost is put again sooner, so a later reply shows a slow disk. */
  private static final long SLOW_MILLIS = 3_000;

  private static final long SECOND_CALL_AFTER_MILLIS = 500;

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
    Line line = busy.computeIfAbsent(member, Line::new);
    if (line.next == null || request.getDurable() || !line.next.request().getDurable()) {
      line.next = new Letter(request, listener);
    }
    line.goOn();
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

  private final class Line {
    private final String member;
    private final List<Call> open = new ArrayList<>(2);
    private @Nullable Letter next;
    private Note lastSent = Note.getDefaultInstance();

    Line(String member) {
      this.member = member;
    }

    void goOn() {
      if (next != null && hasRoomFor(next.request())) {
        Call call = new Call(this, next);
        lastSent = next.request().getNote();
        next = null;
        open.add(call);
        call.make();
      } else if (open.isEmpty()) {
        busy.remove(member);
      }
    }

    private boolean hasRoomFor(NoteRequest request) {
      if (open.size() != 1) {
        return open.isEmpty();
      }
      Call first = open.getFirst();
      return first.waitedMillis() >= SECOND_CALL_AFTER_MILLIS
          || (request.getSlackMillis() == 0 && first.sent.request().getSlackMillis() > 0);
    }

    void close() {
      busy.remove(member);
      open.forEach(call -> call.handle.cancel());
    }
  }

  private final class Call implements ReplyListener<NoteReply> {
    private final Line line;
    private final Letter sent;
    private Cancellable handle = Cancellable.NOTHING;
    private long awaitedSince = overlay.loop().now();

    Call(Line line, Letter sent) {
      this.line = line;
      this.sent = sent;
    }

    void make() {
      var procedure = slow.contains(line.member) ? TO_SLOW : Witness.NOTE_PATIENTLY;
      handle = overlay.calls().call(line.member, procedure, sent.request(), Calls.URGENT, this);
    }

    long waitedMillis() {
      return overlay.loop().now() - awaitedSince;
    }

    @Override
    public void replied(NoteReply reply) {
      line.open.remove(this);
      if (waitedMillis() > SLOW_MILLIS) {
        slow.add(line.member);
      } else if (sent.request().getDurable()) {
        slow.remove(line.member);
      }
      line.goOn();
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
