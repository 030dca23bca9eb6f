package org.muster.protocol.overlay;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.identity.Envelopes;
import org.muster.core.identity.Notary;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;

/**
 * Hides requests and replies from the relays that they pass.
 *
 * <p>Each run of a peer has a key of its own, which every frame that it sends through a relay
 * bears, under the signature of {@link OriginProofs}. Probes and their replies are never encrypted,
 * so one of each introduces two peers, and does so again after a restart.
 *
 * <p>A peer of release 0.2.0 shows no key, and is written to in the clear. A relay may have kept
 * frames from before a site's upgrade. So a site is taken for such a peer only if it has never
 * shown a key, and has answered a probe of this run: the probe names a call that does not exist,
 * and every release echoes its number.
 */
final class RelaySecrecy {
  private record Partner(ByteString key, Envelopes.Channel channel) {}

  private final String self;
  private final long challenge;
  private final Supplier<Envelopes> own;
  private final Consumer<String> onIntroduction;
  private final Map<String, Partner> partners = new HashMap<>();
  private final Set<String> introduced = new HashSet<>();

  /**
   * @param challenge a random number of this run
   * @param onIntroduction hears of each site's first relayed frame, and of each new key
   */
  RelaySecrecy(String self, long challenge, Notary notary, Consumer<String> onIntroduction) {
    this.self = self;
    this.challenge = challenge;
    this.own = Suppliers.memoize(notary::newEnvelopes);
    this.onIntroduction = onIntroduction;
  }

  /** Whether a probe must first show if frames on this route can be encrypted. */
  boolean awaitsIntroduction(Route route) {
    return route.relay() != null && !introduced.contains(route.site());
  }

  /** The route's relay, if it could read what is sent now. */
  Optional<String> readerOn(Route route) {
    return Optional.ofNullable(route.relay()).filter(_ -> !partners.containsKey(route.site()));
  }

  ByteString wrap(String destination, Frame frame) {
    Partner partner = partners.get(destination);
    Frame.Builder outer =
        partner != null && (frame.hasRequest() || frame.hasReply())
            ? Frame.newBuilder().setEncrypted(partner.channel().encrypt(Messages.serialize(frame)))
            : frame.toBuilder();
    if (frame.hasProbe() && !introduced.contains(destination)) {
      outer.getProbeBuilder().addCalls(challenge);
    }
    return Messages.serialize(outer.setExchangeKey(own.get().publicKey()).build());
  }

  /** A frame for an earlier run of this peer comes out empty, and is repaired like a lost one. */
  Frame unwrap(String origin, ByteString bytes) throws InvalidProtocolBufferException {
    Frame outer = Messages.parse(Frame.parser(), bytes);
    if (!outer.getExchangeKey().isEmpty()
        || outer.getProbeReply().getUnknownCallsList().contains(challenge)) {
      learn(origin, outer.getExchangeKey());
    }
    if (!outer.hasEncrypted()) {
      return outer;
    }
    return Messages.parse(
        Frame.parser(),
        Optional.ofNullable(partners.get(origin))
            .flatMap(partner -> partner.channel().decrypt(outer.getEncrypted()))
            .orElse(ByteString.EMPTY));
  }

  private void learn(String origin, ByteString key) {
    Partner known = partners.get(origin);
    boolean isNewKey = !key.isEmpty() && (known == null || !known.key().equals(key));
    if (isNewKey) {
      own.get()
          .with(self, origin, key)
          .ifPresent(channel -> partners.put(origin, new Partner(key, channel)));
    }
    if (introduced.add(origin) || isNewKey) {
      onIntroduction.accept(origin);
    }
  }
}
