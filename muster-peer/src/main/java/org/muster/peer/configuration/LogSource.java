package org.muster.peer.configuration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpNetwork;
import org.muster.ingest.ExporterSettings;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.sources.FollowedPath;

/** One place that logs come from. See docs/ingest.md. */
public record LogSource(
    @Comment(
            "zeek, suricata, netfilter, pf, asa, fortigate, mikrotik, proxmox, paloalto, jsonl, blocklist, netflow or sflow.")
        String format,
    @Comment(
            "A file to follow, a pattern such as /var/log/fw/*.log, or a blocklist to reload when it changes ...")
        @Nullable Path path,
    @Comment(
            "... or where to listen: UDP for netflow and sflow, syslog over UDP and TCP for the others.")
        @Nullable HostAndPort listen,
    @Comment("The networks that may send. It is needed unless listen is a loopback address.")
        @Nullable List<String> allow,
    @Comment("For syslog times that have none, as in Europe/Paris. Default: this machine's.")
        @Nullable String timeZone,
    @Comment("Set to hosts if the word after a syslog line's time is always a host's name.")
        @Nullable String header,
    @Comment("For firewall lines whose prefix names no verdict. Default: report them.")
        @Nullable String defaultAction,
    @Comment(
            "For a followed file whose very lines another device may write: a name for its device.")
        @Nullable String device,
    @Comment("For jsonl: each column's field, as in { ts = \"time\", src_ip = \"source.ip\" }.")
        @Nullable Map<String, String> map,
    @Comment("For a blocklist, in place of a path: where to fetch it.") @Nullable String url,
    @Comment("How often to fetch it. Default: 60.") @Nullable Integer refreshMinutes,
    @Comment("For syslog over TLS alone: the certificate chain, in PEM.")
        @Nullable Path tlsCertificate,
    @Comment("Its private key, as PKCS #8 in PEM.") @Nullable Path tlsKey,
    @Comment(
            "Senders must have a certificate that one in this file has signed. Default: none is asked for.")
        @Nullable Path tlsClientCa,
    @Comment("For netflow: what an exporter leaves out. muster status says when one is needed.")
        @Nullable List<Exporter> exporters) {
  /** A section {@code [[sources.exporters]]}. See {@link ExporterSettings}. */
  public record Exporter(
      @Comment("The address from which it sends.") String address,
      @Comment("What elements 23 and 24 are: reply, repeat or same_flow.")
          @Nullable String outCounters,
      @Comment("The rate of flows for which it gives none, or none.") @Nullable String sampling,
      @Comment("Whether all the ports of its address are one device's.")
          @Nullable Boolean oneDevice,
      @Comment("Set to export if it sends no boot time, and each flow as that ends.")
          @Nullable String times,
      @Comment("Whether all reports of one flow have the same start.")
          @Nullable Boolean exactStarts) {
    public Exporter {
      checkArgument(
          address != null && InetAddresses.isInetAddress(address),
          "Give each exporter its address, as in 192.0.2.1");
    }
  }

  public LogSource {
    checkArgument(format != null, "Give each source a format");
    LogFormat known = LogFormat.named(format);
    checkArgument(
        Stream.of(path, listen, url).filter(Objects::nonNull).count() == 1,
        "Give each source either path or listen, or a blocklist a url");
    checkArgument(
        url == null || (known == LogFormat.BLOCKLIST && SiteConfiguration.isWebUrl(url)),
        "Only a blocklist has a url, which must look like https://feeds.example.org/drop.txt, without a user or password");
    checkArgument(
        refreshMinutes == null || (url != null && refreshMinutes > 0),
        "refresh_minutes needs a url, and must be above 0");
    checkArgument(
        listen == null
            ? known.hasARecordToALine() || known == LogFormat.BLOCKLIST
            : known.isLineLog() || known.isDatagrams(),
        "The format %s cannot have a %s; `muster import` loads such files",
        format,
        path == null ? "listening address" : "path");
    checkArgument(
        path == null
            || !FollowedPath.isPattern(
                known == LogFormat.BLOCKLIST ? path : path.resolveSibling("")),
        "Only the name of a followed file can be a pattern, and not its folder or a blocklist");
    checkArgument(
        (tlsCertificate == null) == (tlsKey == null) && (tlsClientCa == null || tlsKey != null),
        "Give both tls_certificate and tls_key");
    checkArgument(
        tlsKey == null || (listen != null && known.isLineLog()), "Only syslog can come over TLS");
    if (map != null) {
      checkArgument(known.isTable(), "Only the format jsonl takes a map");
      var _ = ColumnMapping.of(map);
    }
    checkArgument(
        timeZone == null || ZoneId.getAvailableZoneIds().contains(timeZone),
        "There is no time zone %s",
        timeZone);
    checkArgument(
        defaultAction == null || FirewallEvent.ACTIONS.contains(defaultAction),
        "The default action must be one of %s",
        FirewallEvent.ACTIONS);
    if (allow != null) {
      allow.forEach(IpNetwork::parse);
    }
    checkArgument(
        listen == null
            || (allow != null && !allow.isEmpty())
            || tlsClientCa != null
            || isLoopback(listen),
        "Anyone who can reach %s could write rows. List its senders' networks, as in allow = [\"10.0.0.0/24\"]",
        listen);
    checkArgument(
        exporters == null || known == LogFormat.NETFLOW, "Only the format netflow has exporters");
    var _ = settings(LateLines.STORED, header, exporters);
  }

  private static boolean isLoopback(HostAndPort listen) {
    InetAddress host = SiteConfiguration.socket(listen).getAddress();
    return host != null && host.isLoopbackAddress();
  }

  private static SenderSettings settings(
      LateLines late, @Nullable String header, @Nullable List<Exporter> exporters) {
    Map<String, ExporterSettings> byAddress = new HashMap<>();
    for (Exporter each : exporters == null ? List.<Exporter>of() : exporters) {
      checkArgument(each != null, "Each of the exporters must be a section");
      ExporterSettings twin =
          byAddress.put(
              InetAddresses.forString(each.address()).getHostAddress(),
              ExporterSettings.parse(
                  each.outCounters(),
                  each.sampling(),
                  each.oneDevice(),
                  each.times(),
                  each.exactStarts()));
      checkArgument(twin == null, "The exporter %s has two sections", each.address());
    }
    return new SenderSettings(late, header, byAddress);
  }

  public SenderSettings senders() {
    LateLines unstated = listen != null ? LateLines.HELD : LateLines.IN_A_FILE;
    return settings(timeZone == null ? unstated : LateLines.STORED, header, exporters);
  }

  /** A source with a path or a listening address, and no setting but its senders' networks. */
  public static LogSource plain(
      String format,
      @Nullable Path path,
      @Nullable HostAndPort listen,
      @Nullable List<String> allow) {
    return new LogSource(
        format, path, listen, allow, null, null, null, null, null, null, null, null, null, null,
        null);
  }

  public List<IpNetwork> allowed() {
    return allow == null ? List.of() : allow.stream().map(IpNetwork::parse).toList();
  }
}
