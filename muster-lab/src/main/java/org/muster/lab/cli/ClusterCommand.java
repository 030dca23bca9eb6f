package org.muster.lab.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.testkit.synthetic.LogDesign;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "cluster", description = "Run a test pact on this machine.")
public final class ClusterCommand {
  static final class Folder {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "<folder>",
        description = "Holds the pact. Its cluster.json says how to reach each site.")
    private Path path;
  }

  static final class Design {
    @Option(names = "--sites", required = true, description = "How many sites the pact has.")
    private int sites;

    @Option(
        names = "--founders",
        paramLabel = "<sites>",
        description = "How many of them the charter names. The rest are admitted. Default: all.")
    private @Nullable Integer founders;

    @Option(
        names = "--cell-size",
        paramLabel = "<sites>",
        description =
            "Make cells this large, as in a larger pact: 47 at 3,000 sites. Default: the square root.")
    private int cellSize;

    // Gives a pact that holds only what is sent to it. It is off so that a first question has rows.
    // Turn it on to load logs of your own. The gain was not measured. See
    // journal/builds-and-test-pacts.md.
    @Option(names = "--empty", description = "No synthetic logs.")
    private boolean empty;

    @Option(
        names = "--scale",
        description = "Of the synthetic logs; 1 is full size. Default: ${DEFAULT-VALUE}.")
    private double scale = PactDesign.DEFAULT_SCALE;

    @Option(
        names = "--history-gigabytes",
        paramLabel = "<size>",
        description = "Also give site-0000 this much of synthetic logs, over the last 7 days.")
    private double historyGigabytes;

    // Gives the cookbook something to find. It is off because the attack's load is defined on
    // inbound logs. Turn it on to try the cookbook or masking. The gain was not measured. See
    // journal/two-way-logs.md.
    @Option(
        names = "--two-way",
        description = "Synthetic logs in both directions, with attacks for the cookbook to find.")
    private boolean twoWay;

    @Option(
        names = "--flooded-sites",
        paramLabel = "<sites>",
        description = "Put this many sites, from site-0001 on, under a flood. Implies --two-way.")
    private int floodedSites;

    @Option(
        names = "--flood-sources",
        paramLabel = "<sources>",
        description = "Spoofed sources in 15 minutes, at any scale. Default: ${DEFAULT-VALUE}.")
    private int floodSources = 1_000_000;

    // Shows what real sites would decline or mask. It is off because load tests would use up the
    // hourly budgets. Turn it on to see whether a question suits a real pact. The gain was not
    // measured. See journal/site-rules.md.
    @Option(
        names = "--default-policy",
        description = "Give each site the policy that a real one gets, instead of no limits.")
    private boolean defaultPolicy;

    @Option(
        names = "--older-every",
        paramLabel = "<processes>",
        description = "Run one process in so many on an older plan version. Default: none.")
    private int olderEvery;

    @Option(names = "--per-process", paramLabel = "<sites>", description = "Default: 1.")
    private int perProcess = 1;

    // Lets a firewall cut off single peers. It is off because proxies and tunnels expect 127.0.0.1.
    // Turn it on to test partitions. The gain was not measured. See
    // journal/builds-and-test-pacts.md.
    @Option(
        names = "--address-per-site",
        description = "Give each peer a loopback address, so that a firewall can cut it off.")
    private boolean addressPerSite;

    // Brings out what only slow links show. It is off because it delays every answer, and the
    // emulation took 3% in one profile. Turn it on to test timeouts and latency. The gain was not
    // measured. See journal/links.md.
    @Option(
        names = "--wide-area",
        description = "Emulate round trips of 30 to 250 ms, and 20 Mbit/s at a fifth of the sites.")
    private boolean wideArea;

    @Option(names = "--java-option", paramLabel = "<option>", description = "For each peer's JVM.")
    private List<String> javaOptions = new ArrayList<>();

    PactDesign build() {
      PactDesign design =
          PactDesign.of(sites)
              .withFounders(requireNonNullElse(founders, sites))
              .withCellSize(cellSize)
              .withSitesPerProcess(perProcess)
              .withAddressPerSite(addressPerSite)
              .withDefaultPolicy(defaultPolicy)
              .withOlderEvery(olderEvery)
              .withJavaOptions(javaOptions);
      design = wideArea ? design.withNetwork(PactDesign.Network.WIDE_AREA) : design;
      LogDesign.TwoWay traffic = new LogDesign.TwoWay(floodedSites, floodSources);
      if (empty) {
        checkArgument(historyGigabytes == 0, "An empty pact can have no history.");
        return design;
      }
      design = design.withLogs(scale, twoWay || floodedSites > 0 ? traffic : null);
      return design.withLogs(requireNonNull(design.logs()).withLongHistory(historyGigabytes));
    }
  }

  @Spec private CommandSpec spec;

  @Command(description = "Found a pact, and return when all its sites are ready.")
  void up(@Mixin Folder folder, @Mixin Design options) throws IOException {
    PactDesign design;
    try {
      design = options.build();
    } catch (IllegalArgumentException wrong) {
      throw new ParameterException(spec.commandLine(), wrong.getMessage());
    }
    PactSite first = TestPact.found(folder.path, design).detached().start().site(0);
    PrintWriter out = spec.commandLine().getOut();
    out.printf("%,d sites are ready. %s/cluster.json lists them.%n", design.sites(), folder.path);
    out.printf(
        "Try: ./muster query --url %s --token %s 'SELECT count(*) FROM flows'%n",
        first.url(), first.token());
  }

  @Command(description = "Admit and start one more site, and return when it is ready.")
  void add(@Mixin Folder folder) throws IOException {
    PactSite site = TestPact.open(folder.path).detached().add();
    spec.commandLine().getOut().printf("%s is ready at %s.%n", site.site(), site.url());
  }

  @Command(description = "Stop every process of the pact. Its files stay.")
  void down(@Mixin Folder folder) throws IOException {
    TestPact.open(folder.path).close();
    spec.commandLine().getOut().println("The pact is down.");
  }
}
