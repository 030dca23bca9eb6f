package org.muster.protocol.overlay;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.transport.Frame;
import org.muster.core.transport.OriginProof;
import org.muster.core.transport.OriginProofOrBuilder;

/**
 * Signs the frames that this peer sends through a relay, and checks those that reach it through
 * one.
 *
 * <p>A link proves only who is at its other end, so the origin signs each relayed frame together
 * with its destination, the relay that it chose, and a serial number. A relay can therefore drop or
 * delay a frame, but cannot write, change or redirect one. It cannot repeat one either, for as long
 * as the destination keeps running. No clock is involved.
 */
final class OriginProofs {
  private static final String PURPOSE = "relayed frame";

  /** Frames overtake one another and get lost. With more gaps than this, the oldest is closed. */
  private static final int MOST_GAPS = 64;

  /** Of one origin. The run that was heard longest ago is forgotten first. */
  private static final int MOST_RUNS = 16;

  private final String self;
  private final Notary notary;
  private final Supplier<Roster> roster;
  private final long run;
  private final Map<String, Long> lastSerialByDestination = new HashMap<>();
  private final Map<String, LinkedHashMap<Long, RangeSet<Long>>> seenByOriginAndRun =
      new HashMap<>();

  OriginProofs(String self, Notary notary, Supplier<Roster> roster, long run) {
    this.self = self;
    this.notary = notary;
    this.roster = roster;
    this.run = run;
  }

  OriginProof sign(String destination, String relay, ByteString frame) {
    OriginProof.Builder proof =
        OriginProof.newBuilder()
            .setRun(run)
            .setSerial(lastSerialByDestination.merge(destination, 1L, Long::sum));
    return proof
        .setSignature(notary.sign(PURPOSE, digest(destination, relay, proof, frame)))
        .build();
  }

  /** Whether the member that it names wrote it for this peer and this relay, and it is new here. */
  boolean accepts(String relay, Frame.Relayed relayed) {
    OriginProof proof = relayed.getProof();
    Optional<Member> origin = roster.get().find(relayed.getSite());
    return origin.isPresent()
        && notary.verify(
            origin.get().publicKey(),
            PURPOSE,
            digest(self, relay, proof, relayed.getFrame()),
            proof.getSignature())
        && noteIfNew(relayed.getSite(), proof);
  }

  private boolean noteIfNew(String origin, OriginProof proof) {
    var runs = seenByOriginAndRun.computeIfAbsent(origin, _ -> new LinkedHashMap<>());
    RangeSet<Long> seen = runs.getOrDefault(proof.getRun(), TreeRangeSet.create());
    long serial = proof.getSerial();
    if (serial == Long.MAX_VALUE || seen.contains(serial)) {
      return false;
    }
    seen.add(Range.closedOpen(serial, serial + 1));
    if (seen.asRanges().size() > MOST_GAPS) {
      Iterator<Range<Long>> oldest = seen.asRanges().iterator();
      seen.add(oldest.next().span(oldest.next()));
    }
    runs.putLast(proof.getRun(), seen);
    if (runs.size() > MOST_RUNS) {
      runs.pollFirstEntry();
    }
    return true;
  }

  private static ByteString digest(
      String destination, String relay, OriginProofOrBuilder proof, ByteString frame) {
    Hasher hasher = Hashing.sha256().newHasher().putLong(proof.getRun()).putLong(proof.getSerial());
    hasher.putInt(destination.length()).putUnencodedChars(destination);
    hasher.putInt(relay.length()).putUnencodedChars(relay);
    frame.asReadOnlyByteBufferList().forEach(hasher::putBytes);
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
