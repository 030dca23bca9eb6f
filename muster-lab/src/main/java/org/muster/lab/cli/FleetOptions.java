package org.muster.lab.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.lab.bench.Profile;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.Hosts;
import org.muster.lab.testpact.PactDesign;
import org.muster.testkit.synthetic.LogDesign;
import picocli.CommandLine.Option;

/** What every machine of a test pact, and its client, must be told alike. */
final class FleetOptions {
  /** On one machine each process gets an address of its own, those that join too. */
  private static final int SPARE_ADDRESSES = 250;

  @Option(
      names = "--profile",
      defaultValue = "laptop",
      description =
          "laptop (the default), wide, deep, attack, hunt or corner. It gives the other options' defaults.")
  private Profile profile;

  @Option(names = "--sites", description = "How many sites the pact starts with.")
  private @Nullable Integer sites;

  @Option(names = "--per-process", description = "How many sites share a process.")
  private @Nullable Integer sitesPerProcess;

  @Option(
      names = "--cell-size",
      description = "Make cells this large, as in a larger pact: 47 at 3,000 sites.")
  private @Nullable Integer cellSize;

  @Option(names = "--scale", description = "1 is 300,000 flows in 15 minutes at the median site.")
  private @Nullable Double scale;

  @Option(
      names = "--history",
      defaultValue = "30",
      description = "Minutes of logs at the founding (30).")
  private int historyMinutes;

  @Option(
      names = "--history-gigabytes",
      description =
          "A week of logs at site-0000, and long-window questions in the attack's mix (deep: 50; 0 for neither).")
  private @Nullable Double historyGigabytes;

  // Shows what questions cost that reach past the logs in memory. It is off because the history
  // takes
  // long to write and to check. Turn it on to work on scans of the store. See
  // journal/the-corner.md.
  @Option(
      names = "--history-everywhere",
      description =
          "Give every site that week. The median site has --history-gigabytes, and the others from a fifth to five times that.")
  private boolean historyEverywhere;

  // Saves the cost of two batches a second at each site. It is off because a peer's own collectors
  // commit that often. Turn it on to compare with 0.3.0 or earlier. See
  // journal/committing-as-collectors-do.md.
  @Option(
      names = "--rare-commits",
      description =
          "Commit flows every 10 s and firewall rows every minute, as `wide` always does.")
  private boolean rareCommits;

  @Option(
      names = "--flooded-sites",
      description = "In the hunt: how many sites are under a flood (3; corner: 1).")
  private @Nullable Integer floodedSites;

  // Shows whether a victim whose link is full stays in the answers. It is off because the hunt's
  // first goals are set without it. Turn it on once those are met. See journal/the-corner.md.
  @Option(
      names = "--thin-victim",
      description = "Put site-0001, which is the first flooded site, on a link of 20 Mbit/s.")
  private boolean thinVictim;

  @Option(
      names = "--seed",
      description = "Gives the keys, logs, questions and faults (1; corner: 2027).")
  private @Nullable Long seed;

  // Saves the emulation's delays, and its work, which was 3% in one profile. It is off because
  // latencies would look better than between real sites. Turn it on if the machines really are far
  // apart. See journal/links.md.
  @Option(names = "--plain-links", description = "Add no delay, and limit no link.")
  private boolean plainLinks;

  @Option(
      names = "--hosts",
      description = "The machines that run `muster share`, such as rack0..99 or a,b,c.")
  private @Nullable String hosts;

  @Option(
      names = "--founded",
      paramLabel = "SECONDS",
      description = "With --hosts: when the pact was first started, as from `date +%%s`.")
  private @Nullable Long foundedSeconds;

  @Option(names = "--java-option", description = "For the peers' JVMs. May be repeated.")
  private List<String> javaOptions = new ArrayList<>();

  Profile profile() {
    return profile;
  }

  boolean hasHosts() {
    return hosts != null;
  }

  List<String> javaOptions() {
    return javaOptions;
  }

  Fleet fleet() throws IOException {
    return fleet(profile.sites(), profile.sitesPerProcess(), profile.cellSize());
  }

  Fleet fleet(int usualSites, int usualSitesPerProcess, int usualCellSize) throws IOException {
    int founders = requireNonNullElse(sites, usualSites);
    int together = requireNonNullElse(sitesPerProcess, usualSitesPerProcess);
    if (founders < 1 || together < 1) {
      throw new IOException("--sites and --per-process must be at least 1.");
    }
    if (thinVictim && plainLinks) {
      throw new IOException("--thin-victim limits a link, which --plain-links forbids.");
    }
    List<String> machines =
        hosts == null ? Hosts.loopback(founders / together + SPARE_ADDRESSES) : Hosts.parse(hosts);
    if (machines.isEmpty()) {
      throw new IOException("--hosts names no machine.");
    }
    return new Fleet(
        seed(),
        machines,
        founders,
        together,
        !plainLinks,
        requireNonNullElse(cellSize, usualCellSize));
  }

  /** With no logs, the sites start empty. */
  PactDesign design(Fleet fleet, @Nullable LogDesign logs) {
    PactDesign design = fleet.design(logs, javaOptions).withDefaultPolicy(profile.isHunt());
    return thinVictim ? design.withNetwork(PactDesign.Network.WIDE_AREA.withThinVictim()) : design;
  }

  private long seed() {
    return requireNonNullElse(seed, profile.seed());
  }

  LogDesign scenario() throws IOException {
    return scenario(profile.scale());
  }

  LogDesign scenario(double usualScale) throws IOException {
    if (hosts != null && foundedSeconds == null) {
      throw new IOException(
          "With --hosts, give every machine the same --founded, in seconds since 1970.");
    }
    double gigabytes = requireNonNullElse(historyGigabytes, profile.historyGigabytes());
    if (historyEverywhere && gigabytes == 0) {
      throw new IOException("--history-everywhere needs --history-gigabytes.");
    }
    long origin = foundedSeconds == null ? System.currentTimeMillis() : foundedSeconds * 1000;
    try {
      double size = requireNonNullElse(scale, usualScale);
      return new LogDesign(
          seed(),
          size,
          origin,
          historyMinutes,
          profile.twoWay(requireNonNullElse(floodedSites, profile.floodedSites()), size),
          gigabytes,
          historyEverywhere,
          profile.commitsEverySecond() && !rareCommits);
    } catch (IllegalArgumentException outOfRange) {
      throw new IOException(outOfRange.getMessage(), outOfRange);
    }
  }
}
