package org.muster.sql.fuzz;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.sql.reference.SampleLogs;

/**
 * Flows that come in stretches, in which a column may be all NULL or have one value. DuckDB keeps
 * statistics for each group of 122,880 rows, and stores such a column as a constant or as runs.
 */
final class LongRuns {
  private static final int SMALL_SITES = 5;

  /** Each column's values. An empty one is NULL. */
  private static final ImmutableMap<String, List<String>> VALUES =
      ImmutableMap.<String, List<String>>builder()
          .put("src_ip", SampleLogs.SOURCES)
          .put("dst_ip", List.of("10.0.0.5", "203.0.113.7", "2001:db8::1"))
          .put("src_port", List.of("", "0", "22", "53", "443", "40000"))
          .put("dst_port", List.of("", "0", "22", "53", "443", "445"))
          .put("proto", List.of("1", "6", "17"))
          .put("duration_ms", List.of("", "0", "22", "1000"))
          .put("packets", List.of("1", "2", "60"))
          .put("bytes", List.of("0", "60", "1500", "5000000000"))
          .put("tcp_flags", List.of("", "2", "22"))
          .put("direction", List.of("", "inbound", "outbound", "internal"))
          .put("reply", List.of("", "true", "false"))
          .put("sampling", List.of("", "1", "1000"))
          .buildOrThrow();

  static final String COLUMNS = String.join(",", VALUES.keySet());

  /** So many rows, from one number of minutes ago to another. */
  private record Stretch(int rows, int fromMinutes, int toMinutes) {}

  private final Random random;

  private LongRuns(long seed) {
    random = new Random(seed * 104_729);
  }

  /** The first site's two long stretches each hold a whole row group, wherever it begins. */
  static SampleLogs draw(long seed) {
    LongRuns runs = new LongRuns(seed);
    List<SampleLogs.Site> sites = new ArrayList<>();
    sites.add(
        runs.site(
            0,
            new Stretch(125_000, 540, 420),
            new Stretch(250_000, 360, 180),
            new Stretch(5_000, 30, 0)));
    for (int site = 1; site <= SMALL_SITES; site++) {
      sites.add(runs.site(site, new Stretch(2_500, 150, 0)));
    }
    return new SampleLogs(sites);
  }

  private SampleLogs.Site site(int number, Stretch... stretches) {
    StringBuilder csv = new StringBuilder("ts," + COLUMNS + "\n");
    for (Stretch stretch : stretches) {
      List<Supplier<String>> columns = VALUES.values().stream().map(this::column).toList();
      Instant first = SampleLogs.AS_OF.minus(Duration.ofMinutes(stretch.fromMinutes));
      long millis = Duration.ofMinutes(stretch.fromMinutes - stretch.toMinutes).toMillis();
      for (int row = 0; row < stretch.rows; row++) {
        csv.append(first.plusMillis(millis * row / stretch.rows))
            .append(columns.stream().map(Supplier::get).collect(joining(",", ",", "\n")));
      }
    }
    return new SampleLogs.Site(
        new SiteProfile("site-%04d".formatted(number), "isp", "eu"),
        Map.of(Table.FLOWS, csv.toString()));
  }

  /** The first of the values is NULL if the column can be. */
  private Supplier<String> column(List<String> values) {
    String first = values.getFirst();
    String usual = values.get(random.nextInt(values.size()));
    return switch (random.nextInt(7)) {
      case 0, 1 -> () -> first;
      case 2 -> () -> usual;
      case 3 -> () -> random.nextInt(2_000) == 0 ? first : usual;
      case 4 -> () -> random.nextInt(2_000) == 0 ? usual : first;
      case 5 -> () -> random.nextBoolean() ? first : usual;
      default -> () -> values.get(random.nextInt(values.size()));
    };
  }
}
