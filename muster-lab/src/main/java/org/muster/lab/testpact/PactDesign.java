package org.muster.lab.testpact;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Everything that defines a test pact, except its addresses.
 *
 * @param seed gives every key and token
 * @param logs null for sites that start empty
 * @param network null for links as quick as the machine's
 * @param javaOptions for each peer process, after the usual ones
 * @param defaultPolicy whether each site has the policy that a real one gets, instead of no limits
 * @param olderEvery one process in so many runs an older plan version; 0 for none
 */
public record PactDesign(
    String seed,
    Enrolment enrolment,
    int sitesPerProcess,
    boolean addressPerSite,
    @Nullable LogDesign logs,
    @Nullable Network network,
    List<String> javaOptions,
    boolean defaultPolicy,
    int olderEvery) {
  public static final double DEFAULT_SCALE = 0.01;

  /**
   * A wide-area network, which the peers emulate.
   *
   * @param thinEvery one site in so many is limited to {@code thinMegabits} each way; 0 for none
   * @param thinVictim whether the first flooded site is limited too
   */
  public record Network(
      int minRoundTripMillis,
      int maxRoundTripMillis,
      int thinEvery,
      int thinMegabits,
      boolean thinVictim) {
    /** The network of the target load. */
    public static final Network WIDE_AREA = new Network(30, 250, 5, 20, false);

    public boolean isThin(int site) {
      return thinEvery > 0
          && (site % thinEvery == thinEvery - 1
              || (thinVictim && site == LogDesign.FIRST_FLOODED_SITE));
    }

    public Network withThinVictim() {
      return new Network(minRoundTripMillis, maxRoundTripMillis, thinEvery, thinMegabits, true);
    }
  }

  public PactDesign {
    checkArgument(sitesPerProcess >= 1, "A process needs one site at least.");
  }

  /** Empty sites, one to a process, with fresh keys and few founders. */
  public static PactDesign of(int sites) {
    return new PactDesign(
        UUID.randomUUID().toString(),
        Enrolment.withFewFounders(sites),
        1,
        false,
        null,
        null,
        List.of(),
        false,
        0);
  }

  /** How many sites the pact starts with. */
  public int sites() {
    return enrolment.sites();
  }

  public PactDesign withFounders(int count) {
    return with(new Enrolment(sites(), count, enrolment.cellSize()));
  }

  public PactDesign withCellSize(int sites) {
    return with(new Enrolment(sites(), enrolment.founders(), sites));
  }

  private PactDesign with(Enrolment changed) {
    return new PactDesign(
        seed,
        changed,
        sitesPerProcess,
        addressPerSite,
        logs,
        network,
        javaOptions,
        defaultPolicy,
        olderEvery);
  }

  public PactDesign withSitesPerProcess(int count) {
    return new PactDesign(
        seed,
        enrolment,
        count,
        addressPerSite,
        logs,
        network,
        javaOptions,
        defaultPolicy,
        olderEvery);
  }

  public PactDesign withAddressPerSite(boolean wanted) {
    return new PactDesign(
        seed,
        enrolment,
        sitesPerProcess,
        wanted,
        logs,
        network,
        javaOptions,
        defaultPolicy,
        olderEvery);
  }

  public PactDesign withLogs(LogDesign scenario) {
    return new PactDesign(
        seed,
        enrolment,
        sitesPerProcess,
        addressPerSite,
        scenario,
        network,
        javaOptions,
        defaultPolicy,
        olderEvery);
  }

  /** Half an hour of history that ends now, and live logs from then on. */
  public PactDesign withLogs(double scale) {
    return withLogs(scale, null);
  }

  /** Adds the same logs, with two-way traffic unless {@code twoWay} is null. */
  public PactDesign withLogs(double scale, LogDesign.@Nullable TwoWay twoWay) {
    return withLogs(new LogDesign(1, scale, System.currentTimeMillis(), 30, twoWay));
  }

  public PactDesign withNetwork(Network emulated) {
    return new PactDesign(
        seed,
        enrolment,
        sitesPerProcess,
        addressPerSite,
        logs,
        emulated,
        javaOptions,
        defaultPolicy,
        olderEvery);
  }

  public PactDesign withJavaOptions(List<String> options) {
    return new PactDesign(
        seed,
        enrolment,
        sitesPerProcess,
        addressPerSite,
        logs,
        network,
        options,
        defaultPolicy,
        olderEvery);
  }

  public PactDesign withDefaultPolicy(boolean wanted) {
    return new PactDesign(
        seed,
        enrolment,
        sitesPerProcess,
        addressPerSite,
        logs,
        network,
        javaOptions,
        wanted,
        olderEvery);
  }

  public PactDesign withOlderEvery(int processes) {
    return new PactDesign(
        seed,
        enrolment,
        sitesPerProcess,
        addressPerSite,
        logs,
        network,
        javaOptions,
        defaultPolicy,
        processes);
  }

  /** Whether this one of the first sites runs an older plan version. */
  public boolean runsOlderVersion(int siteNumber) {
    return olderEvery > 0 && siteNumber / sitesPerProcess % olderEvery == olderEvery - 1;
  }

  /** Returns the limit on a site's link, or 0 if it has none. */
  int limitMegabits(int siteNumber) {
    return network != null && network.isThin(siteNumber) ? network.thinMegabits() : 0;
  }
}
