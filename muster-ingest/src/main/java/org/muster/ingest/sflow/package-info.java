/** The decoder of sFlow version 5, in which switches export samples of the packets they forward. */
package org.muster.ingest.sflow;
