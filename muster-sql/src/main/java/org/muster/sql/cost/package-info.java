/**
 * Estimates what a finished plan will cost the pact. The asking site knows only its own logs, so
 * {@link org.muster.sql.cost.CostEstimator} takes the plan through a sample of those, and
 * extrapolates to the other sites. An estimate steers choices and warnings, and never a result.
 */
package org.muster.sql.cost;
