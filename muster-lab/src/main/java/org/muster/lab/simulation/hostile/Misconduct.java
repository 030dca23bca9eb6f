package org.muster.lab.simulation.hostile;

/** What a {@link HostileMember} can try. */
public enum Misconduct {
  /** Poses as a relay, and tells each member that all the others are overloaded. */
  IMPERSONATION,
  /** As a witness, tells each site that it had once got further than its disk shows. */
  FALSE_NOTES,
  /** As a root, signs answers that invent snapshots, leave out members or break the terms. */
  FORGED_ANSWERS,
  /** As an aggregator, signs seals for sites of other cells, and for sites that do not exist. */
  FORGED_SEALS,
  /** Contributes in another site's name, without a signature, or with word of invented members. */
  FORGED_CONTRIBUTIONS,
  /** Signs, in its own name, rows that no log could have produced. */
  IMPOSSIBLE_ROWS,
  /** Gives the answer, seal or contribution of an earlier query. */
  REPLAYS,
  /** Passes other members' queries on to every site, and asks for their rows. */
  STOLEN_CONTRIBUTIONS,
  /** As a reducer, poses as the root, and tells each aggregator to push it all of a cell's rows. */
  STOLEN_BLOCKS,

  /**
   * As a reducer, pushes blocks to the other reducers under the names of the seals, and one of its
   * own that it does not sign for.
   */
  FORGED_BLOCKS,

  /** As a reducer, signs steps that did not read what was sent to it, and invents the rows. */
  FORGED_STEPS,
  /** As an aggregator, reducer, root or checker, computes wrong rows from the right inputs. */
  FALSIFIED_STEPS,
  /** Appoints itself as the root and the aggregator of its own query. */
  SELF_APPOINTMENT,
  /** Says in every role that the query has failed. */
  FALSE_FAILURES,
  /** Says that it is far behind, and as a root or keeper that the pact has no time or no sites. */
  FALSE_OVERLOAD,
  /** Backdates its own queries, to be first in every queue. */
  QUEUE_JUMPING
}
