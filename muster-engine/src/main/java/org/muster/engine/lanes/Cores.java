package org.muster.engine.lanes;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** What Linux says of this machine's cores. */
public final class Cores {
  private static final String ALLOWED = "Cpus_allowed:";
  private static final double TICKS_PER_SECOND = 100;
  private static final int IDLE_FIELD = 4;
  private static final int AWAITING_DISK_FIELD = 5;

  private Cores() {}

  /** The numbers of the cores that this process may use. */
  public static List<Integer> allowed() throws IOException {
    BigInteger mask =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(ALLOWED))
            .map(
                line ->
                    new BigInteger(line.substring(ALLOWED.length()).strip().replace(",", ""), 16))
            .findFirst()
            .orElseThrow(() -> new IOException("The system does not say which cores may be used."));
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
  }

  /** How long these cores have had nothing to run since the machine started, in all. */
  public static double idleSeconds(List<Integer> cores) throws IOException {
    List<String> names = cores.stream().map(core -> "cpu" + core).toList();
    return Files.readAllLines(Path.of("/proc/stat")).stream()
            .takeWhile(line -> line.startsWith("cpu"))
            .filter(line -> names.contains(line.substring(0, line.indexOf(' '))))
            .map(Splitter.on(' ')::splitToList)
            .mapToLong(
                fields ->
                    Long.parseLong(fields.get(IDLE_FIELD))
                        + Long.parseLong(fields.get(AWAITING_DISK_FIELD)))
            .sum()
        / TICKS_PER_SECOND;
  }
}
