package org.muster.core.identity;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class EnvelopesTest {
  private static final ByteString TEXT = ByteString.copyFromUtf8("rows");
  private final Envelopes sender = new X25519Envelopes();
  private final Envelopes receiver = new X25519Envelopes();
  private final ByteString encrypted = channel(sender, receiver).encrypt(TEXT);

  @Test
  void onlyTheOtherEndDecrypts() {
    assertThat(channel(receiver, sender).decrypt(encrypted)).contains(TEXT);
    assertThat(channel(sender, receiver).decrypt(encrypted)).isEmpty();
    assertThat(channel(new X25519Envelopes(), sender).decrypt(encrypted)).isEmpty();
  }

  @Test
  void aSiteThatClaimsTheSendersKeyCannotPassOffItsMessage() {
    var fromRelay = receiver.with("b", "relay", sender.publicKey()).orElseThrow();
    assertThat(fromRelay.decrypt(encrypted)).isEmpty();
  }

  @Test
  void aMessageForASiteThatClaimsTheReceiversKeyDoesNotOpenAtTheReceiver() {
    var toRelay = sender.with("a", "relay", receiver.publicKey()).orElseThrow();
    assertThat(channel(receiver, sender).decrypt(toRelay.encrypt(TEXT))).isEmpty();
  }

  @Test
  void equalMessagesLookDifferent() {
    assertThat(channel(sender, receiver).encrypt(TEXT)).isNotEqualTo(encrypted);
  }

  @Test
  void aCutMessageIsRejected() {
    for (int length = 0; length < encrypted.size(); length++) {
      assertThat(channel(receiver, sender).decrypt(encrypted.substring(0, length))).isEmpty();
    }
  }

  @Test
  void anUnsoundKeyIsRejected() {
    ByteString ofSmallOrder =
        sender.publicKey().substring(0, 12).concat(ByteString.copyFrom(new byte[32]));
    assertThat(receiver.with("b", "a", ofSmallOrder)).isEmpty();
    assertThat(receiver.with("b", "a", TEXT)).isEmpty();
  }

  private Envelopes.Channel channel(Envelopes own, Envelopes other) {
    return own.with(nameOf(own), nameOf(other), other.publicKey()).orElseThrow();
  }

  private String nameOf(Envelopes end) {
    return end.equals(sender) ? "a" : "b";
  }
}
