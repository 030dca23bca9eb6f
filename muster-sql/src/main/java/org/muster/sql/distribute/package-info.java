/**
 * Decides where each operator runs, puts exchanges between the places, and writes the result as the
 * stages of a plan. {@link org.muster.sql.distribute.Distributor} is the way in.
 */
package org.muster.sql.distribute;
