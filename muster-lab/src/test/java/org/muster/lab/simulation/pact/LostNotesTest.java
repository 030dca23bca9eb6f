package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.protocol.recovery.Note;
import org.muster.protocol.recovery.NoteReply;
import org.muster.protocol.recovery.NoteRequest;

class LostNotesTest {
  private static final String SITE = "site";
  private static final long CALL = 7;
  private static final List<String> WITNESSES = List.of("a", "b", "c", "d");

  private final LostNotes notes = new LostNotes();
  private final NoteTrace trace = notes.of(SITE);

  @Test
  void aLossExcusesASiteOnlyUntilItIsIntactAgain() {
    announce(1, false);
    List.of(SITE, "a", "b").forEach(notes::diskWasLost);
    announce(2, true);
    assertThat(trace.isUntraceable()).isTrue();

    announce(2, false);
    notes.diskWasLost(SITE);
    assertThat(trace.isUntraceable()).isFalse();
  }

  @Test
  void witnessesThatWereSentANoteSinceTheirLossDoNotCount() {
    announce(1, false);
    notes.diskWasLost("a");
    announce(1, false);
    List.of(SITE, "b").forEach(notes::diskWasLost);

    assertThat(trace.isUntraceable()).isFalse();
  }

  @Test
  void aRestartExcusesASiteOnlyIfNobodyHasItsLastBatch() {
    announce(1, false);
    List.of("a", "b").forEach(notes::diskWasLost);
    notes.starts(SITE, 0, false);
    announce(2, true);
    assertThat(trace.isUntraceable()).isFalse();

    List.of("a", "b").forEach(notes::diskWasLost);
    notes.starts(SITE, 1, false);
    announce(3, true);
    assertThat(trace.isUntraceable()).isTrue();
  }

  @Test
  void aNoteThatArrivesLateDoesNotBringBackItsWitnesses() {
    deliver("a", NoteRequest.newBuilder().setNote(naming(WITNESSES).setRevision(2)));
    deliver("a", NoteRequest.newBuilder().setNote(naming(List.of("a", "b")).setRevision(1)));
    List.of(SITE, "b").forEach(notes::diskWasLost);
    assertThat(trace.isUntraceable()).isFalse();

    notes.diskWasLost("c");
    assertThat(trace.isUntraceable()).isTrue();
  }

  @Test
  void theWitnessesAreThoseOfTheNewestNoteThatIsLeft() {
    announce(1, false);
    List.of(SITE, "b").forEach(notes::diskWasLost);
    notes.starts(SITE, 0, false);
    deliver("a", NoteRequest.newBuilder().setStarting(true));
    assertThat(trace.isUntraceable()).isFalse();

    reply("a", NoteReply.newBuilder().setEarlier(naming(List.of("a", "b")).setRevision(1)));
    assertThat(trace.isUntraceable()).isTrue();
  }

  @Test
  void onlyNamedWitnessesCountTowardsALostQuorum() {
    announce(1, false);
    List.of("a", "e", "f", "g").forEach(notes::diskWasLost);

    assertThat(trace.hasLostAQuorum(List.of("h"))).isFalse();
    assertThat(trace.hasLostAQuorum(List.of("b"))).isTrue();
  }

  @Test
  void aWipedNewcomerIsExcusedOnlyIfNobodyHasEvenAProvisionalNote() {
    notes.starts(SITE, 0, false);
    assertThat(trace.isUntraceable()).isFalse();

    deliver("a", NoteRequest.newBuilder().setProvisional(Note.newBuilder().setSequence(1)));
    notes.diskWasLost(SITE);
    notes.starts(SITE, 1, true);
    assertThat(trace.isUntraceable()).isFalse();

    notes.diskWasLost("a");
    assertThat(trace.isUntraceable()).isTrue();
    announce(2, false);
    assertThat(trace.isUntraceable()).isFalse();
  }

  @Test
  void norIfItWasGivenThatNoteBackAsItReplacedIt() {
    Note.Builder earlier = Note.newBuilder().setSequence(1);
    deliver("a", NoteRequest.newBuilder().setProvisional(earlier));
    notes.diskWasLost(SITE);
    notes.starts(SITE, 1, true);
    deliver("a", NoteRequest.newBuilder().setProvisional(Note.newBuilder().setSequence(2)));
    reply("a", NoteReply.newBuilder().setProvisional(earlier));
    assertThat(trace.isUntraceable()).isFalse();

    announce(2, true);
    assertThat(trace.isUntraceable()).isFalse();
  }

  @Test
  void aWholeNewcomerIsExcusedOnlyIfMostSeniorsWereWipedBeforeItsFirstNote() {
    List.of("a", "b").forEach(notes::diskWasLost);
    announce(1, true);
    notes.diskWasLost("c");
    assertThat(trace.isNewAmongLostDisks(WITNESSES)).isFalse();
    assertThat(trace.isNewAmongLostDisks(List.of("a", "b", "d"))).isTrue();

    announce(1, false);
    assertThat(trace.isNewAmongLostDisks(List.of("a", "b", "d"))).isFalse();
  }

  private void announce(long run, boolean recovering) {
    Note.Builder note = naming(WITNESSES).setRun(run).setRecovering(recovering);
    WITNESSES.forEach(witness -> deliver(witness, NoteRequest.newBuilder().setNote(note)));
  }

  private static Note.Builder naming(List<String> witnesses) {
    return Note.newBuilder().addAllWitnesses(witnesses.stream().map(Member::idOf).toList());
  }

  private void reply(String witness, NoteReply.Builder reply) {
    Frame.Builder frame = Frame.newBuilder();
    frame.getReplyBuilder().setCall(CALL).setBody(reply.build().toByteString());
    notes.delivering(witness, SITE, frame.build());
  }

  private void deliver(String witness, NoteRequest.Builder request) {
    Frame.Builder frame = Frame.newBuilder();
    frame
        .getRequestBuilder()
        .setCall(CALL)
        .setProcedure("note")
        .setBody(request.build().toByteString());
    notes.delivering(SITE, witness, frame.build());
  }
}
