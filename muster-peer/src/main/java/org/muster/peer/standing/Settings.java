package org.muster.peer.standing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an analyst has chosen for a standing question.
 *
 * @param name the saved question to ask
 * @param analyst in whose name it is asked
 * @param lifetimeMillis how long it lasts from each renewal, or {@link #FOR_EVER}
 * @param keyColumns the columns that identify a row, or none to choose them by the question and
 *     their types
 * @param onlyNew whether to ignore changes in the other columns
 * @param isLocal whether its question is for the site's own logs. That never changes, since its
 *     events hold real addresses
 */
record Settings(
    String name,
    String analyst,
    long everyMillis,
    long lifetimeMillis,
    @Nullable Webhook webhook,
    List<String> keyColumns,
    boolean onlyNew,
    boolean isLocal) {
  static final long FOR_EVER = 0;
}
