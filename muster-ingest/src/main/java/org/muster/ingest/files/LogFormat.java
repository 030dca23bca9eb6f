package org.muster.ingest.files;

import com.google.common.base.Ascii;
import java.util.List;
import org.muster.ingest.lines.BlocklistParser;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.lines.LineParser;
import org.muster.ingest.lines.NetfilterParser;
import org.muster.ingest.lines.PfParser;
import org.muster.ingest.lines.SuricataParser;
import org.muster.ingest.lines.ZeekParser;

/** The formats of logs that a site can feed in. */
public enum LogFormat {
  ZEEK,
  SURICATA,
  NETFILTER,
  PF,
  BLOCKLIST,
  /** Raw NetFlow v5, v9 or IPFIX messages. */
  NETFLOW,
  /** In the common schema; the header tells which table. */
  CSV,
  PARQUET;

  /** Returns the format with this name, or with another name that it is commonly known by. */
  public static LogFormat named(String name) {
    return switch (Ascii.toLowerCase(name)) {
      case "zeek" -> ZEEK;
      case "suricata", "eve" -> SURICATA;
      case "netfilter", "iptables", "nftables", "ufw" -> NETFILTER;
      case "pf", "filterlog" -> PF;
      case "blocklist", "netset", "drop" -> BLOCKLIST;
      case "netflow", "ipfix" -> NETFLOW;
      case "csv" -> CSV;
      case "parquet" -> PARQUET;
      default ->
          throw new IllegalArgumentException(
              "The format '" + name + "' is not one of " + List.of(values()));
    };
  }

  /** Whether it is a log of lines, which can be followed as it grows or be sent by syslog. */
  public boolean isLineLog() {
    return switch (this) {
      case ZEEK, SURICATA, NETFILTER, PF -> true;
      case BLOCKLIST, NETFLOW, CSV, PARQUET -> false;
    };
  }

  /** A parser for one file or stream of lines. */
  public LineParser newParser(String fileName, LineOptions options) {
    return switch (this) {
      case ZEEK -> new ZeekParser(fileName);
      case SURICATA -> new SuricataParser();
      case NETFILTER -> new NetfilterParser(options);
      case PF -> new PfParser(options);
      case BLOCKLIST -> new BlocklistParser(fileName);
      case NETFLOW, CSV, PARQUET -> throw new IllegalStateException(this + " is not in lines");
    };
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
