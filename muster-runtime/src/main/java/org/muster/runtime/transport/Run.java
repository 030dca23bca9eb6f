package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This start of a site's peer, and its side of a contest with a twin, which is another process with
 * the same key. A member that reaches both summons them ({@link Fence}), and each signs the other's
 * challenge. The site is the run with the later move, or else the one that the other finds at the
 * site's address, or else the original of a copy. Otherwise one that knows that it lacks logs
 * yields to one that has them all, or else the one that fewer neighbours keep to, or else the
 * younger.
 *
 * <p>The member only carries the messages. It cannot make a claim, use one twice, or choose the
 * winner.
 */
final class Run {
  /** How long a challenge can be answered. So a twin that has ended can stop nobody. */
  static final long CHALLENGE_MILLIS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(Run.class);
  private static final String PURPOSE = "claim to a site";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Comparator<Claim> STRENGTH =
      Comparator.comparingInt(Claim::getNeighbours)
          .thenComparing(Claim::getStartedMillis, Comparator.reverseOrder())
          .thenComparingLong(Claim::getRun);

  private static final Comparator<Claim> REMOTENESS =
      Comparator.comparing(Claim::getAddressLeadsToTwin).thenComparingInt(Claim::getTimesCopied);

  private record Challenge(long nonce, long expiresAt) {}

  private final Loop loop;
  private final Credentials credentials;
  private final Supplier<Claim.Builder> position;
  private final long number = RANDOM.nextLong(1, Long.MAX_VALUE);
  private final long startedMillis;
  private final Map<String, Challenge> challengesByMember = new HashMap<>();

  /** For each claim that this run has signed, less its challenge, when it last did. */
  private final Map<Claim, Long> claimedAt = new HashMap<>();

  /**
   * @param position gives the present neighbours and logs of a claim
   */
  Run(Loop loop, Credentials credentials, Supplier<Claim.Builder> position) {
    this.loop = loop;
    this.credentials = credentials;
    this.position = position;
    startedMillis = loop.wallClock();
  }

  long number() {
    return number;
  }

  /** Answers a member's summons. */
  Contest challenge(String member) {
    Challenge challenge = new Challenge(RANDOM.nextLong(), loop.now() + CHALLENGE_MILLIS);
    challengesByMember.put(member, challenge);
    return Contest.newBuilder().setChallenge(challenge.nonce()).build();
  }

  /** Answers a twin's challenge. */
  Contest claim(Contest challenge) {
    Claim own = presentClaim();
    claimedAt.put(own, loop.now());
    Claim.Builder claim = own.toBuilder().setChallenge(challenge.getTwinsChallenge());
    claim.setSignature(credentials.notary().sign(PURPOSE, content(claim.build())));
    return Contest.newBuilder().setClaim(claim).build();
  }

  /** Whether this claim, which that member has brought, shows that a stronger twin is running. */
  boolean mustYieldTo(Claim claim, String member) {
    Challenge challenge = challengesByMember.remove(member);
    boolean isOfATwin =
        challenge != null
            && challenge.nonce() == claim.getChallenge()
            && loop.now() < challenge.expiresAt()
            && claim.getRun() != number
            && isSignedByThisSite(claim);
    if (!isOfATwin) {
      return false;
    }
    Claim own = presentClaim();
    LOG.warn(
        "{} has reached a second peer with the key of {}. {} neighbours keep to that one, and {} to this.",
        member,
        credentials.site(),
        claim.getNeighbours(),
        own.getNeighbours());
    return beats(claim, own) && beatsRecentClaims(claim);
  }

  /**
   * A twin may have yielded to an earlier claim, and then this run must stay, though it has lost
   * neighbours since. The twin judged within one challenge's time, and its own last claim lasts for
   * another.
   */
  private boolean beatsRecentClaims(Claim claim) {
    claimedAt.values().removeIf(time -> loop.now() - time > 2 * CHALLENGE_MILLIS);
    return claimedAt.keySet().stream().allMatch(own -> beats(claim, own));
  }

  private static boolean beats(Claim one, Claim other) {
    if (one.getGeneration() == other.getGeneration()
        && one.getPlacement() != other.getPlacement()) {
      return one.getPlacement() > other.getPlacement();
    }
    int further = REMOTENESS.compare(one, other);
    return further == 0 ? isBetterEstablished(one, other) : further < 0;
  }

  private static boolean isBetterEstablished(Claim one, Claim other) {
    if (EnumSet.of(one.getLogs(), other.getLogs())
        .equals(EnumSet.of(Claim.Logs.LOGS_WHOLE, Claim.Logs.LOGS_LACKING))) {
      return one.getLogs() == Claim.Logs.LOGS_WHOLE;
    }
    return STRENGTH.compare(one, other) > 0;
  }

  private Claim presentClaim() {
    return position.get().setRun(number).setStartedMillis(startedMillis).build();
  }

  private Optional<Member> ownRecord() {
    return credentials.roster().find(credentials.site());
  }

  private boolean isSignedByThisSite(Claim claim) {
    ByteString key = ownRecord().map(Member::publicKey).orElse(ByteString.EMPTY);
    return credentials.notary().verify(key, PURPOSE, content(claim), claim.getSignature());
  }

  private static ByteString content(Claim claim) {
    return claim.toBuilder().clearSignature().build().toByteString();
  }
}
