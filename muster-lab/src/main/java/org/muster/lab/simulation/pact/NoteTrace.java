package org.muster.lab.simulation.pact;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.roster.Member;
import org.muster.core.transport.Frame;
import org.muster.protocol.recovery.Note;
import org.muster.protocol.recovery.NoteReply;
import org.muster.protocol.recovery.NoteRequest;

/** What has become of one site's notes, as {@link LostNotes} has seen it. */
public final class NoteTrace {
  private static final Comparator<Note> AGE =
      Comparator.comparingLong(Note::getIncarnation)
          .thenComparingLong(Note::getSequence)
          .thenComparingLong(Note::getRevision);

  private Note latest = Note.getDefaultInstance();

  /** The newest note that the present run was given back. Later ones may be lost or unsaved. */
  private Note returned = Note.getDefaultInstance();

  /** The calls in which the present run has asked what is remembered of it. */
  private final Set<Long> inquiries = new HashSet<>();

  private final Set<Long> provisionalCalls = new HashSet<>();

  /** The runs that have had a note delivered. */
  private final Set<Long> runs = new HashSet<>();

  /** The IDs of the members that have lost a disk since the site last sent them a note. */
  private final Set<Long> forgetful;

  /** Those that had lost one by the time of its first note. */
  private final Set<Long> lostBeforeAnyNote;

  /** The members that still have a note of the latest batch. */
  private final Set<String> holders = new HashSet<>();

  /** For each member that still has provisional notes, the last batch that they named. */
  private final Map<String, Long> provisional = new HashMap<>();

  /** Whether the site has lost its disk since a run last began to send notes. */
  private boolean hasLostItsDisk;

  /** Whether the present run was given back a provisional note of an earlier one. */
  private boolean wasReminded;

  private boolean hasNotedInThisRun;
  private boolean wasNotedAsIntact;

  /** It lasts until a later run is intact, or it would excuse any later wait. */
  private boolean wasUntraceable;

  private long sequenceAtStart;

  NoteTrace(Set<Long> lostDisks) {
    forgetful = new HashSet<>(lostDisks);
    lostBeforeAnyNote = new HashSet<>(lostDisks);
  }

  /** Whether nothing that is left can show that the site has all its batches. */
  public boolean isUntraceable() {
    return wasUntraceable || (!hasNotedInThisRun && lacksEvidence());
  }

  public boolean namesWitnesses() {
    return !witnesses().isEmpty();
  }

  /** Whether half of the witnesses have lost their disks, or are among these sites. */
  public boolean hasLostAQuorum(List<String> expelled) {
    Set<Long> lost = new HashSet<>(forgetful);
    expelled.forEach(site -> lost.add(Member.idOf(site)));
    return 2 * witnesses().stream().filter(lost::contains).count() >= witnesses().size();
  }

  /**
   * Whether the site has never been noted as intact, and most of these members have lost their
   * disks. It then looks like one that they alone had noted, and that has lost its whole machine.
   */
  public boolean isNewAmongLostDisks(List<String> seniors) {
    long lost = seniors.stream().map(Member::idOf).filter(lostBeforeAnyNote::contains).count();
    return !wasNotedAsIntact && 2 * lost > seniors.size();
  }

  private List<Long> witnesses() {
    return (returned.getWitnessesCount() > 0 ? returned : latest).getWitnessesList();
  }

  private boolean lacksEvidence() {
    if (runs.isEmpty()) {
      // Nobody has heard what the lost disk held, so nobody can say that it held nothing.
      return hasLostItsDisk
          && !wasReminded
          && provisional.values().stream().allMatch(batch -> batch > sequenceAtStart);
    }
    // After a restart, a whole disk looks like an image that lacks what a quorum had noted.
    boolean mayBeAnImage =
        namesWitnesses() && (holders.isEmpty() || sequenceAtStart > latest.getSequence());
    return (hasLostItsDisk || mayBeAnImage) && hasLostAQuorum(List.of());
  }

  private void noted(String witness, Note note) {
    if (!runs.contains(note.getRun())) {
      wasUntraceable = isUntraceable();
      runs.add(note.getRun());
      hasLostItsDisk = false;
      hasNotedInThisRun = true;
    }
    forgetful.remove(Member.idOf(witness));
    // A link that was cut delivers its notes after others have delivered later ones.
    if (AGE.compare(note, latest) < 0) {
      return;
    }
    if (note.getSequence() != latest.getSequence()) {
      holders.clear();
    }
    holders.add(witness);
    wasUntraceable &= note.getRecovering();
    wasNotedAsIntact |= !note.getRecovering();
    latest = note;
  }

  void requested(String witness, Frame.Request call) throws InvalidProtocolBufferException {
    NoteRequest request = NoteRequest.parseFrom(call.getBody());
    if (request.hasNote()) {
      noted(witness, request.getNote());
    } else if (request.hasProvisional()) {
      provisional.merge(witness, request.getProvisional().getSequence(), Math::max);
      provisionalCalls.add(call.getCall());
    } else {
      inquiries.add(call.getCall());
    }
  }

  void replied(Frame.Reply reply) throws InvalidProtocolBufferException {
    boolean wasInquiry = inquiries.remove(reply.getCall());
    if (wasInquiry || provisionalCalls.remove(reply.getCall())) {
      NoteReply held = NoteReply.parseFrom(reply.getBody());
      wasReminded |=
          held.hasProvisional() && held.getProvisional().getSequence() <= sequenceAtStart;
      if (wasInquiry && AGE.compare(held.getEarlier(), returned) > 0) {
        returned = held.getEarlier();
      }
    }
  }

  void witnessLostItsDisk(String witness) {
    holders.remove(witness);
    provisional.remove(witness);
    forgetful.add(Member.idOf(witness));
    if (runs.isEmpty()) {
      lostBeforeAnyNote.add(Member.idOf(witness));
    }
  }

  void siteLostItsDisk() {
    hasLostItsDisk = true;
    hasNotedInThisRun = false;
  }

  boolean hasLostItsDisk() {
    return hasLostItsDisk;
  }

  void siteStarts(long sequence) {
    sequenceAtStart = sequence;
    hasNotedInThisRun = false;
    returned = Note.getDefaultInstance();
    wasReminded = false;
    inquiries.clear();
    provisionalCalls.clear();
  }
}
