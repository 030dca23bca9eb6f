/** Formats with one record on each line: Zeek, Suricata, netfilter, pf and blocklists. */
package org.muster.data.ingest.lines;
