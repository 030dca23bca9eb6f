package org.muster.ingest.files;

import com.google.common.base.Ascii;
import java.util.List;
import org.muster.ingest.lines.AsaParser;
import org.muster.ingest.lines.BlocklistParser;
import org.muster.ingest.lines.FortiGateParser;
import org.muster.ingest.lines.JsonLinesParser;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.MikroTikParser;
import org.muster.ingest.lines.NetfilterParser;
import org.muster.ingest.lines.NfdumpParser;
import org.muster.ingest.lines.PaloAltoParser;
import org.muster.ingest.lines.PfParser;
import org.muster.ingest.lines.ProxmoxParser;
import org.muster.ingest.lines.SuricataParser;
import org.muster.ingest.lines.ZeekParser;
import org.muster.ingest.progress.Offer;

/** The formats of logs that a site can feed in. */
public enum LogFormat {
  ZEEK,
  SURICATA,
  NETFILTER,
  PF,
  ASA,
  FORTIGATE,
  MIKROTIK,
  PROXMOX,
  PALOALTO,
  BLOCKLIST,
  /** NetFlow v5, v9 or IPFIX messages, raw or in a pcap file. */
  NETFLOW,
  /** sFlow v5 datagrams, raw or in a pcap file. */
  SFLOW,
  /** The CSV or JSON that nfdump prints. */
  NFDUMP,
  /** In the common schema, where the header tells which table, or with a mapping of columns. */
  CSV,
  PARQUET,
  JSONL,
  /** The flow logs of an AWS VPC, as text or Parquet. */
  AWS_VPC;

  /** Returns the format with this name, or with another name that it is commonly known by. */
  public static LogFormat named(String name) {
    return switch (Ascii.toLowerCase(name)) {
      case "zeek" -> ZEEK;
      case "suricata", "eve" -> SURICATA;
      case "netfilter", "iptables", "nftables", "ufw" -> NETFILTER;
      case "pf", "filterlog" -> PF;
      case "asa", "cisco-asa" -> ASA;
      case "fortigate" -> FORTIGATE;
      case "mikrotik", "routeros" -> MIKROTIK;
      case "proxmox" -> PROXMOX;
      case "paloalto", "panos" -> PALOALTO;
      case "blocklist", "netset", "drop" -> BLOCKLIST;
      case "netflow", "ipfix" -> NETFLOW;
      case "sflow" -> SFLOW;
      case "nfdump" -> NFDUMP;
      case "csv", "tsv" -> CSV;
      case "jsonl", "ndjson" -> JSONL;
      case "aws-vpc" -> AWS_VPC;
      case "parquet" -> PARQUET;
      default ->
          throw new IllegalArgumentException(
              "The format '" + name + "' is not one of " + List.of(values()));
    };
  }

  /** Whether it is a log of lines, which can be followed as it grows or be sent by syslog. */
  public boolean isLineLog() {
    return switch (this) {
      case ZEEK, SURICATA, NETFILTER, PF, ASA, FORTIGATE, MIKROTIK, PROXMOX, PALOALTO -> true;
      case BLOCKLIST, NETFLOW, SFLOW, NFDUMP, CSV, PARQUET, JSONL, AWS_VPC -> false;
    };
  }

  /** Whether each line stands by itself, so that the log can be followed or shipped in pieces. */
  public boolean hasARecordToALine() {
    return isLineLog() || this == JSONL;
  }

  /**
   * Names the logs that a file of this format can be the same as. The lines of several devices may
   * share a file, and are different logs. A table is one log, whichever format reads it.
   */
  public String kindOfLog() {
    return isLineLog() ? toString() : Offer.TABLES;
  }

  /** Names the fields that give a record its time; empty if no other reading could take others. */
  public String timeFields(LineOptions options) {
    if (this == NFDUMP || this == AWS_VPC) {
      return this + " " + options.columns().timeFields();
    }
    return isTable() ? options.columns().timeFields() : "";
  }

  /** Whether exporters send it as binary UDP datagrams. */
  public boolean isDatagrams() {
    return this == NETFLOW || this == SFLOW;
  }

  /** Whether it is a table of named fields, to which a mapping of columns can apply. */
  public boolean isTable() {
    return this == CSV || this == PARQUET || this == JSONL || this == AWS_VPC;
  }

  /** A parser for one file or stream of lines. */
  public LineParser newParser(String fileName, LineOptions options) {
    return switch (this) {
      case ZEEK -> new ZeekParser(fileName, options.live());
      case SURICATA -> new SuricataParser();
      case NETFILTER -> new NetfilterParser(options);
      case PF -> new PfParser(options);
      case BLOCKLIST -> new BlocklistParser(fileName);
      case ASA -> new AsaParser(options);
      case FORTIGATE -> new FortiGateParser(options);
      case MIKROTIK -> new MikroTikParser(options);
      case PROXMOX -> new ProxmoxParser(options);
      case PALOALTO -> new PaloAltoParser(options);
      case NFDUMP -> new NfdumpParser(options);
      case JSONL -> new JsonLinesParser(options);
      case NETFLOW, SFLOW, CSV, PARQUET, AWS_VPC ->
          throw new IllegalStateException(this + " is not in lines");
    };
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name()).replace('_', '-');
  }
}
