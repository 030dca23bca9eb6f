package org.muster.peer.configuration;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpNetwork;

/** All that an operator decides about one site. A setting that may be left out is nullable. */
public record SiteConfiguration(
    @Comment("This site's name in the pact.") String site,
    @Comment("All that the peer stores. Keep this file and the key outside it.") Path stateDir,
    @Comment("Where the process writes its ID.") @Nullable Path pidFile,
    @Comment(
            "This site's networks, as in [\"192.0.2.0/24\"]. They are masked, and give rows a direction. Required unless policy.mask is false.")
        @Nullable List<IpNetwork> networks,
    @Comment("Who this site is.") Identity identity,
    @Comment("Traffic with the other sites.") Links links,
    @Comment("HTTP, for this site's own analysts and log sources.") Api api,
    @Comment("PostgreSQL's protocol, with a token as the password.") @Nullable Sql sql,
    @Comment("What may leave this site. docs/policy.md gives the defaults.") @Nullable Rules policy,
    @Comment("How long flow and firewall records are kept.") @Nullable LogRetention retention,
    @Comment("Who owns an address, and where it is. See docs/lists.md.") @Nullable Context context,
    @Comment("Where logs come from. Repeat the section for each source; see docs/ingest.md.")
        @Nullable List<LogSource> sources) {

  private static final int AUDIT_MEGABYTES = 2048;

  /** The setting {@code policy.audit_megabytes}, or its default, in bytes. */
  public long auditBytes() {
    Integer chosen = policy == null ? null : policy.auditMegabytes();
    return (long) (chosen == null ? AUDIT_MEGABYTES : chosen) << 20;
  }

  /** The setting {@code networks}; empty if it is left out. */
  public List<IpNetwork> ownNetworks() {
    return networks == null ? List.of() : networks;
  }

  /** The setting {@code context.databases}; empty if it is left out. */
  public List<Path> contextDatabases() {
    return context == null || context.databases() == null ? List.of() : context.databases();
  }

  /** The section {@code [context]}. */
  public record Context(
      @Comment("MMDB files, as in [\"GeoLite2-ASN.mmdb\", \"GeoLite2-Country.mmdb\"].")
          @Nullable List<Path> databases) {}

  /** The files that prove membership. */
  public record Identity(
      @Comment("The site's private key. It never leaves this machine.") Path key,
      @Comment("The pact's charter, the same at every site.") Path charter,
      @Comment("The site's signed records, which `muster site` keeps. A founder needs none.")
          @Nullable Path admission) {
    /** Returns the folder of the few files that a peer keeps apart from its state. */
    public static Path marksBeside(Path key) {
      return key.resolveSibling(key.getFileName() + ".marks");
    }
  }

  /** The peer's end of its links. */
  public record Links(
      @Comment("Other sites dial the address in the roster, which must lead here.")
          HostAndPort listen,
      @Comment("The most to send each second, over all links.") @Nullable Integer uplinkMegabits,
      @Comment(
              "Members from which to learn the roster, when joining or after a lost disk. Name three.")
          @Nullable List<String> contacts) {
    public Links {
      checkArgument(uplinkMegabits == null || uplinkMegabits > 0, "The uplink must be above 0");
    }
  }

  /** The HTTP server. */
  public record Api(
      @Comment("A loopback address, unless there is TLS.") HostAndPort listen,
      @Comment("The SHA-256, in hexadecimal, of the operator's token, which has every right.")
          String tokenSha256,
      @Comment("The certificate chain for HTTPS and for PostgreSQL clients, in PEM.")
          @Nullable Path tlsCertificate,
      @Comment("Its private key, as PKCS #8 in PEM.") @Nullable Path tlsKey,
      // Saves setting up a certificate. It is off because anyone on the path could read the tokens.
      // Turn it on only if something else, such as a tunnel, encrypts that path. See
      // journal/off-by-default.md.
      @Comment("Set to true to let tokens cross a network that you trust without TLS.")
          @Nullable Boolean allowPlainText,
      @Comment("The URLs at or below which analysts' standing questions may call webhooks.")
          @Nullable List<String> webhooks) {
    public Api {
      checkArgument(
          (tlsCertificate == null) == (tlsKey == null), "Give both tls_certificate and tls_key");
      checkArgument(
          webhooks == null || webhooks.stream().allMatch(SiteConfiguration::isWebUrl),
          "Each of the webhooks must look like https://hooks.example.org/soc");
    }
  }

  /** The server for PostgreSQL clients. It shares the API's tokens and TLS. */
  public record Sql(@Comment("A loopback address, unless there is TLS.") HostAndPort listen) {}

  /** The section {@code [policy]}. See {@code org.muster.peer.policy.Policy}. */
  public record Rules(
      // No question is declined for what it would release, and hosts are not masked: from the
      // store, the flagship takes 18.5 to 19.8 ms unmasked and 48 to 50 ms masked. What dropping
      // the limits gains was not measured. It is off because any member could then copy the logs.
      // Turn it on for test pacts, or for logs that every member may read. The limits are in
      // journal/site-rules.md. See journal/masking.md.
      @Comment("Set to true to start from no limits at all, instead of the defaults.")
          @Nullable Boolean unlimited,
      @Comment("As in { \"firewall.rule\" = \"never\", \"flows.dst_ip\" = \"/24 /48\" }.")
          @Nullable Map<String, String> columns,
      @Comment("Whether hosts in `networks` are shown as pseudonyms. Default: unless unlimited.")
          @Nullable Boolean mask,
      @Comment(
              "Any of disclosed_rows, listed_addresses, disclosed_bytes, statistics_bytes, widespread_bytes, transit_bytes and work_millis.")
          @Nullable Map<String, Long> perQuery,
      @Comment("Those, or audit_bytes, for each asking site in an hour: { disclosed_rows = 500 }.")
          @Nullable Map<String, Long> perHour,
      @Comment("The most memory for work on this site's logs. Default: 512.")
          @Nullable Integer memoryMegabytes,
      @Comment("The most cores for long scans of the logs, at a low priority. Default: all.")
          @Nullable Integer scanCores,
      @Comment("How much of the audit log is kept. Default: 2048.")
          @Nullable Integer auditMegabytes) {
    public static final Rules STANDARD = new Rules(null, null, null, null, null, null, null, null);
    public static final Rules UNLIMITED = new Rules(true, null, null, null, null, null, null, null);

    public Rules {
      checkArgument(
          memoryMegabytes == null || memoryMegabytes >= 64, "Allow at least 64 MB of memory");
      checkArgument(scanCores == null || scanCores >= 1, "Allow at least one core for scans");
      checkArgument(auditMegabytes == null || auditMegabytes > 0, "Keep some of the audit log");
    }
  }

  /** Returns whether the text is an HTTP or HTTPS URL with a host, and without a user. */
  public static boolean isWebUrl(String text) {
    try {
      URI url = new URI(text);
      return text.matches("https?://.*") && url.getHost() != null && url.getUserInfo() == null;
    } catch (URISyntaxException malformed) {
      return false;
    }
  }

  public static InetSocketAddress socket(HostAndPort address) {
    return new InetSocketAddress(address.getHost(), address.getPort());
  }
}
