/**
 * Records what a peer has done, for its operator: Prometheus metrics, and a log line for each
 * query.
 *
 * <p>{@link org.muster.peer.metrics.PeerMetrics} is the entry point. It measures queries,
 * contributions and batches by wrapping the objects that handle them, so no other module depends on
 * the Prometheus client library.
 */
package org.muster.peer.metrics;
