package org.muster.protocol.recovery;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Loop;

/**
 * A number on this peer's disk that rises when the peer has stored something for others. The site's
 * notes carry it. So a disk that went back in time is noticed even if it lost none of its own
 * batches, and the peer does not vouch for the notes and answers that it has forgotten.
 */
final class Edition {
  private static final long REVIEW_EVERY_MILLIS = 5_000;

  private final Loop loop;
  private final SavedFile file;
  private final long atStart;
  private final long writtenAtStart;
  private long saved;
  private long highestNoted;
  private boolean isRising;

  /** What had been stored at the last rise. No run begins with this, so each raises the edition. */
  private long storedAtRise = -1;

  Edition(Loop loop, Disk disk) throws IOException {
    this.loop = loop;
    file = new SavedFile(loop, disk, "edition");
    SavedEdition found = file.load(SavedEdition.parser()).orElse(SavedEdition.getDefaultInstance());
    atStart = found.getNumber();
    writtenAtStart = found.getWrittenMillis();
    saved = atStart;
  }

  /** Returns the edition that is on the disk. Only that may be announced. */
  long number() {
    return saved;
  }

  /** When an earlier run last raised it, or 0. */
  long writtenBeforeStartMillis() {
    return writtenAtStart;
  }

  /** Takes in a note, and returns whether the disk has gone back since. */
  boolean isBehind(Note note, boolean isOfThisRun) {
    highestNoted = Math.max(highestNoted, note.getEdition());
    return note.getEdition() > (isOfThisRun ? saved : atStart);
  }

  /**
   * Raises the edition whenever that count has changed. Call it once the witnesses have been heard,
   * or an older disk could overtake their notes.
   */
  void follow(LongSupplier stored) {
    loop.schedule(REVIEW_EVERY_MILLIS, () -> follow(stored));
    long count = stored.getAsLong();
    if (!isRising && (count != storedAtRise || highestNoted > saved)) {
      isRising = true;
      long next = Math.max(saved, highestNoted) + 1;
      file.save(
          SavedEdition.newBuilder().setNumber(next).setWrittenMillis(loop.wallClock()).build()
              ::toByteString,
          written -> {
            isRising = false;
            if (written) {
              saved = next;
              storedAtRise = count;
            }
          });
    }
  }
}
