/** Binary input: reads that check their bounds, the headers of IP packets, and pcap files. */
package org.muster.ingest.packets;
