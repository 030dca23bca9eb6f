package org.muster.ingest.netflow;

/**
 * What a message says about all its records.
 *
 * @param port the port that the message came from; 0 if it is not known
 * @param uptimeMillis the exporter's counter when it sent the message; IPFIX has none
 * @param sampling the sampling rate, which only version 5 gives here; 0 if it is not given
 */
record Header(
    Exporter exporter,
    int port,
    long exportMillis,
    long uptimeMillis,
    int sampling,
    int sequence,
    Numbering.Stretch stretch) {}
