/** Rows on the wire: dealt to partitions, and packed into batches. */
package org.muster.engine.rows.packing;
