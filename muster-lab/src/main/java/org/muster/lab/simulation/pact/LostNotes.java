package org.muster.lab.simulation.pact;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.testkit.world.Network;

/**
 * Finds the sites whose last batch may have been noted on lost disks alone. It goes by the notes
 * that the network has delivered and the disks that were struck, and not by what any peer believes.
 */
final class LostNotes implements Network.Observer {
  private final Map<String, NoteTrace> traces = new HashMap<>();

  /** The IDs of those that have lost a disk, and cannot yet say which sites joined after that. */
  private final Set<Long> unmended = new HashSet<>();

  @Override
  public void delivering(String from, String to, Frame frame) {
    try {
      if (frame.hasFromRelay()) {
        Frame.Relayed relayed = frame.getFromRelay();
        delivering(relayed.getSite(), to, Frame.parseFrom(relayed.getFrame()));
      } else if (frame.hasEncrypted()) {
        delivering(from, to, Frame.parseFrom(ModelEnvelopes.contentOf(frame.getEncrypted())));
      } else if (frame.getRequest().getProcedure().equals("note")) {
        of(from).requested(to, frame.getRequest());
      } else if (frame.hasReply()) {
        of(to).replied(frame.getReply());
      }
    } catch (InvalidProtocolBufferException forged) {
      // A hostile member wrote it, and its receiver drops it too.
    }
  }

  NoteTrace of(String site) {
    return traces.computeIfAbsent(site, _ -> new NoteTrace(unmended));
  }

  void diskWasLost(String loser) {
    unmended.add(Member.idOf(loser));
    of(loser).siteLostItsDisk();
    traces.values().forEach(trace -> trace.witnessLostItsDisk(loser));
  }

  void becameReady(String site) {
    unmended.remove(Member.idOf(site));
  }

  /**
   * A site that has noted nothing since it lost its disk cannot tell at a start whether it has lost
   * that again. So it cannot vouch for the notes that it took in between.
   */
  void starts(String site, long sequence, boolean wasChecking) {
    of(site).siteStarts(sequence);
    if (of(site).hasLostItsDisk() && wasChecking) {
      diskWasLost(site);
    }
  }
}
