/** Reads many sorted batches as one, in bounded room. */
package org.muster.engine.rows.merging;
