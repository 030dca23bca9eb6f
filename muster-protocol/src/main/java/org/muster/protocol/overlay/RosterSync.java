package org.muster.protocol.overlay;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;

/**
 * Settles a difference between two rosters at once. A name that another member mentions proves
 * nothing, but the stewards' signed records behind it do.
 */
public interface RosterSync {
  /**
   * Learns all that the site's roster holds. {@code done} hears false if the site failed to tell.
   */
  void learnFrom(String site, Consumer<Boolean> done);

  /**
   * Learns of every site that has become ready by now. It tries until a majority has answered, and
   * only then runs the task.
   */
  Cancellable learnOfReadySites(Runnable done);

  /** Learns records that the site has sent. {@code done} hears false if any is not genuine. */
  void learn(String site, List<SiteRecords> records, Consumer<Boolean> done);
}
