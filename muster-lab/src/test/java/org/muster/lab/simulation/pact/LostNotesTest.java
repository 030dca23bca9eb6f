package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.protocol.recovery.Note;
import org.muster.protocol.recovery.NoteRequest;

class LostNotesTest {
  private static final String SITE = "site";
  private static final List<String> WITNESSES = List.of("a", "b", "c", "d");

  private final LostNotes notes = new LostNotes();

  @Test
  void aLossExcusesASiteOnlyUntilItIsIntactAgain() {
    announce(1, false);
    List.of(SITE, "a", "b").forEach(notes::diskWasLost);
    announce(2, true);
    assertThat(notes.wasLostWithAQuorum(SITE)).isTrue();

    announce(2, false);
    notes.diskWasLost(SITE);
    assertThat(notes.wasLostWithAQuorum(SITE)).isFalse();
  }

  @Test
  void witnessesThatWereSentANoteSinceTheirLossDoNotCount() {
    announce(1, false);
    notes.diskWasLost("a");
    announce(1, false);
    List.of(SITE, "b").forEach(notes::diskWasLost);

    assertThat(notes.wasLostWithAQuorum(SITE)).isFalse();
  }

  @Test
  void aRestartExcusesASiteOnlyIfNobodyHasItsLastBatch() {
    announce(1, false);
    List.of("a", "b").forEach(notes::diskWasLost);
    notes.starts(SITE, 0, false);
    announce(2, true);
    assertThat(notes.wasLostWithAQuorum(SITE)).isFalse();

    List.of("a", "b").forEach(notes::diskWasLost);
    notes.starts(SITE, 1, false);
    announce(3, true);
    assertThat(notes.wasLostWithAQuorum(SITE)).isTrue();
  }

  private void announce(long run, boolean recovering) {
    Note.Builder note = Note.newBuilder().setRun(run).setRecovering(recovering);
    WITNESSES.forEach(witness -> note.addWitnesses(Member.idOf(witness)));
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getRequestBuilder()
        .setProcedure("note")
        .setBody(NoteRequest.newBuilder().setNote(note).build().toByteString());
    WITNESSES.forEach(witness -> notes.delivering(SITE, witness, frame.build()));
  }
}
