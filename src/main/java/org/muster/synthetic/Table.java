package org.muster.synthetic;

/** The tables that a site ingests. */
public enum Table {
  FLOWS,
  FIREWALL,
  BLOCKLIST
}
