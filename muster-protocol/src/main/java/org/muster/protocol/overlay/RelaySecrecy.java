package org.muster.protocol.overlay;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
 * <p>A call waits for that introduction. Only a notice does not, so it must hold no secret.
 */
final class RelaySecrecy {
  private record Partner(ByteString key, Envelopes.Channel channel) {}

  private final String self;
  private final Supplier<Envelopes> own;
  private final Consumer<String> onIntroduction;
  private final Map<String, Partner> partners = new HashMap<>();

  /**
   * @param onIntroduction hears of each new key
   */
  RelaySecrecy(String self, Notary notary, Consumer<String> onIntroduction) {
    this.self = self;
    this.own = Suppliers.memoize(notary::newEnvelopes);
    this.onIntroduction = onIntroduction;
  }

  /** Whether a probe must first bring the key for frames on this route. */
  boolean awaitsIntroduction(Route route) {
    return route.relay() != null && !partners.containsKey(route.site());
  }

  ByteString wrap(String destination, Frame frame) {
    Partner partner = partners.get(destination);
    Frame.Builder outer =
        partner != null && (frame.hasRequest() || frame.hasReply())
            ? Frame.newBuilder().setEncrypted(partner.channel().encrypt(Messages.serialize(frame)))
            : frame.toBuilder();
    return Messages.serialize(outer.setExchangeKey(own.get().publicKey()).build());
  }

  /** A frame for an earlier run of this peer comes out empty, and is repaired like a lost one. */
  Frame unwrap(String origin, ByteString bytes) throws InvalidProtocolBufferException {
    Frame outer = Messages.parse(Frame.parser(), bytes);
    Envelopes.Channel channel =
        channelWith(origin, outer.getExchangeKey())
            .orElseThrow(() -> new InvalidProtocolBufferException("It bears no sound key"));
    if (!outer.hasEncrypted()) {
      return outer;
    }
    return Messages.parse(
        Frame.parser(), channel.decrypt(outer.getEncrypted()).orElse(ByteString.EMPTY));
  }

  private Optional<Envelopes.Channel> channelWith(String origin, ByteString key) {
    Partner known = partners.get(origin);
    if (known != null && known.key().equals(key)) {
      return Optional.of(known.channel());
    }
    Optional<Envelopes.Channel> channel = own.get().with(self, origin, key);
    if (channel.isPresent()) {
      partners.put(origin, new Partner(key, channel.get()));
      onIntroduction.accept(origin);
    }
    return channel;
  }
}
