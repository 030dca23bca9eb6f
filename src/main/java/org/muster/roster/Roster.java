package org.muster.roster;

import java.util.List;
import java.util.Optional;

/**
 * Who is a member, as far as one peer knows. Immutable: a change gives a new roster.
 *
 * <p>It says nothing of who is alive. It is the denominator of coverage, so a site that is down or
 * cut off stays in it.
 */
public interface Roster {
  /** Without the resigned and expelled, in unsigned order of ID. */
  List<Member> members();

  Optional<Member> find(String site);

  /** Whether the site is known to have resigned or been expelled. */
  boolean hasDeparted(String site);

  /** A few hundred bytes that stand for the members' names. Cheap: computed once. */
  List<Long> summary();

  /**
   * Includes every member that the roster with that summary lacks, and may include others. Empty,
   * and quick, when the two have the same members.
   */
  List<String> namesBeyond(List<Long> summary);
}
