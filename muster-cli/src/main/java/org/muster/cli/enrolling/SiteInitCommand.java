package org.muster.cli.enrolling;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.cli.options.Installation;
import org.muster.core.roster.Charter;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.Stewards;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.configuration.LogSource;
import org.muster.peer.configuration.Ownership;
import org.muster.peer.enrolment.NewSite;
import org.muster.peer.enrolment.PublicFiles;
import org.muster.peer.enrolment.RecordText;
import org.muster.peer.enrolment.SiteFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Make a site's key, its operator's token and its configuration.",
    sortOptions = false)
final class SiteInitCommand implements Callable<Integer> {
  private static final String ADDRESS = "HOST:PORT";

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FOLDER", description = "Where the files go, such as /etc/muster.")
  private Path folder;

  @Option(names = "--name", required = true, description = "The site's name in the pact, for good.")
  private String name;

  @Option(
      names = "--kind",
      required = true,
      description = "university, hospital, isp, or another short word, such as cert.")
  private String kind;

  @Option(names = "--region", required = true, description = "A short word, such as eu.")
  private String region;

  @Option(
      names = "--address",
      required = true,
      paramLabel = ADDRESS,
      description = "Where other sites dial this one.")
  private String address;

  @Option(
      names = {"--networks", "--network"},
      paramLabel = "CIDR",
      description =
          "The site's own, whose hosts are masked, with commas between. Asked for if left out.")
  private List<String> networks = new ArrayList<>();

  @Option(
      names = "--listen",
      paramLabel = ADDRESS,
      description = "Where the peer listens for them. Default: the address.")
  private @Nullable String listen;

  @Option(
      names = "--api",
      paramLabel = ADDRESS,
      description = "For HTTP. Default: ${DEFAULT-VALUE}.")
  private String api = "127.0.0.1:8400";

  @Option(
      names = "--sql",
      paramLabel = ADDRESS,
      description = "For PostgreSQL clients. Default: ${DEFAULT-VALUE}.")
  private String sql = "127.0.0.1:5400";

  @Option(
      names = "--contact",
      paramLabel = ADDRESS,
      description =
          "A present member, from which to learn the roster. Name three. A founder needs none.")
  private List<String> contacts = new ArrayList<>();

  @Option(
      names = "--link-megabits",
      description = "From 100 up, the site also merges for others. Default: ${DEFAULT-VALUE}.")
  private int megabits = 100;

  @Option(
      names = "--state-dir",
      description =
          "For all that the peer stores. Default: FOLDER/state, or /var/lib/muster for /etc/muster.")
  private @Nullable Path stateFolder;

  @Option(
      names = "--follow",
      paramLabel = "FORMAT=FILE",
      description = "A log file to follow, as in zeek=/opt/zeek/logs/current/conn.log.")
  private List<String> followed = new ArrayList<>();

  @Option(
      names = "--collect",
      paramLabel = "FORMAT=HOST:PORT",
      description = "Where to listen for flows or syslog, as in netflow=0.0.0.0:2055.")
  private List<String> collected = new ArrayList<>();

  @Option(
      names = "--allow",
      split = ",",
      paramLabel = "NETWORK",
      description = "The networks that may send to --collect. Needed beyond loopback.")
  private @Nullable List<String> allowed;

  @Option(
      names = "--charter",
      paramLabel = "FILE",
      description =
          "The charter of the pact to join. It is copied to FOLDER, and a request to join is written.")
  private @Nullable Path charter;

  @Override
  public Integer call() throws IOException {
    SiteDetails details =
        SiteDetails.newBuilder()
            .setSite(name)
            .setKind(kind)
            .setRegion(region)
            .setAddress(address)
            .setLinkMegabits(megabits)
            .build();
    Path state = stateFolder == null ? usualStateFolder() : stateFolder.toAbsolutePath();
    Optional<Charter> pact = pactToJoin();
    NewSite site =
        new NewSite(
            details,
            state,
            parse(listen == null ? address : listen),
            parse(api),
            parse(sql),
            contacts,
            ownNetworks());
    spec.commandLine()
        .getOut()
        .printf(
            "%s%nWrote %s. Keep site.key and token secret; %s.site is public.%n",
            RecordText.of(site.writeInto(folder, sources())), folder.resolve("muster.toml"), name);
    if (site.networks().isEmpty()) {
      spec.commandLine()
          .getOut()
          .println(
              "No networks were given. The peer will not start until muster.toml has `networks`, or"
                  + " `mask = false` under [policy], which shows this site's hosts as they are.");
    }
    if (pact.isPresent()) {
      PublicFiles.write(folder.resolve("charter"), pact.get());
      Ownership.inherit(folder.resolve("charter"));
      spec.commandLine().getOut().println(RecordText.of(pact.get(), Stewards.of(pact.get())));
      SiteCommand.writeRequest(
          new SiteFolder(folder.resolve("muster.toml")), false, spec.commandLine().getOut());
    }
    return ExitCode.OK;
  }

  private Path usualStateFolder() {
    return folder.toAbsolutePath().normalize().equals(Installation.CONFIGURATION_FOLDER)
        ? Installation.STATE_FOLDER
        : Path.of("state");
  }

  private Optional<Charter> pactToJoin() throws IOException {
    if (charter != null && contacts.isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "To join a pact, name some of its present members with --contact.");
    }
    return charter == null ? Optional.empty() : Optional.of(PublicFiles.charter(charter).charter());
  }

  private List<LogSource> sources() {
    List<LogSource> sources = new ArrayList<>();
    try {
      for (List<String> file : pairs(followed)) {
        sources.add(
            LogSource.plain(file.getFirst(), Path.of(file.getLast()).toAbsolutePath(), null, null));
      }
      for (List<String> port : pairs(collected)) {
        sources.add(LogSource.plain(port.getFirst(), null, parse(port.getLast()), allowed));
      }
    } catch (IllegalArgumentException mistake) {
      throw new ParameterException(spec.commandLine(), mistake.getMessage());
    }
    return sources;
  }

  private static List<List<String>> pairs(List<String> options) {
    List<List<String>> pairs =
        options.stream().map(Splitter.on('=').limit(2)::splitToList).toList();
    checkArgument(
        pairs.stream().allMatch(pair -> pair.size() == 2),
        "Begin each source with its format, as in zeek=conn.log.");
    return pairs;
  }

  @SuppressWarnings("SystemConsoleNull") // System.console() can be null again since JDK 25.
  private List<IpNetwork> ownNetworks() {
    Console console = System.console();
    if (!networks.isEmpty() || console == null || !console.isTerminal()) {
      try {
        return parseNetworks(String.join(",", networks));
      } catch (IllegalArgumentException malformed) {
        throw new ParameterException(spec.commandLine(), "--networks: " + malformed.getMessage());
      }
    }
    while (true) {
      String typed =
          console.readLine(
              "Hosts in this site's own networks are shown to the pact as pseudonyms.%n"
                  + "List them all, public and private, as in 192.0.2.0/24, 10.0.0.0/8: ");
      try {
        return typed == null ? List.of() : parseNetworks(typed);
      } catch (IllegalArgumentException malformed) {
        console.printf("%s.%n", malformed.getMessage());
      }
    }
  }

  private static List<IpNetwork> parseNetworks(String text) {
    return Splitter.onPattern("[,\\s]")
        .omitEmptyStrings()
        .splitToStream(text)
        .map(IpNetwork::parse)
        .toList();
  }

  private HostAndPort parse(String text) {
    try {
      HostAndPort parsed = HostAndPort.fromString(text);
      return HostAndPort.fromParts(parsed.getHost(), parsed.getPort());
    } catch (IllegalArgumentException | IllegalStateException malformed) {
      throw new ParameterException(
          spec.commandLine(), "'" + text + "' must be a host and a port, as in 192.0.2.1:7400.");
    }
  }
}
