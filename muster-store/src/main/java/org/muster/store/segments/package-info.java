/**
 * How logs lie on disk: their columns, the sorted segments of old rows, and the summaries and
 * indexes of those.
 */
package org.muster.store.segments;
