package org.muster.ingest.netflow;

/** The scope of template numbers: one observation domain of one sender, in one protocol. */
record Exporter(String sender, int version, int domain) {
  static final int NETFLOW_V9 = 9;
  static final int IPFIX = 10;

  boolean isIpfix() {
    return version == IPFIX;
  }
}
