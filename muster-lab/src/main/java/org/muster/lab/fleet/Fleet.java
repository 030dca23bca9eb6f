package org.muster.lab.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import com.google.common.net.HostAndPort;
import java.net.URI;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.client.MusterClient;
import org.muster.lab.testpact.Enrolment;
import org.muster.lab.testpact.Founding;
import org.muster.lab.testpact.PactDesign;
import org.muster.testkit.synthetic.LogDesign;

/**
 * Where the sites of a pact run. Processes are dealt to the hosts in turn. Those that the pact
 * starts with come first; later processes join while the pact runs.
 *
 * @param founders how many sites the pact starts with. The charter names only a few of them
 * @param cellSize about how many sites make a cell, or 0 for the usual number
 * @param emulatedLinks whether round trips take 30 to 250 ms, and a fifth of the links are thin
 */
public record Fleet(
    long seed,
    List<String> hosts,
    int founders,
    int sitesPerProcess,
    boolean emulatedLinks,
    int cellSize) {
  /** Ports stay below the range from which Linux picks the near ends of connections. */
  private static final int FIRST_PORT = 5500;

  private static final int PORTS_PER_SITE = 3;

  public Fleet {
    checkArgument(!hosts.isEmpty(), "Name at least one host.");
    checkArgument(
        founders > 0 && sitesPerProcess > 0, "A pact needs sites, and so does a process.");
  }

  /** With cells of the usual size. */
  public Fleet(
      long seed, List<String> hosts, int founders, int sitesPerProcess, boolean emulatedLinks) {
    this(seed, hosts, founders, sitesPerProcess, emulatedLinks, 0);
  }

  public Enrolment enrolment() {
    return new Enrolment(founders, Enrolment.withFewFounders(founders).founders(), cellSize);
  }

  public int foundingProcesses() {
    return Math.ceilDiv(founders, sitesPerProcess);
  }

  public BitSet founderSites() {
    BitSet sites = new BitSet();
    sites.set(0, founders);
    return sites;
  }

  public IntStream sitesOf(int process) {
    if (process < foundingProcesses()) {
      int first = process * sitesPerProcess;
      return IntStream.range(first, Math.min(founders, first + sitesPerProcess));
    }
    int first = founders + (process - foundingProcesses()) * sitesPerProcess;
    return IntStream.range(first, first + sitesPerProcess);
  }

  public int processOf(int site) {
    return site < founders
        ? site / sitesPerProcess
        : foundingProcesses() + (site - founders) / sitesPerProcess;
  }

  /** The place in {@link #hosts} of the machine that runs a process. */
  public int machineOf(int process) {
    int round = process / hosts.size();
    return Math.floorMod(process - round * stride(), hosts.size());
  }

  /**
   * About how far apart one machine's processes are. It shares no factor with the period of the
   * thin links, or they would meet on a few machines.
   */
  private int stride() {
    int period = PactDesign.Network.WIDE_AREA.thinEvery();
    return IntStream.iterate(hosts.size() - 1, stride -> stride + 1)
        .filter(stride -> IntMath.gcd(stride, period) == 1)
        .findFirst()
        .orElseThrow();
  }

  String host(int site) {
    return hosts.get(machineOf(processOf(site)));
  }

  public MusterClient client(int site) {
    return new MusterClient(
        URI.create("http://" + endpoints(site).api()), Founding.token(Long.toString(seed), site));
  }

  /** Whether every host is this machine. */
  public boolean isLocal() {
    return hosts.stream().allMatch(host -> host.startsWith("127."));
  }

  /** With no logs, the sites start empty. */
  public PactDesign design(@Nullable LogDesign logs, List<String> javaOptions) {
    PactDesign.Network network = emulatedLinks ? PactDesign.Network.WIDE_AREA : null;
    return new PactDesign(
        Long.toString(seed),
        enrolment(),
        sitesPerProcess,
        true,
        logs,
        network,
        javaOptions,
        false,
        0);
  }

  Founding.Endpoints endpoints(int site) {
    int place = site < founders ? site % sitesPerProcess : (site - founders) % sitesPerProcess;
    int port =
        FIRST_PORT + (processOf(site) / hosts.size() * sitesPerProcess + place) * PORTS_PER_SITE;
    return new Founding.Endpoints(
        HostAndPort.fromParts(host(site), port),
        HostAndPort.fromParts(host(site), port + 1),
        HostAndPort.fromParts(host(site), port + 2));
  }
}
