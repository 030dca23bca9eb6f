package org.muster.lab.simulation.promises;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.muster.lab.simulation.pact.AskedQuestion;
import org.muster.lab.simulation.pact.Auditor;
import org.muster.lab.simulation.pact.Pact;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.SeenAnswer;
import org.muster.lab.simulation.pact.Site;

/** Promise 5: an ID is given only once its answer is on enough disks, and names no other bytes. */
public final class SameAnswerForever implements Auditor {
  private static final String NAME = "same answer forever";
  private static final int PROMISED_COPIES = 12;

  private final Pact pact;
  private final Map<String, HashCode> digestsById = new HashMap<>();

  SameAnswerForever(Pact pact) {
    this.pact = pact;
  }

  public static int promisedCopies(int members) {
    return Math.min(PROMISED_COPIES, members / 2 + 1);
  }

  @Override
  public void replied(AskedQuestion question, Reply reply) {
    if (!(reply instanceof Reply.Answered(SeenAnswer answer))) {
      return;
    }
    BrokenPromise.unless(
        digestsById.put(answer.id(), digest(answer.json())) == null,
        NAME,
        "%s got an ID that was given before",
        question);
    // A disk that has been lost since may have held one.
    long copies =
        pact.holdersOf(answer.id())
                .filter(site -> !site.diskWasHarmedSince(question.sentAt()))
                .count()
            + pact.sites().stream()
                .filter(site -> site.diskWasHarmedSince(question.sentAt()))
                .count();
    BrokenPromise.unless(
        copies >= promisedCopies(pact.foundersLeft()),
        NAME,
        "%s got its ID with only %d copies on disk",
        question,
        copies);
  }

  @Override
  public void fetched(String id, Site from, Optional<ByteString> json) {
    BrokenPromise.unless(
        json.isEmpty() || digest(json.get()).equals(digestsById.get(id)),
        NAME,
        "%s gave other bytes for %s",
        from,
        id);
  }

  private static HashCode digest(ByteString json) {
    return Hashing.sha256().hashBytes(json.asReadOnlyByteBuffer());
  }
}
