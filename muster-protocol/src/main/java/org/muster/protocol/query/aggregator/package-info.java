/**
 * The aggregator of a cell: it collects the sites' contributions, merges them into seals, and
 * pushes each seal's partitions to the reducers.
 */
package org.muster.protocol.query.aggregator;
