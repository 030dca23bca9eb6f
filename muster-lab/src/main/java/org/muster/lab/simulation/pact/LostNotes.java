package org.muster.lab.simulation.pact;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.protocol.recovery.Note;
import org.muster.protocol.recovery.NoteRequest;
import org.muster.testkit.world.Network;

/**
 * Finds the sites that have lost their disks, or restarted, while a quorum of their witnesses had
 * lost theirs. It goes by the notes that the network has delivered and the disks that were struck,
 * and not by what any peer believes.
 */
final class LostNotes implements Network.Observer {
  private static final class Trace {
    Note latest = Note.getDefaultInstance();

    /** The IDs of the members that have lost a disk since the site last sent them a note. */
    final Set<Long> forgetful = new HashSet<>();

    /** Whether the run that sent the latest note has lost its disk. */
    boolean hasLostItsDisk;

    /** It lasts until a later run is intact, or it would excuse any later wait. */
    boolean wasLostWithAQuorum;

    /** The members that still have a note of the latest batch. */
    final Set<String> holders = new HashSet<>();

    long sequenceAtStart;

    boolean hasForgetfulQuorum() {
      long lost = latest.getWitnessesList().stream().filter(forgetful::contains).count();
      return 2 * lost >= latest.getWitnessesCount();
    }
  }

  private final Map<String, Trace> traces = new HashMap<>();

  @Override
  public void delivering(String from, String to, Frame frame) {
    try {
      if (frame.hasFromRelay()) {
        Frame.Relayed relayed = frame.getFromRelay();
        delivering(relayed.getSite(), to, Frame.parseFrom(relayed.getFrame()));
      } else if (frame.getRequest().getProcedure().equals("note")) {
        NoteRequest request = NoteRequest.parseFrom(frame.getRequest().getBody());
        if (request.hasNote()) {
          noted(from, to, request.getNote());
        }
      }
    } catch (InvalidProtocolBufferException forged) {
      // A hostile member wrote it, and its receiver drops it too.
    }
  }

  private void noted(String site, String witness, Note note) {
    Trace trace = traces.computeIfAbsent(site, _ -> new Trace());
    // After a restart, a whole disk looks like an image that lacks what that quorum had noted.
    trace.wasLostWithAQuorum |=
        note.getRun() != trace.latest.getRun()
            && trace.latest.getWitnessesCount() > 0
            && (trace.holders.isEmpty() || trace.sequenceAtStart > trace.latest.getSequence())
            && trace.hasForgetfulQuorum();
    if (note.getSequence() != trace.latest.getSequence()) {
      trace.holders.clear();
    }
    trace.holders.add(witness);
    trace.hasLostItsDisk &= note.getRun() == trace.latest.getRun();
    trace.wasLostWithAQuorum &= trace.hasLostItsDisk || note.getRecovering();
    trace.latest = note;
    trace.forgetful.remove(Member.idOf(witness));
  }

  void diskWasLost(String loser) {
    traces.forEach(
        (site, trace) -> {
          trace.hasLostItsDisk |= site.equals(loser);
          trace.holders.remove(loser);
          trace.forgetful.add(Member.idOf(loser));
          trace.wasLostWithAQuorum |= trace.hasLostItsDisk && trace.hasForgetfulQuorum();
        });
  }

  /**
   * A site that has noted nothing since it lost its disk cannot tell at a start whether it has lost
   * that again. So it cannot vouch for the notes that it took in between.
   */
  void starts(String site, long sequence, boolean wasChecking) {
    Trace own = traces.get(site);
    if (own == null) {
      return;
    }
    own.sequenceAtStart = sequence;
    if (own.hasLostItsDisk && wasChecking) {
      diskWasLost(site);
    }
  }

  boolean wasLostWithAQuorum(String site) {
    Trace trace = traces.get(site);
    return trace != null && trace.wasLostWithAQuorum;
  }
}
