package org.muster.store.batches;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * How far a source has been read. It is committed together with the rows up to there, so a reader
 * that resumes from it after a crash neither skips nor repeats any.
 *
 * @param position whatever the source needs to find its place again
 * @param replaces for a source with several readers, the {@link #digest} of the position that the
 *     reader started from. The batch is refused if the source has another by now
 */
public record Bookmark(String source, String position, @Nullable String replaces) {
  /** Is added to the bookmark of a blocklist that is not stored, since it was withdrawn. */
  public static final String KEPT_OUT = " withdrawn";

  /** Names the bookmark by which a blocklist says which batch it was copied from. */
  public static final String COPIED_LIST = "copied blocklist";

  public Bookmark(String source, String position) {
    this(source, position, null);
  }

  /** Ends the position of a blocklist, some of whose lines could not be read. */
  public static final String INCOMPLETE_LIST = " incomplete";

  /** Ends that of one whose last address may have lost a digit, and which lacks nothing else. */
  public static final String POSSIBLY_CUT_LIST = " possibly cut";

  public static final String INTACT = "intact ";

  /** Returns the name under which a store gives a source's position before any withdrawn batch. */
  public static String intactPartOf(String source) {
    return INTACT + source;
  }

  /** A source without a position counts as having the empty one. */
  public static String digest(String position) {
    return Hashing.sha256().hashString(position, UTF_8).toString();
  }
}
