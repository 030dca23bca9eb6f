package org.muster.protocol.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Disk;
import org.muster.protocol.overlay.Overlay;

/**
 * A site's saved {@link Incarnation}, which counts the losses that it has found and accepted, and
 * so says which notes of its earlier runs still matter.
 */
final class OwnIncarnation {
  /** No site loses its disk this often. Only one who had stolen its key would count so high. */
  private static final long MOST_INCARNATIONS = 1L << 32;

  private record Signed(Note note, Optional<ByteString> key) {}

  private final Overlay overlay;
  private final SavedFile file;
  private final Optional<Note> markedAtStart;
  private final Supplier<Note.Builder> present;
  private Incarnation incarnation;
  private @Nullable Signed lastVerified;

  /**
   * It reads the disk, so it blocks.
   *
   * @param present says how far the site's batches have got
   */
  OwnIncarnation(
      Overlay overlay, Disk disk, Optional<Note> markedAtStart, Supplier<Note.Builder> present)
      throws IOException {
    this.overlay = overlay;
    this.markedAtStart = markedAtStart;
    this.present = present;
    file = new SavedFile(overlay.loop(), disk, "incarnation");
    incarnation = file.load(Incarnation.parser()).orElse(Incarnation.getDefaultInstance());
  }

  Incarnation get() {
    return incarnation;
  }

  /** Makes the change, and begins to save it if it is one. */
  void update(UnaryOperator<Incarnation.Builder> change) {
    Incarnation next = change.apply(incarnation.toBuilder()).build();
    if (!next.equals(incarnation)) {
      incarnation = next;
      save(_ -> {});
    }
  }

  void save(Consumer<Boolean> saved) {
    file.save(incarnation::toByteString, saved);
  }

  /** Saves what accepting a loss would lead to, and changes nothing else. */
  void saveAcceptance(long number, Consumer<Boolean> saved) {
    file.save(successor(number, false)::toByteString, saved);
  }

  /** If the save fails, the witnesses' notes lead to the same state after a restart. */
  void become(long number, boolean recovering) {
    incarnation = successor(number, recovering);
    save(_ -> {});
  }

  /** Notes that batches which followed this one are lost. The next save keeps that. */
  void dateLoss(long lastBatch) {
    incarnation = withLoss(overlay.loop().wallClock(), lastBatch).build();
  }

  /** Takes over a loss that another disk of this site has found. */
  void learnOfLoss(long untilMillis, long lastBatch) {
    update(_ -> withLoss(untilMillis, lastBatch));
  }

  private Incarnation.Builder withLoss(long untilMillis, long lastBatch) {
    // A store that went back without this file gives the later numbers to new batches.
    long earlier = Math.min(incarnation.getLastBatchBeforeLoss(), present.get().getSequence());
    return incarnation.toBuilder()
        .setLostUntilMillis(Math.max(incarnation.getLostUntilMillis(), untilMillis))
        .setLastBatchBeforeLoss(Math.max(earlier, lastBatch));
  }

  /** Rises above a note whose batches the disk lacks. */
  void riseAbove(Note lost, long lastBatch, boolean recovering) {
    dateLoss(lastBatch);
    incarnation = incarnation.toBuilder().setUnheardRise(lost).build();
    become(highestWith(lost) + 1, recovering);
  }

  /** Takes over the number of a note whose batches the disk holds, if that is higher. */
  void catchUpWith(Note held) {
    if (highestWith(held) > number() && held.getGeneration() == generation()) {
      become(highestWith(held), incarnation.getRecovering());
    }
  }

  private long highestWith(Note note) {
    return Math.max(number(), carriedOver(note.getGeneration(), note.getIncarnation()));
  }

  /** From now on, only notes that the present key has signed are believed. */
  void inquiryEnded() {
    if (hasNewKey()) {
      update(next -> next.setCheckedGeneration(generation()));
    }
  }

  /**
   * Returns whether the site has been admitted again since its last check. Even if it has the key
   * that it had then, it may have had another in between. The roster forgets a replaced key, so the
   * notes that it signed cannot be verified. They must still be believed, or a site that lost its
   * key with its disk would not notice the loss. So the site takes its witnesses' word until one
   * inquiry under the new key is over. A witness that lies then costs the operator one acceptance.
   */
  private boolean hasNewKey() {
    return incarnation.getCheckedGeneration() != generation()
        && overlay.roster().wasReadmitted(overlay.self());
  }

  boolean isCredible(Note note) {
    return isOwn(note) || (hasNewKey() && note.getGeneration() < generation());
  }

  /** Every witness gives the same note back, so the last one that was verified is remembered. */
  private boolean isOwn(Note note) {
    Signed signed = new Signed(note, overlay.roster().lastKeyOf(overlay.self()));
    if (!signed.equals(lastVerified) && !Notes.isSignedBy(overlay, overlay.self(), note)) {
      return false;
    }
    lastVerified = signed;
    return true;
  }

  /** Whether the note is from before a loss that this site has already found. */
  private boolean isObsolete(Note note) {
    long generation =
        note.getGeneration() < incarnation.getGeneration()
            ? Notes.withGeneration(overlay, overlay.self(), note).getGeneration()
            : note.getGeneration();
    return generation == incarnation.getGeneration()
        ? note.getIncarnation() < incarnation.getNumber()
        : generation < incarnation.getGeneration();
  }

  /**
   * A loss that was found or accepted out of the pact's hearing, as in a drill, does not cover the
   * batches that the site has since taken with another disk.
   */
  boolean isAllowedFor(Note note) {
    return isObsolete(note) && !(incarnation.hasUnheardRise() && followsUnheardRise(note));
  }

  private boolean followsUnheardRise(Note note) {
    Note last = incarnation.getUnheardRise();
    if (note.getGeneration() != last.getGeneration()) {
      return false;
    }
    if (note.getIncarnation() == last.getIncarnation()) {
      return note.getSequence() > last.getSequence();
    }
    // The other disk may have risen too. But this one marks its own batches while it is recovering.
    boolean isOwnMark = note.getRecovering() && markedAtStart.equals(Optional.of(note));
    return note.getIncarnation() > last.getIncarnation() && !isOwnMark;
  }

  long generation() {
    return overlay.roster().generationOf(overlay.self());
  }

  long number() {
    return carriedOver(incarnation.getGeneration(), incarnation.getNumber());
  }

  /** Returns the number from which to count on. A new key starts afresh if it must. */
  private long carriedOver(long generation, long number) {
    boolean plausible = number >= 0 && number < MOST_INCARNATIONS;
    return plausible || generation == generation() ? Math.min(number, Long.MAX_VALUE - 1) : 0;
  }

  private Incarnation successor(long number, boolean recovering) {
    Incarnation.Builder next = incarnation.toBuilder();
    if (number > number() && !next.hasUnheardRise()) {
      // Notes of batches that this disk holds show no loss, unless they say so themselves.
      next.setUnheardRise(
          incarnation.getRecovering() ? present.get() : present.get().setSequence(0));
    }
    if (!recovering) {
      next.clearLostWithdrawals();
    }
    return next.setGeneration(generation()).setNumber(number).setRecovering(recovering).build();
  }
}
