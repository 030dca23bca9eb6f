package org.muster.ingest.lines;

import static org.muster.ingest.lines.LocalTimes.areNear;
import static org.muster.ingest.lines.LocalTimes.isWellBefore;

import java.time.ZonedDateTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/**
 * Places the local times of one import's files, as {@link LocalTimes} does for a growing log. A
 * file's last change dates only its last line, and its first line has none before it. So a file
 * that has a time in the hour that comes twice is surveyed to its end before that time is placed.
 */
public final class ImportedTimes {
  private long lastMillis;
  private boolean inOrder = true;

  /**
   * Returns the options for the next file.
   *
   * @param options their clock stands at the file's last change
   * @param rereading parses the file once more with the given options, if it can
   * @param doubts hears if nothing in the file shows which of the two hours it begins in
   */
  public LineOptions forNextFile(
      LineOptions options, Consumer<LineOptions> rereading, Consumer<MalformedException> doubts) {
    return options.placedBy(new FileTimes(options, rereading, doubts)::place);
  }

  /** How a file begins and ends, if each time is merely taken to follow the one before. */
  private static final class Survey {
    /** The last of the first times that all lie in the first of the two hours. */
    private long openingEnd;

    /** The time after those; 0 if there is none. */
    private long afterOpening;

    private boolean openingStepsBack;
    private long end;

    long place(ZonedDateTime time) {
      long earlier = LocalTimes.earlier(time);
      long later = LocalTimes.later(time);
      end = isWellBefore(earlier, end) ? later : earlier;
      if (afterOpening == 0 && end != later) {
        openingEnd = end;
      } else if (afterOpening == 0) {
        afterOpening = end;
        openingStepsBack = earlier != later;
      }
      return end;
    }
  }

  private final class FileTimes {
    private final LineOptions options;
    private final Consumer<LineOptions> rereading;
    private final Consumer<MalformedException> doubts;
    private @Nullable Survey survey;
    private boolean begun;

    FileTimes(
        LineOptions options, Consumer<LineOptions> rereading, Consumer<MalformedException> doubts) {
      this.options = options;
      this.rereading = rereading;
      this.doubts = doubts;
    }

    long place(ZonedDateTime time) {
      long earlier = LocalTimes.earlier(time);
      long later = LocalTimes.later(time);
      boolean second =
          earlier != later && (begun ? goesOnLater(earlier, later) : beginsLater(earlier, later));
      begun = true;
      lastMillis = second ? later : earlier;
      return lastMillis;
    }

    private boolean goesOnLater(long earlier, long later) {
      long changed = options.clock().millis();
      return isWellBefore(earlier, lastMillis)
          || (areNear(later, changed)
              && !areNear(earlier, lastMillis)
              && areNear(survey().end + later - earlier, changed));
    }

    /** The file's own evidence goes before that of the last file, which may be another device's. */
    private boolean beginsLater(long earlier, long later) {
      inOrder &= !isWellBefore(later, lastMillis);
      Survey whole = survey();
      long shift = later - earlier;
      long laterEnd = whole.openingEnd + shift;
      long changed = options.clock().millis();
      if (whole.openingStepsBack || isWellBefore(changed, Math.max(later, laterEnd))) {
        return false;
      }
      boolean fitsWhatFollows =
          whole.afterOpening == 0
              ? areNear(laterEnd, changed)
              : Math.abs(whole.afterOpening - laterEnd) < shift;
      return fitsWhatFollows || guessesLater(earlier);
    }

    private boolean guessesLater(long earlier) {
      boolean second = inOrder && isWellBefore(earlier, lastMillis);
      doubts.accept(
          new MalformedException(
              DropReason.AMBIGUOUS,
              ("it begins in the hour that comes twice as summer time ends. It is dated in the %s,"
                      + " but neither its lines nor its time of last change show that")
                  .formatted(second ? "second" : "first")));
      return second;
    }

    private Survey survey() {
      if (survey == null) {
        Survey made = new Survey();
        rereading.accept(options.placedBy(made::place));
        survey = made;
      }
      return survey;
    }
  }
}
