package org.muster.protocol.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.recovery.OwnBatches.Mark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides this site's {@link Standing}, and serves as a witness for others. Runs on the loop. */
public final class Recovery {
  /** The longest that a batch's acknowledgement waits for witnesses. */
  static final long ACKNOWLEDGE_WITHIN_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long CHECK_EVERY_MILLIS = 100;
  private static final long RETRY_MILLIS = 1_000;

  private final Overlay overlay;
  private final Loop loop;
  private final OwnBatches history;
  private final BooleanSupplier rosterCaughtUp;
  private final Witness witness;
  private final WitnessInquiry inquiry;
  private final Announcer announcer;
  private final SavedFile file;
  private final long run;
  private final Mark atStart;
  private final List<Runnable> afterCheck = new ArrayList<>();

  private Incarnation incarnation;
  private volatile Standing standing;
  private boolean checked;
  private int comparisonsUnderWay;

  /**
   * Whether the operator has accepted a loss in this run. A disk cannot go back in time while its
   * peer runs, so one acceptance covers all that is heard later.
   */
  private boolean accepted;

  /**
   * Loads the saved state. It reads the disk, so it blocks.
   *
   * @param rosterCaughtUp whether the roster is good enough to say who the witnesses are
   */
  public Recovery(Overlay overlay, Disk disk, OwnBatches history, BooleanSupplier rosterCaughtUp)
      throws IOException {
    this.overlay = overlay;
    this.history = history;
    this.rosterCaughtUp = rosterCaughtUp;
    loop = overlay.loop();
    witness = new Witness(overlay, disk);
    file = new SavedFile(loop, disk, "incarnation");
    incarnation = file.load(Incarnation.parser()).orElse(Incarnation.getDefaultInstance());
    standing = incarnation.getRecovering() ? Standing.RECOVERING : Standing.CHECKING;
    run = loop.random().nextLong();
    atStart = history.newest();
    inquiry = new WitnessInquiry(overlay, this::compare);
    announcer =
        new Announcer(
            overlay,
            atStart.sequence(),
            this::present,
            () -> standing == Standing.INTACT,
            this::compare);
  }

  /** Begins to serve as a witness for other sites. */
  public void start() {
    witness.start();
  }

  /** Returns what the site knows about its disk. It may be called from any thread. */
  public Standing standing() {
    return standing;
  }

  /** Runs the task once others have noted every batch committed so far, or after a second. */
  public void whenNoted(Runnable task) {
    Runnable once = new Once(task);
    loop.schedule(ACKNOWLEDGE_WITHIN_MILLIS, once);
    if (checked) {
      announcer.announce(true, once);
    } else {
      // Announcing now could overwrite the very note that shows a loss.
      afterCheck.add(once);
      loop.schedule(ACKNOWLEDGE_WITHIN_MILLIS, () -> afterCheck.remove(once));
    }
  }

  /**
   * Records that the operator accepts whatever this disk has lost, whether or not the loss is known
   * yet.
   *
   * @param done hears false if that could not be saved; the site then stays as it was
   */
  public void accept(Consumer<Boolean> done) {
    if (standing == Standing.INTACT) {
      accepted = true;
      done.accept(true);
      return;
    }
    Incarnation next =
        incarnation.toBuilder().setNumber(incarnation.getNumber() + 1).clearRecovering().build();
    file.save(
        next::toByteString,
        saved -> {
          if (!saved) {
            done.accept(false);
            return;
          }
          accepted = true;
          become(Math.max(next.getNumber(), incarnation.getNumber() + 1), false);
          endCheck();
          whenNoted(() -> done.accept(true));
        });
  }

  /**
   * Asks this site's witnesses whether its disk has lost logs, until enough of them have replied.
   */
  public void check() {
    if (checked) {
      return;
    }
    inquiry.askNewcomers();
    boolean caughtUp = rosterCaughtUp.getAsBoolean();
    if (caughtUp) {
      witness.rosterHasCaughtUp();
    }
    if (caughtUp && comparisonsUnderWay == 0 && inquiry.hasHeardEnough()) {
      endCheck();
    } else {
      loop.schedule(CHECK_EVERY_MILLIS, this::check);
    }
  }

  private void endCheck() {
    if (checked) {
      return;
    }
    checked = true;
    updateStanding();
    // A witness that returns later than this is heard when it is next told of a snapshot.
    loop.schedule(Announcer.REPEAT_EVERY_MILLIS, this::endInquiry);
    List<Runnable> waiting = List.copyOf(afterCheck);
    afterCheck.clear();
    announcer.announce(true, () -> waiting.forEach(Runnable::run));
    announcer.start();
  }

  private void endInquiry() {
    inquiry.stop();
    if (hasNewKey()) {
      incarnation = incarnation.toBuilder().setCheckedKey(overlay.keyOf(overlay.self())).build();
      file.save(incarnation::toByteString, _ -> {});
    }
  }

  /**
   * Returns whether the site's key has changed since its last check. The roster forgets a replaced
   * key, so the notes that it signed cannot be verified. They must still be believed, or a site
   * that lost its key with its disk would not notice the loss. So the site takes its witnesses'
   * word until one inquiry under the new key is over. A witness that lies then costs the operator
   * one acceptance.
   */
  private boolean hasNewKey() {
    return !incarnation.getCheckedKey().equals(overlay.keyOf(overlay.self()))
        && overlay.roster().wasReadmitted(overlay.self());
  }

  /** Compares a witness's note with the batches on the disk. */
  private void compare(Note note) {
    if (note.getRun() == run
        || note.getIncarnation() < incarnation.getNumber()
        || !(NoteSignatures.isOwn(overlay, note) || hasNewKey())) {
      return;
    }
    Mark noted = new Mark(note.getSequence(), note.getChain());
    if (note.getRecovering() || noted.sequence() > atStart.sequence()) {
      judge(note, true);
    } else if (noted.sequence() == atStart.sequence()) {
      judge(note, !noted.equals(atStart));
    } else {
      comparisonsUnderWay++;
      lookUp(note, noted);
    }
  }

  private void lookUp(Note note, Mark noted) {
    loop.offload(
        () -> contradicts(noted),
        contradicted -> {
          if (contradicted.isEmpty()) {
            loop.schedule(RETRY_MILLIS, () -> lookUp(note, noted));
          } else {
            comparisonsUnderWay--;
            judge(note, contradicted.get());
          }
        });
  }

  private Optional<Boolean> contradicts(Mark noted) {
    try {
      return Optional.of(history.contradicts(noted));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  private void judge(Note note, boolean lost) {
    if (note.getIncarnation() < incarnation.getNumber()) {
      return;
    }
    if (lost) {
      if (!accepted && !incarnation.getRecovering()) {
        LOG.warn(
            "{} had reached batch {}, and its disk no longer holds that history. It is left out of"
                + " answers until the disk is restored or the loss is accepted.",
            overlay.self(),
            note.getSequence());
      }
      become(note.getIncarnation() + 1, !accepted);
    } else if (note.getIncarnation() > incarnation.getNumber()) {
      become(note.getIncarnation(), incarnation.getRecovering());
    }
  }

  /**
   * Changes the site's state and saves it. If the save fails, the witnesses' notes lead to the same
   * state after a restart.
   */
  private void become(long number, boolean recovering) {
    incarnation = incarnation.toBuilder().setNumber(number).setRecovering(recovering).build();
    file.save(incarnation::toByteString, _ -> {});
    updateStanding();
  }

  private void updateStanding() {
    Standing withoutLoss = checked ? Standing.INTACT : Standing.CHECKING;
    standing = incarnation.getRecovering() ? Standing.RECOVERING : withoutLoss;
  }

  private Note present() {
    Mark newest = history.newest();
    return NoteSignatures.sign(
        overlay,
        Note.newBuilder()
            .setIncarnation(incarnation.getNumber())
            .setRecovering(incarnation.getRecovering())
            .setSequence(newest.sequence())
            .setChain(newest.chain())
            .setRun(run)
            .build());
  }

  private static final class Once implements Runnable {
    private final Runnable task;
    private boolean done;

    Once(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!done) {
        done = true;
        task.run();
      }
    }
  }
}
