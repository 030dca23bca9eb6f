package org.muster.lab.fleet;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lists of machines. */
public final class Hosts {
  private static final Pattern RANGE = Pattern.compile("(.*?)([0-9]+)\\.\\.([0-9]+)(.*)");

  private Hosts() {}

  /** Reads names and ranges between commas, such as {@code rack0..99.example,10.0.0.1..24}. */
  public static List<String> parse(String text) {
    List<String> hosts = new ArrayList<>();
    for (String part : Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
      Matcher range = RANGE.matcher(part);
      if (range.matches()) {
        IntStream.rangeClosed(Integer.parseInt(range.group(2)), Integer.parseInt(range.group(3)))
            .forEach(number -> hosts.add(range.group(1) + number + range.group(4)));
      } else {
        hosts.add(part);
      }
    }
    return hosts;
  }

  /**
   * Loopback addresses that stand for machines. They are drawn at random from millions, so that
   * pacts on one machine can all use the same ports.
   */
  public static List<String> loopback(int count) {
    int block = 127 << 24 | ThreadLocalRandom.current().nextInt(16 << 8, 240 << 8) << 8;
    return IntStream.range(0, count)
        .mapToObj(index -> InetAddresses.fromInteger(block + index / 250 * 256 + index % 250 + 1))
        .map(InetAddresses::toAddrString)
        .toList();
  }
}
