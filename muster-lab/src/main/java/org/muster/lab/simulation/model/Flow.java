package org.muster.lab.simulation.model;

import org.muster.core.plan.Exchange.Distribution;

/** One exchange of a {@link ModelPlan}, and how many rows and bytes pass through it. */
interface Flow {
  /** The stage that sends the rows. */
  int stage();

  Distribution distribution();

  /** For stage 0. */
  Volume sentBy(ModelSite site);

  /** What a merge leaves of so many contributions. */
  Volume merged(Volume sum, long contributions);

  /** For later stages: what a partition sends on, if it has read this. */
  Volume survivors(Volume input);

  /** The weight of a batch, in a contribution or a seal, or once it has been dealt into a block. */
  long bytes(Volume rows, boolean dealt);
}
