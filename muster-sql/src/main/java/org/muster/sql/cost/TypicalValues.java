package org.muster.sql.cost;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.SplittableRandom;
import org.muster.core.runtime.SplitMix;
import org.muster.core.schema.ColumnDefinition;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Schema;

/** Makes up the values of a sample, for a site that has no logs of its own to draw from. */
final class TypicalValues {
  private static final int[] PORTS = {443, 443, 443, 80, 22, 53, 23, 445, 3389, 8080};

  private TypicalValues() {}

  static long draw(String column, SplittableRandom random) {
    ColumnDefinition definition = Schema.findColumn(column).orElseThrow();
    return switch (definition.role()) {
      case SOURCE, DESTINATION -> address(random);
      case NETWORK -> outsider(random.nextInt());
      case SOURCE_PORT, DESTINATION_PORT ->
          random.nextInt(3) == 0 ? random.nextInt(32_768, 65_536) : PORTS[random.nextInt(10)];
      case PROTOCOL -> random.nextInt(8) == 0 ? 17 : 6;
      case BYTES -> 40 * longTail(random, 1_000);
      case PACKETS -> longTail(random, 30);
      case DURATION -> longTail(random, 2_000);
      case TCP_FLAGS -> random.nextBoolean() ? 2 : 27;
      case REPLY -> random.nextInt(3) / 2;
      case DIRECTION -> text(random, "inbound", "inbound", "outbound");
      case CHOICE -> word(random, definition.choices().asList());
      case FREE_TEXT -> longTail(random, 1_000);
      case COMMENT -> random.nextInt(8);
      case SITE, SITE_KIND, SITE_REGION, TIME, ENTRY_TIME, SAMPLING -> ValueCodes.NULL;
    };
  }

  /** The first is twice as common as each other. */
  private static long word(SplittableRandom random, List<String> choices) {
    return text(random, Lists.asList(choices.getFirst(), choices.toArray()).toArray(String[]::new));
  }

  /** A few busy outsiders, the site's own hosts, and many rare outsiders. */
  private static long address(SplittableRandom random) {
    return switch (random.nextInt(3)) {
      case 0 -> outsider(random.nextInt(10));
      case 1 -> ValueCodes.ofAddress(IpAddress.ipv4(10 << 24 | random.nextInt(2_000)), true);
      default -> outsider(random.nextInt(25_000));
    };
  }

  private static long outsider(int number) {
    return ValueCodes.ofAddress(IpAddress.ipv4((int) SplitMix.at(0, number)), false);
  }

  private static long longTail(SplittableRandom random, int most) {
    return (long) Math.pow(most, random.nextDouble());
  }

  private static long text(SplittableRandom random, String... texts) {
    return ValueCodes.ofText(texts[random.nextInt(texts.length)]);
  }
}
