/** What the real planner and engine spend on a load's questions, and how that is measured. */
@NullMarked
package org.muster.lab.simulation.costs;

import org.jspecify.annotations.NullMarked;
