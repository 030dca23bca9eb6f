package org.muster.ingest.lines;

import static org.muster.ingest.lines.LocalTimes.areNear;
import static org.muster.ingest.lines.LocalTimes.isWellBefore;

import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HoldCause;

/**
 * Places the local times of one finished file, as {@link LocalTimes} does for a growing log. A file
 * that has a time in the hour that comes twice is surveyed to its end before that time is placed.
 * If neither the times around it nor the file's last change place it, its record is held.
 */
public final class ImportedTimes {
  private enum Hour {
    FIRST,
    SECOND,
    /** Only the edge of the file speaks for these. */
    LIKELY_FIRST,
    LIKELY_SECOND,
    AS_THE_ORDER_SAYS,
    UNKNOWN
  }

  /** Successive times in a repeated hour. It has them as if they were all of the first. */
  private static final class Run {
    private final long before;
    private final long first;
    private final long shift;
    private long last;

    /** The time that follows the run; 0 if there is none, as for {@link #before}. */
    private long after;

    private boolean stepsBack;
    private boolean inOrder = true;

    Run(long before, long first, long shift) {
      this.before = before;
      this.first = first;
      this.shift = shift;
      last = first;
    }

    boolean isEnclosed() {
      return before != 0 && after != 0;
    }
  }

  private final LineOptions options;
  private final Consumer<LineOptions> rereading;
  private final List<Run> runs = new ArrayList<>();
  private @Nullable Run open;
  private long lastMillis;
  private boolean inOrder = true;
  private @Nullable ImportedTimes survey;

  private ImportedTimes(LineOptions options, Consumer<LineOptions> rereading) {
    this.options = options;
    this.rereading = rereading;
  }

  /**
   * Returns the options for one reading of a file.
   *
   * @param options their clock stands at the file's last change
   * @param rereading parses the file once more with the given options, if it can
   */
  public static LineOptions forFile(LineOptions options, Consumer<LineOptions> rereading) {
    return options.placedBy(new ImportedTimes(options, rereading));
  }

  /** Returns the options' own, or else one for a stream that cannot be read again. */
  static ImportedTimes of(LineOptions options) {
    ImportedTimes own = options.importedTimes();
    return own == null ? new ImportedTimes(options, _ -> {}) : own;
  }

  /** Places a time of a log, whose lines were written in order. */
  long placeLine(ZonedDateTime time, ParsedRecord parsed) {
    return place(time, this::hourOfLines, parsed);
  }

  /** Places a time of a table, whose rows may have been sorted by anything. */
  long placeRow(LocalDateTime time, ParsedRecord parsed) {
    long millis = place(time.atZone(options.clock().getZone()), this::hourOfRows, parsed);
    return LocalTimes.checkZone(millis, options, parsed);
  }

  /** Returns a flow's duration, to the first reading of its end that is not before its start. */
  @Nullable Integer duration(long startMillis, String end) {
    return Flow.duration(
        TimeValues.millis(end, local -> placeEnd(local, startMillis)) - startMillis);
  }

  private long placeEnd(LocalDateTime end, long startMillis) {
    ZonedDateTime time = end.atZone(options.clock().getZone());
    long earlier = LocalTimes.earlier(time);
    return earlier / 1000 < startMillis / 1000 ? LocalTimes.later(time) : earlier;
  }

  private long place(ZonedDateTime time, Function<Run, Hour> judge, ParsedRecord parsed) {
    long earlier = LocalTimes.earlier(time);
    long later = LocalTimes.later(time);
    long byOrder = follow(earlier, later);
    if (earlier == later || isWellBefore(options.clock().millis(), later)) {
      return earlier;
    }
    List<Run> whole = survey().runs;
    Hour hour = runs.size() > whole.size() ? Hour.UNKNOWN : judge.apply(whole.get(runs.size() - 1));
    return switch (hour) {
      case FIRST -> earlier;
      case SECOND -> later;
      case LIKELY_FIRST, LIKELY_SECOND -> {
        Run run = whole.get(runs.size() - 1);
        long from = Math.min(earlier, run.first);
        long to = Math.max(later, run.last + run.shift);
        parsed.assume(new Gap(null, from, to, GapCause.ASSUMED_TIME, null), null);
        yield hour == Hour.LIKELY_FIRST ? earlier : later;
      }
      case AS_THE_ORDER_SAYS -> byOrder;
      case UNKNOWN -> {
        parsed.doubt(HoldCause.REPEATED_HOUR, "");
        yield earlier;
      }
    };
  }

  /** Notes a time, and returns the reading of it that follows the last one. */
  private long follow(long earlier, long later) {
    boolean backwards = isWellBefore(later, lastMillis);
    long millis = isWellBefore(earlier, lastMillis) && !backwards ? later : earlier;
    if (open != null && (earlier == later || Math.abs(earlier - open.first) > open.shift)) {
      open.after = millis;
      open = null;
    }
    if (open != null) {
      open.stepsBack |= millis == later && lastMillis == open.last;
      open.inOrder &= !backwards;
      open.last = earlier;
    } else if (earlier != later) {
      open = new Run(lastMillis, earlier, later - earlier);
      runs.add(open);
    }
    inOrder &= !backwards;
    lastMillis = millis;
    return millis;
  }

  /**
   * A log that goes through the night without a step back was silent for an hour, either before the
   * run or after it. At a file's edge, a run goes with the side from which no such silence parts
   * it, and is in doubt unless the file's last change bears that out.
   */
  private Hour hourOfLines(Run run) {
    long laterEnd = run.last + run.shift;
    long changed = options.clock().millis();
    if (!run.inOrder) {
      return Hour.UNKNOWN;
    }
    if (run.stepsBack) {
      return Hour.AS_THE_ORDER_SAYS;
    }
    if (isWellBefore(changed, laterEnd)) {
      return Hour.FIRST;
    }
    boolean first = follows(run.first, run.before, run.shift);
    boolean second =
        run.after == 0 ? areNear(laterEnd, changed) : follows(run.after, laterEnd, run.shift);
    if (first == second || (run.isEnclosed() && !areNear(run.before, run.after))) {
      return Hour.UNKNOWN;
    }
    if (run.isEnclosed() || (second && run.after == 0)) {
      return first ? Hour.FIRST : Hour.SECOND;
    }
    return first ? Hour.LIKELY_FIRST : Hour.LIKELY_SECOND;
  }

  /** A table's order counts only if it is in order throughout, and passes through both hours. */
  private Hour hourOfRows(Run run) {
    return survey().inOrder && run.isEnclosed() && (run.stepsBack || areNear(run.before, run.after))
        ? Hour.AS_THE_ORDER_SAYS
        : Hour.UNKNOWN;
  }

  private static boolean follows(long time, long before, long within) {
    return !isWellBefore(time, before) && time - before < within;
  }

  private ImportedTimes survey() {
    if (survey == null) {
      ImportedTimes made = new ImportedTimes(options, _ -> {});
      rereading.accept(options.placedBy(made));
      survey = made;
    }
    return survey;
  }
}
