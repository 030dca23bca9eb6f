package org.muster.protocol.query.role;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.muster.core.query.Query;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When one role took each of its steps in one query. It is logged as one line when the role ends,
 * and {@code bench/timeline} puts all peers' lines together. Steps may be marked from any thread.
 */
public final class Trace {
  private static final Logger LOG = LoggerFactory.getLogger(Trace.class);

  // Shows where the time of every question goes. It is off because each site then logs a line for
  // each pass. Turn it on, by this logger's debug level, for bench/timeline. See
  // journal/where-the-time-goes.md.
  private static final boolean IS_ON = LOG.isDebugEnabled();

  private record Mark(String step, long at) {}

  private final Context context;
  private final long key;
  private final List<Mark> marks = new ArrayList<>();

  public Trace(Context context, Query query) {
    this.context = context;
    this.key = query.getKey();
  }

  public void mark(String step) {
    if (IS_ON) {
      mark(step, context.loop().now());
    }
  }

  public void mark(String step, long at) {
    if (IS_ON) {
      synchronized (marks) {
        marks.add(new Mark(step, at));
      }
    }
  }

  /** Logs how many milliseconds ago each step was taken, unless none was. */
  public void end() {
    if (IS_ON) {
      StringBuilder steps = new StringBuilder();
      long now = context.loop().now();
      synchronized (marks) {
        marks.forEach(
            mark -> steps.append(mark.step).append(':').append(now - mark.at).append(','));
        marks.clear();
      }
      if (!steps.isEmpty()) {
        String query = HexFormat.of().toHexDigits(key);
        LOG.debug("event=trace site={} query={} steps={}", context.self(), query, steps);
      }
    }
  }
}
