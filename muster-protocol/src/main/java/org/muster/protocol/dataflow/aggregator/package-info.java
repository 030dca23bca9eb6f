/**
 * An aggregator: it collects and seals one cell's contributions, and then reduces one partition.
 */
package org.muster.protocol.dataflow.aggregator;
