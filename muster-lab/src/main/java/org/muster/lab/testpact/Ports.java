package org.muster.lab.testpact;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Leases blocks of ports, so that many pacts can share a machine.
 *
 * <p>It is not enough that a port is free at present, because a killed peer must get its own port
 * back. So the blocks lie below the range from which the kernel picks ports for outgoing
 * connections, and each lease is a link to a file of the pact. It ends when that file is deleted.
 */
final class Ports {
  static final int BLOCK_SIZE = 60;
  private static final int FIRST = 10_000;
  private static final int BLOCKS = (firstOutgoingPort() - FIRST) / BLOCK_SIZE;

  private Ports() {}

  /** The first port of each block. The file {@code holder} is made if need be. */
  static synchronized List<Integer> lease(int count, Path holder) throws IOException {
    Files.write(holder, new byte[0]);
    // This is not java.io.tmpdir, which can differ between pacts that share the ports.
    Path leases = Path.of("/tmp", "muster-ports-" + System.getProperty("user.name"));
    Files.createDirectories(leases);
    List<Integer> taken = new ArrayList<>();
    try (FileChannel lock = FileChannel.open(leases.resolve("lock"), CREATE, WRITE)) {
      lock.lock();
      int start = ThreadLocalRandom.current().nextInt(BLOCKS);
      for (int step = 0; step < BLOCKS && taken.size() < count; step++) {
        int first = FIRST + (start + step) % BLOCKS * BLOCK_SIZE;
        Path lease = leases.resolve(Integer.toString(first));
        if (!Files.exists(lease) && isFree(first)) {
          Files.deleteIfExists(lease);
          Files.createSymbolicLink(lease, holder.toAbsolutePath());
          taken.add(first);
        }
      }
    }
    if (taken.size() < count) {
      throw new IOException(
          "Too few ports are free: run `muster cluster down` on the pacts named in "
              + leases
              + ".");
    }
    return taken;
  }

  /**
   * Returns the first port that the kernel uses for outgoing connections. If that range starts too
   * low to stay below, a pact risks a collision.
   */
  private static int firstOutgoingPort() {
    int usual = 32_768;
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      int first = Integer.parseInt(range.replaceAll("\\s.*", ""));
      return first >= FIRST + 50 * BLOCK_SIZE ? Math.min(first, usual) : usual;
    } catch (IOException notLinux) {
      return usual;
    }
  }

  private static boolean isFree(int first) {
    for (int port = first; port < first + BLOCK_SIZE; port++) {
      try (Socket probe = new Socket()) {
        probe.setReuseAddress(true);
        probe.bind(new InetSocketAddress(port));
      } catch (IOException inUse) {
        return false;
      }
    }
    return true;
  }
}
