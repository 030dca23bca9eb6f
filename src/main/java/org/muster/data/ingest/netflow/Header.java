package org.muster.data.ingest.netflow;

/**
 * What a message says about all its records.
 *
 * @param uptimeMillis the exporter's counter when it sent the message; IPFIX has none
 */
record Header(Exporter exporter, long exportMillis, long uptimeMillis) {}
