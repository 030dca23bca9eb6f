package org.muster.protocol.query.trust;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.identity.Notary;
import org.muster.core.plan.checks.InvalidPlanException;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.plan.checks.PlanParts;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Audience;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.transport.Messages;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.wire.SignedQuery;

/**
 * No role acts on a query before it has checked that a member signed it, that this peer's version
 * can compute it, that it is for this site, and that its plan is well typed.
 */
public final class QuerySignatures {
  private static final String PURPOSE = "query";

  /**
   * The version of what a query's roles say to each other. Raise it when a peer of the last release
   * could not hold a role beside one of this build. The two are then outdated for each other.
   */
  private static final int PROTOCOL = 2;

  private static final long MOST_REMEMBERED_BYTES = 1 << 20;

  private record Sound(
      SignedQuery signed, ByteString publicKey, Query query, PlanParts parts, boolean wellFormed) {}

  /**
   * By signature. Parsing and verifying are pure functions of the bytes and the key, so all roles
   * and all peers of a process share the result. Each still looks the key up in its own roster.
   */
  private static final SequencedMap<ByteString, Sound> SOUND = new LinkedHashMap<>();

  private static long soundBytes;

  private final Overlay overlay;
  private final Notary notary;
  private final PlanVersion version;

  public QuerySignatures(Overlay overlay, Notary notary, PlanVersion version) {
    this.version = version;
    this.overlay = overlay;
    this.notary = notary;
  }

  public SignedQuery sign(Query query) {
    ByteString content = query.toBuilder().setProtocolVersion(PROTOCOL).build().toByteString();
    return SignedQuery.newBuilder()
        .setQuery(content)
        .setSignature(notary.sign(PURPOSE, content))
        .build();
  }

  /**
   * Gives the query if this peer may act on it. Otherwise the call has been dealt with.
   *
   * @param rejection the reply to a query that is forged or malformed
   * @param outdated the reply to one that this peer's version cannot compute exactly
   */
  public <R> Optional<Query> open(
      SignedQuery signed, Responder<R> responder, R rejection, R outdated) {
    Optional<Sound> sound = authenticate(signed, responder, rejection);
    if (sound.isEmpty()) {
      return Optional.empty();
    }
    // The version comes first, because a later release's plan may look malformed to this one.
    if (sound.get().query().getProtocolVersion() != PROTOCOL
        || !version.canCompute(sound.get().query(), sound.get().parts())) {
      responder.reply(outdated);
    } else if (!sound.get().wellFormed()
        || Audience.of(sound.get().query()).excludes(overlay.self(), overlay.roster())) {
      responder.reply(rejection);
    } else {
      return Optional.of(sound.get().query());
    }
    return Optional.empty();
  }

  private <R> Optional<Sound> authenticate(
      SignedQuery signed, Responder<R> responder, R rejection) {
    Sound known = recall(signed);
    if (known != null && known.signed().equals(signed) && isKeyOfAsker(known)) {
      return Optional.of(known);
    }
    Query query;
    try {
      query = Messages.parse(Query.parser(), signed.getQuery());
    } catch (InvalidProtocolBufferException malformed) {
      responder.reply(rejection);
      return Optional.empty();
    }
    Optional<Member> asker = overlay.roster().find(query.getAskingSite());
    if (asker.isEmpty() && !overlay.roster().hasDeparted(query.getAskingSite())) {
      // A newcomer's question can be quicker than the news of its admission.
      responder.putOff();
      return Optional.empty();
    }
    if (asker.isEmpty()
        || !notary.verify(
            asker.get().publicKey(), PURPOSE, signed.getQuery(), signed.getSignature())) {
      responder.reply(rejection);
      return Optional.empty();
    }
    Sound sound =
        new Sound(
            signed,
            asker.get().publicKey(),
            query,
            PlanParts.of(signed.getQuery()),
            isWellFormed(query));
    remember(sound);
    return Optional.of(sound);
  }

  private static synchronized @Nullable Sound recall(SignedQuery signed) {
    return SOUND.get(signed.getSignature());
  }

  private static synchronized void remember(Sound sound) {
    if (SOUND.putIfAbsent(sound.signed().getSignature(), sound) == null) {
      soundBytes += sound.signed().getSerializedSize();
    }
    while (soundBytes > MOST_REMEMBERED_BYTES) {
      soundBytes -= SOUND.pollFirstEntry().getValue().signed().getSerializedSize();
    }
  }

  private boolean isKeyOfAsker(Sound sound) {
    Optional<Member> asker = overlay.roster().find(sound.query().getAskingSite());
    return asker.isPresent() && asker.get().publicKey().equals(sound.publicKey());
  }

  private static boolean isWellFormed(Query query) {
    try {
      PlanChecker.check(query.getPlan());
      return query.getCellBits() >= 0 && query.getCellBits() <= Cells.MOST_BITS;
    } catch (InvalidPlanException invalid) {
      return false;
    }
  }
}
