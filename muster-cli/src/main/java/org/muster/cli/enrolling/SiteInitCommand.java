package org.muster.cli.enrolling;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.SiteDetails;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.enrolment.NewSite;
import org.muster.peer.enrolment.RecordText;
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

  @Option(names = "--kind", required = true, description = "university, hospital, isp, or another short word, such as cert.")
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
      description = "For all that the peer stores. Default: FOLDER/state.")
  private @Nullable Path stateFolder;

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
    Path state = stateFolder == null ? Path.of("state") : stateFolder.toAbsolutePath();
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
            RecordText.of(site.writeInto(folder)), folder.resolve("muster.toml"), name);
    if (site.networks().isEmpty()) {
      spec.commandLine()
          .getOut()
          .println(
              "No networks were given, so this site's own hosts will not be masked, and rows will"
                  + " have a direction only where a log states it. Set `networks` in muster.toml.");
    }
    return ExitCode.OK;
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
