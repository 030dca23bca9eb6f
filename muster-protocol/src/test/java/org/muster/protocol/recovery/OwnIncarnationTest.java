package org.muster.protocol.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class OwnIncarnationTest {
  private static final String SITE = SeededPact.siteName(0);

  private final OwnIncarnation incarnation;
  private final Note note;
  private Roster roster = rosterOf("first keys");
  private int verifications;

  OwnIncarnationTest() throws IOException {
    Host host = new World(1).addHost(SITE);
    Overlay overlay =
        new Overlay(
            SITE,
            host.loop(),
            host.transport(),
            () -> roster,
            counting(ModelNotary.of(roster, SITE)));
    incarnation = new OwnIncarnation(overlay, host.disk(), Optional.empty(), Note::newBuilder);
    note = Notes.sign(overlay, Note.newBuilder().setSequence(7).build());
  }

  @Test
  void theNoteThatAllWitnessesGiveBackIsVerifiedOnce() {
    for (int witness = 0; witness < Witnesses.COUNT; witness++) {
      assertThat(incarnation.isCredible(note.toBuilder().build())).isTrue();
    }

    assertThat(verifications).isEqualTo(1);
  }

  @Test
  void aChangedNoteDoesNotPassByTheRememberedSignatureHoweverOftenItComes() {
    Note changed = note.toBuilder().setSequence(8).build();

    assertThat(incarnation.isCredible(note)).isTrue();
    assertThat(incarnation.isCredible(changed)).isFalse();
    assertThat(incarnation.isCredible(changed)).isFalse();
  }

  @Test
  void aNoteIsNotRememberedPastAChangeOfKey() {
    assertThat(incarnation.isCredible(note)).isTrue();

    roster = rosterOf("other keys");

    assertThat(incarnation.isCredible(note)).isFalse();
  }

  private static Roster rosterOf(String seed) {
    return new SeededPact(seed, 3, SeededPact::plainDetails).roster();
  }

  private Notary counting(Notary notary) {
    return new Notary() {
      @Override
      public ByteString sign(String purpose, ByteString content) {
        return notary.sign(purpose, content);
      }

      @Override
      public boolean verify(
          ByteString key, String purpose, ByteString content, ByteString signature) {
        verifications++;
        return notary.verify(key, purpose, content, signature);
      }
    };
  }
}
