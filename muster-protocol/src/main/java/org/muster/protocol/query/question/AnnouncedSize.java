package org.muster.protocol.query.question;

import java.util.Optional;
import org.muster.core.execution.Engine;
import org.muster.core.query.FailureCause;
import org.muster.core.query.Terms;

/**
 * The size of answer that an asker expects, and is charged for. Zero announces nothing. If the
 * answer is larger, the root withholds it and gives its size, and the question is asked again.
 */
public record AnnouncedSize(int rows, int bytes) {
  public static final AnnouncedSize NONE = new AnnouncedSize(0, 0);

  /** The second run reads the same window, so only late records can lengthen its answer. */
  private static final int MOST_GROWTH_ROWS = 500;

  private static final int SPARE_ROWS = 25;

  public Terms addTo(Terms terms) {
    return terms.toBuilder().setAnnouncedRows(rows).setAnnouncedBytes(bytes).build();
  }

  /** What to announce instead, with room for growth, if this cause is that too little was. */
  Optional<AnnouncedSize> correctedBy(FailureCause cause) {
    int needed = Math.min(cause.getAnswerRows(), Engine.MAX_ANSWER_ROWS);
    if (needed > 0) {
      int spare = Math.min(needed / 8, MOST_GROWTH_ROWS) + SPARE_ROWS;
      return Optional.of(new AnnouncedSize(needed + spare, bytes));
    }
    int length = Math.min(cause.getAnswerBytes(), Engine.MAX_ANSWER_BYTES);
    return length > 0
        ? Optional.of(new AnnouncedSize(rows, length + length / 8))
        : Optional.empty();
  }
}
