/**
 * Sources that feed a running peer: followed files, a NetFlow collector, syslog, and blocklists
 * that are reloaded when they change. {@link org.muster.ingest.sources.Sources} starts and stops
 * them. Each has its own threads, so a stuck one holds up no other.
 */
package org.muster.ingest.sources;
