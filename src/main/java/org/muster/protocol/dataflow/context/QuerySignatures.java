package org.muster.protocol.dataflow.context;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import org.muster.core.identity.Notary;
import org.muster.core.plan.Plan;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.transport.Messages;
import org.muster.protocol.dataflow.wire.SignedQuery;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;

/** No role acts on a query before it has checked that a member signed it. */
public final class QuerySignatures {
  private static final String PURPOSE = "query";

  private static final long MOST_REMEMBERED_BYTES = 1 << 20;

  private record Sound(SignedQuery signed, ByteString publicKey, Query query) {}

  /**
   * By signature. Parsing and verifying are pure functions of the bytes and the key, so all roles
   * and all peers of a process share the result. Each still looks the key up in its own roster.
   */
  private static final Cache<ByteString, Sound> SOUND =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_REMEMBERED_BYTES)
          .<ByteString, Sound>weigher((_, sound) -> sound.signed().getSerializedSize())
          .build();

  private final Overlay overlay;
  private final Notary notary;

  public QuerySignatures(Overlay overlay, Notary notary) {
    this.overlay = overlay;
    this.notary = notary;
  }

  public SignedQuery sign(Query query) {
    ByteString content = query.toByteString();
    return SignedQuery.newBuilder()
        .setQuery(content)
        .setSignature(notary.sign(PURPOSE, content))
        .build();
  }

  /** The query if it is sound. Otherwise the call has been dealt with, mostly by the rejection. */
  public <R> Optional<Query> open(SignedQuery signed, Responder<R> responder, R rejection) {
    Sound known = SOUND.getIfPresent(signed.getSignature());
    if (known != null && known.signed().equals(signed) && isKeyOfAsker(known)) {
      return Optional.of(known.query());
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
            asker.get().publicKey(), PURPOSE, signed.getQuery(), signed.getSignature())
        || !isWellFormed(query)) {
      responder.reply(rejection);
      return Optional.empty();
    }
    SOUND.put(signed.getSignature(), new Sound(signed, asker.get().publicKey(), query));
    return Optional.of(query);
  }

  private boolean isKeyOfAsker(Sound sound) {
    Optional<Member> asker = overlay.roster().find(sound.query().getAskingSite());
    return asker.isPresent() && asker.get().publicKey().equals(sound.publicKey());
  }

  /** Checks what the dataflow itself relies on. The engine checks the relations. */
  private static boolean isWellFormed(Query query) {
    Plan plan = query.getPlan();
    if (query.getCellBits() < 1
        || query.getCellBits() > Cells.MOST_BITS
        || plan.getStagesCount() < 2
        || !plan.getStages(plan.getStagesCount() - 1).getSingle()) {
      return false;
    }
    for (int stage = 0; stage < plan.getStagesCount(); stage++) {
      for (int exchange : plan.getStages(stage).getReadsList()) {
        if (exchange < 0 || exchange >= plan.getExchangesCount()) {
          return false;
        }
        int producer = plan.getExchanges(exchange).getStage();
        if (producer < 0 || producer >= stage) {
          return false;
        }
      }
    }
    return true;
  }
}
