/**
 * Reads many sorted batches as one, in bounded room.
 *
 * <p>Every batch is sorted, by its exchange's keys first. A cell's batches are read side by side,
 * and merged one range of keys at a time, which is dealt and packed at once. No batch claims to be
 * sorted: readers check, and start again from sorted copies if one is not.
 */
package org.muster.engine.rows.merging;
