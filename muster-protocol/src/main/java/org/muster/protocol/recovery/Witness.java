package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Disk;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.RenewalPolicy;
import org.muster.protocol.overlay.Responder;

/**
 * Remembers how far other sites' batches have got: one small note for each. It keeps the notes of
 * sites that have departed too, since they may be admitted again.
 */
final class Witness {
  static final Procedure<NoteRequest, NoteReply> NOTE = note(RenewalPolicy.NORMAL);

  /** The same procedure, for a reply that may wait for a disk or for news. */
  static final Procedure<NoteRequest, NoteReply> NOTE_PATIENTLY = note(RenewalPolicy.PATIENT);

  /** How long a note that need not be durable may stay in memory alone. */
  static final long LAZY_SAVE_MILLIS = 30_000;

  private static final int LARGEST_NOTE_BYTES = 384;

  /** A site that has had a doubtful reply, and waits for another. */
  private record Watcher(NoteReply known, Responder<NoteReply> responder) {}

  private final Overlay overlay;
  private final NotebookFile file;
  private final HandOver handOver;
  private final SoleNotes soleNotes;
  private final BiConsumer<String, Boolean> starts;
  private final BiConsumer<String, Boolean> rests;
  private final Map<String, Note> notes;
  private final Map<String, Note> provisional;
  private final Set<String> renewed;
  private final Set<Long> knownAtLoss;
  private final Set<String> dubious;
  private final boolean beganWithoutNotebook;
  private final boolean mayHaveRotted;
  private final long boot;

  /** The sites that have sent a note since the last reboot or lost disk. It is saved lazily. */
  private final Set<String> firstHand = new TreeSet<>();

  private final Map<String, Watcher> watchers = new LinkedHashMap<>();

  /** The sites that have been told that this peer is resting as a spare. */
  private final Set<String> toldOfRest = new TreeSet<>();

  private boolean incomplete;

  /** Whether the notebook may be an older copy, for all that this peer has heard since it began. */
  private boolean unchecked = true;

  /** The roster when it had first caught up. Sites that it lacks sent no note to an earlier run. */
  private @Nullable Roster rosterAtStart;

  /**
   * @param starts hears of each site that says that it has just started, and whether it went back
   * @param rests hears of each of this site's {@link Spares} that says whether it is resting
   */
  Witness(
      Overlay overlay,
      Disk disk,
      Disk marks,
      BiConsumer<String, Boolean> starts,
      BiConsumer<String, Boolean> rests)
      throws IOException {
    this.overlay = overlay;
    this.starts = starts;
    this.rests = rests;
    SavedFile stored = new SavedFile(overlay.loop(), disk, "notebook");
    file = new NotebookFile(overlay.loop(), stored, this::notebook, this::restHasEnded);
    Optional<Notebook> saved = stored.load(Notebook.parser());
    Notebook notebook = saved.orElse(Notebook.getDefaultInstance());
    notes = new TreeMap<>(notebook.getNotesMap());
    provisional = new TreeMap<>(notebook.getProvisionalMap());
    renewed = new TreeSet<>(notebook.getRenewedList());
    knownAtLoss = new TreeSet<>(notebook.getKnownAtLossList());
    dubious = new TreeSet<>(notebook.getDubiousList());
    incomplete = notebook.getIncomplete();
    beganWithoutNotebook = saved.isEmpty();
    mayHaveRotted = disk.wasDamaged("notebook");
    boot = marks.boot();
    if (notebook.getBoot() == boot) {
      firstHand.addAll(notebook.getFirstHandList());
    }
    handOver = new HandOver(overlay, () -> unchecked ? Set.of() : notes.keySet(), this::toPass);
    soleNotes = new SoleNotes(overlay.loop(), marks);
    soleNotes.bySite().forEach(this::recall);
  }

  static Procedure<NoteRequest, NoteReply> note(RenewalPolicy renewal) {
    return new Procedure<>("note", NoteRequest.parser(), NoteReply.parser(), renewal);
  }

  /** A note that the notebook has lost may not be the last, so it serves as a provisional one. */
  private void recall(String site, Note note) {
    if (Notes.SUBSTANCE.compare(note, notes.getOrDefault(site, Note.getDefaultInstance())) > 0) {
      provisional.merge(site, note, BinaryOperator.maxBy(Notes.PROGRESS));
    }
  }

  void start() {
    if (mayHaveRotted) {
      ownDiskWentBack();
    }
    overlay.calls().serve(NOTE, this::handle);
    overlay.calls().serve(HandOver.PASS, this::takePassed);
    saveLazily();
    handOver.start();
  }

  void rosterHasCaughtUp() {
    if (rosterAtStart == null) {
      rosterAtStart = overlay.roster();
      recordSitesKnownAtLoss();
      tellNews();
    }
  }

  private void recordSitesKnownAtLoss() {
    if (incomplete && knownAtLoss.isEmpty() && rosterAtStart != null) {
      rosterAtStart.everyKey().keySet().forEach(site -> knownAtLoss.add(Member.idOf(site)));
      file.saveNewState();
    }
  }

  /** Whether this is the peer's first run, unless it has lost its disk. */
  boolean beganWithoutNotebook() {
    return beganWithoutNotebook;
  }

  /** Returns a count that rises when the notebook on the disk has gained something. */
  long savedNews() {
    return file.savedNews();
  }

  boolean isUnchecked() {
    return unchecked;
  }

  /** This peer has compared its disk with what all the members in reach remember of it. */
  void ownDiskWasCompared() {
    if (unchecked && beganWithoutNotebook) {
      file.saveNewState();
    }
    unchecked = false;
    tellNews();
  }

  /** This peer's disk has gone back in time, and the notebook with it. */
  void ownDiskWentBack() {
    incomplete = true;
    renewed.clear();
    firstHand.clear();
    knownAtLoss.clear();
    recordSitesKnownAtLoss();
    file.saveNewState();
    tellNews();
  }

  /** The machine may have been set back together with its memory. */
  void clockJumped() {
    firstHand.clear();
    file.saveNewState();
  }

  private boolean vouchesFor(String site) {
    return (rosterAtStart != null && !rosterAtStart.knows(site))
        || (!unchecked && !mayHaveLostNoteOf(site));
  }

  private boolean mayHaveLostNoteOf(String site) {
    return incomplete
        && !renewed.contains(site)
        && (knownAtLoss.isEmpty() || knownAtLoss.contains(Member.idOf(site)));
  }

  private boolean isForgetfulOf(String site) {
    return mayHaveLostNoteOf(site) || dubious.contains(site);
  }

  private NoteReply.Builder replyTo(String site) {
    NoteReply.Builder reply =
        NoteReply.newBuilder().setDoubtful(!vouchesFor(site)).setForgetful(isForgetfulOf(site));
    Optional.ofNullable(notes.get(site)).ifPresent(reply::setEarlier);
    reply.setFirstHand(
        firstHand.contains(site)
            && reply.hasEarlier()
            && !reply.getDoubtful()
            && !reply.getForgetful());
    Optional.ofNullable(provisional.get(site)).ifPresent(reply::setProvisional);
    return reply;
  }

  private void awaitNews(NoteReply known, Responder<NoteReply> responder) {
    Watcher watcher = new Watcher(known, responder);
    watchers.put(responder.caller(), watcher);
    responder.onAbandoned(() -> watchers.remove(responder.caller(), watcher));
    tellNews();
  }

  private void tellNews() {
    for (Watcher watcher : List.copyOf(watchers.values())) {
      String site = watcher.responder().caller();
      NoteReply reply = replyTo(site).build();
      if (!reply.equals(watcher.known())) {
        watchers.remove(site);
        watcher.responder().reply(reply);
      }
    }
  }

  private void handle(NoteRequest request, Responder<NoteReply> responder) {
    if (request.hasKnown()) {
      awaitNews(request.getKnown(), responder);
      return;
    }
    String site = responder.caller();
    NoteReply.Builder reply = replyTo(site);
    if (request.hasNote()) {
      keep(site, request.getNote());
      firstHand.add(site);
      if (incomplete && renewed.add(site)) {
        file.changed(site);
      }
      setDubious(site, false);
    }
    if (request.hasProvisional() && supersedes(site, request.getProvisional(), provisional)) {
      provisional.put(site, request.getProvisional());
      soleNotes.offer(site, request.getProvisional(), witnessCountOf(site));
      file.countNews();
      file.changed(site);
    }
    if (request.getStarting()) {
      starts.accept(site, request.getWentBack());
      handOver.heardStartOf(site);
    }
    if (request.hasResting()) {
      rests.accept(site, request.getResting());
    }
    tellNews();
    Consumer<Boolean> replyOnceSaved = saved -> responder.reply(reply.setUnsaved(!saved).build());
    if (request.getSpare()) {
      file.saveSpare(site, replyOnceSaved);
      if (file.isResting()) {
        toldOfRest.add(site);
        responder.reply(reply.setUnsaved(true).setResting(true).build());
        if (request.getAsksOfRest()) {
          tellWhetherResting(site, true);
        }
      }
    } else if (request.getDurable()) {
      file.save(site, request.getSlackMillis(), replyOnceSaved);
    } else {
      responder.reply(reply.build());
    }
  }

  private void restHasEnded() {
    toldOfRest.forEach(site -> tellWhetherResting(site, false));
    toldOfRest.clear();
  }

  private void tellWhetherResting(String site, boolean isResting) {
    overlay.calls().notice(site, NOTE, NoteRequest.newBuilder().setResting(isResting).build());
  }

  /** A provisional note names no witnesses. */
  private int witnessCountOf(String site) {
    int others = overlay.roster().members().size() - 1;
    Note last = notes.get(site);
    return last == null ? others : Math.min(others, last.getWitnessesCount());
  }

  private void keep(String site, Note note) {
    if (supersedes(site, note, notes)) {
      Note earlier = notes.put(site, note);
      if (earlier == null || Notes.SUBSTANCE.compare(note, earlier) > 0) {
        file.countNews();
      }
      soleNotes.offer(site, note, note.getWitnessesCount());
      handOver.noteChanged(site);
      provisional.computeIfPresent(
          site, (_, held) -> Notes.PROGRESS.compare(held, note) > 0 ? held : null);
      file.changed(site);
    }
  }

  private void setDubious(String site, boolean isDubious) {
    if (isDubious ? dubious.add(site) : dubious.remove(site)) {
      file.changed(site);
    }
  }

  private boolean supersedes(String site, Note note, Map<String, Note> held) {
    Note earlier = held.get(site);
    return note.getSerializedSize() <= LARGEST_NOTE_BYTES
        && note.getGeneration() <= overlay.roster().generationOf(site)
        && (earlier == null || earlier.getSignature().isEmpty() || isLater(site, note, earlier))
        // The link proves who sent it, unless it may rest on a key that has just been replaced.
        && (note.getGeneration() == 0
            || !overlay.roster().wasReadmitted(site)
            || Notes.isSignedBy(overlay, site, note));
  }

  private boolean isLater(String site, Note note, Note earlier) {
    return note.getGeneration() == earlier.getGeneration()
        ? Notes.PROGRESS.compare(note, earlier) > 0
        : Notes.PROGRESS.compare(
                Notes.withGeneration(overlay, site, note),
                Notes.withGeneration(overlay, site, earlier))
            > 0;
  }

  private PassedNote toPass(String site) {
    return PassedNote.newBuilder()
        .setSite(site)
        .setNote(notes.getOrDefault(site, Note.getDefaultInstance()))
        .setDubious(isForgetfulOf(site))
        .build();
  }

  private void takePassed(PassedNote passed, Responder<Empty> responder) {
    String site = passed.getSite();
    boolean wasHeld = Objects.equals(notes.get(site), passed.getNote());
    if ((!wasHeld || dubious.contains(site))
        && (Notes.isSignedBy(overlay, site, passed.getNote())
            || mayBearReplacedKey(passed, responder.caller()))) {
      keep(site, passed.getNote());
      boolean isHeld = Objects.equals(notes.get(site), passed.getNote());
      // A note that this witness had already is no worse for coming back with a doubt.
      if (isHeld && !(wasHeld && passed.getDubious())) {
        setDubious(site, passed.getDubious());
      }
    }
    tellNews();
    file.save(site, 0, _ -> responder.reply(Empty.getDefaultInstance()));
  }

  /**
   * Nobody can verify a note whose key has been replaced. It is taken from a member whose word the
   * site would take too, but only if it shows more batches, so that it cannot hide a loss.
   */
  private boolean mayBearReplacedKey(PassedNote passed, String caller) {
    String site = passed.getSite();
    return passed.getNote().getSequence()
            > notes.getOrDefault(site, Note.getDefaultInstance()).getSequence()
        && overlay.roster().wasReadmitted(site)
        && passed.getNote().getGeneration() < overlay.roster().generationOf(site)
        && Witnesses.vicinityOf(site, overlay).contains(caller);
  }

  private void saveLazily() {
    file.saveAll();
    long jitter = overlay.loop().random().nextLong(LAZY_SAVE_MILLIS / 4);
    overlay.loop().schedule(LAZY_SAVE_MILLIS - jitter, this::saveLazily);
  }

  private ByteString notebook() {
    return Notebook.newBuilder()
        .putAllNotes(notes)
        .putAllProvisional(provisional)
        .setIncomplete(incomplete)
        .addAllRenewed(renewed)
        .addAllKnownAtLoss(knownAtLoss)
        .addAllDubious(dubious)
        .setBoot(boot)
        .addAllFirstHand(firstHand)
        .build()
        .toByteString();
  }
}
