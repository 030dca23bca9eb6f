/** Formats with one record on each line: Zeek, Suricata, netfilter, pf and blocklists. */
package org.muster.ingest.lines;
