package org.muster.protocol.recovery;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.muster.protocol.overlay.FailureDetector;

/**
 * The signs that the witnesses may hold a later note than this peer knows of: from a twin, or from
 * a machine that has since been set back with its memory. After such a sign, only the replies to a
 * new announcement rule that out.
 *
 * <p>A machine that was set back has lost every connection that it used afterwards. So a new
 * connection is such a sign, for the rows that would leave by it. A new connection to a witness is
 * one for all rows. Other members come and go all the time, and cause no wait.
 */
final class Overtaking {
  private final FailureDetector detector;
  private final Announcements announcements;

  /** For each member, the first announcement that follows its new connection. */
  private final Map<String, Long> afterConnection = new HashMap<>();

  private long afterAnyConnection;
  private long afterLastSign;

  Overtaking(FailureDetector detector, Announcements announcements) {
    this.detector = detector;
    this.announcements = announcements;
  }

  void suspect() {
    afterLastSign = announcements.nextNumber();
  }

  void suspectIfReaderIs(String member) {
    afterAnyConnection = announcements.nextNumber();
    afterConnection.put(member, afterAnyConnection);
  }

  /** Returns the number of the first announcement whose quorum lets rows go to these members. */
  long firstTrustedFor(Collection<String> readers) {
    long first = afterLastSign;
    for (String reader : readers) {
      // A question that this site aggregates itself, or gets through a relay, came by any link.
      first =
          Math.max(
              first,
              detector.isLinkedDirectly(reader)
                  ? afterConnection.getOrDefault(reader, 0L)
                  : afterAnyConnection);
    }
    return first;
  }

  long firstTrustedForAll() {
    return Math.max(afterLastSign, afterAnyConnection);
  }

  void tidy() {
    afterConnection.values().removeIf(announcements::hasQuorumSince);
  }
}
