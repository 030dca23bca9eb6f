/**
 * What the store remembers of shippers' records and of running totals, so that neither is counted
 * twice.
 */
package org.muster.store.repeats;
