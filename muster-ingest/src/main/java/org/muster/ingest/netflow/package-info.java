/**
 * Decodes NetFlow v5, NetFlow v9 (RFC 3954) and IPFIX (RFC 7011).
 *
 * <p>Datagrams are unauthenticated, so every length is checked, and templates and data that waits
 * for its template are kept within bounds. Counters are stored as sent, never scaled up by a
 * sampling rate.
 */
package org.muster.ingest.netflow;
