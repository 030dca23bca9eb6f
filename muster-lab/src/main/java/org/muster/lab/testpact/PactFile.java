package org.muster.lab.testpact;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.muster.lab.testpact.Founding.Endpoints;
import org.muster.testkit.synthetic.LogDesign;

/**
 * What {@code cluster.json} holds: the sites, and all that is needed to add another.
 *
 * @param portBlocks the first port of each leased block
 */
record PactFile(List<PactSite> sites, PactDesign design, List<Integer> portBlocks) {
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static {
    // Another build's peers read this file, and need not know a setting that is left off.
    JSON.configOverride(LogDesign.class)
        .setInclude(JsonInclude.Value.construct(JsonInclude.Include.NON_DEFAULT, null));
  }

  private static final int PORTS_PER_SITE = 3;
  private static final int SITES_PER_BLOCK = Ports.BLOCK_SIZE / PORTS_PER_SITE;
  private static final String LOOPBACK = "127.0.0.1";

  /**
   * The most sites that share one address. A source address has some 28,000 ports to dial from,
   * which a larger pact would use up.
   */
  private static final int MAX_SITES_ON_ONE_ADDRESS = 150;

  static Path in(Path folder) {
    return folder.resolve("cluster.json");
  }

  static PactFile read(Path folder) throws IOException {
    if (!Files.exists(in(folder))) {
      throw new IOException(
          "There is no pact in " + folder + ". Found one with `muster cluster up`.");
    }
    return JSON.readValue(in(folder).toFile(), PactFile.class);
  }

  /** Writes the file atomically, so that a reader sees either the old content or the new. */
  void write(Path folder) throws IOException {
    Path next = folder.resolve("cluster.json.next");
    JSON.writerWithDefaultPrettyPrinter().writeValue(next.toFile(), this);
    Files.move(next, in(folder), StandardCopyOption.ATOMIC_MOVE);
  }

  static int blocksFor(int sites) {
    return Math.ceilDiv(sites, SITES_PER_BLOCK);
  }

  Endpoints endpoints(int number) {
    int port = portBlocks.get(number / SITES_PER_BLOCK) + number % SITES_PER_BLOCK * PORTS_PER_SITE;
    String peerHost =
        design.addressPerSite() || design.sites() > MAX_SITES_ON_ONE_ADDRESS
            ? "127.1." + number / 250 + "." + (number % 250 + 1)
            : LOOPBACK;
    return new Endpoints(
        HostAndPort.fromParts(peerHost, port + 1),
        HostAndPort.fromParts(LOOPBACK, port),
        HostAndPort.fromParts(LOOPBACK, port + 2));
  }
}
