package org.muster.sql.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Questions whose window, filters, keys, measures and ending are each drawn alone. */
final class ComposedQuestions {
  private static final String ADDRESS = "«src_ip¦src_ip¦dst_ip»";

  private static final String FILTER =
      """
      dst_port «=¦<>¦<¦>=» «22¦443¦32768»¦«src_port¦dst_port» IS «NOT ¦»NULL¦src_port < dst_port\
      ¦dst_port «NOT ¦»IN (22, 80, 443, 65535)¦dst_port BETWEEN 23 AND «1023¦70000»¦proto «=¦<>» «6¦17»\
      ¦family(%1$s) = «4¦4¦6»¦%1$s «<¦>=» '«128.0.0.0¦45.0.0.1¦8000::»'\
      ¦«NOT ¦»%1$s <<= '«0.0.0.0/1¦192.0.0.0/2¦45.0.0.0/8¦2000::/3¦::/0»'\
      ¦%1$s «NOT ¦»IN ('45.0.0.1', '::', '255.255.255.255')¦host(%1$s) LIKE '«1%%¦%%:%%¦%%.1_»'\
      ¦direction «=¦<>¦IS DISTINCT FROM» 'inbound'¦coalesce(direction, 'inbound') = 'inbound'\
      ¦«NOT ¦»EXISTS (SELECT 1 FROM blocklist b WHERE b.site = t.site AND ip_in(t.%1$s, b.network))"""
          .formatted(ADDRESS);

  private static final String KEY =
      """
      src_ip¦src_ip¦dst_ip¦subnet(%1$s, «8¦16¦24»)¦family(%1$s)¦dst_port¦src_port¦proto¦direction¦site\
      ¦date_trunc('«minute¦second»', ts)¦time_bucket(INTERVAL '«7¦30¦300» seconds', ts)¦dst_port %% 7 - 3\
      ¦dst_port < 1024"""
          .formatted(ADDRESS);

  private static final String MEASURE =
      """
      count(*)¦count(*)¦count(dst_port)¦count(DISTINCT «site¦site¦dst_port¦dst_ip¦src_ip¦proto¦direction»)\
      ¦«min¦max»(«ts¦ts¦dst_port¦-src_port¦dst_ip¦direction»)¦sum(dst_port - 443)¦bool_«or¦and»(dst_port = 22)""";

  private record Vocabulary(String table, String filter, String key, String measure) {}

  private static final Vocabulary FLOWS =
      new Vocabulary(
          "flows",
          "«bytes¦packets» «>¦<=» «1¦60¦2000¦4294967295»¦tcp_flags & 18 = 2¦«NOT ¦»reply"
              + "¦reply IS NOT TRUE¦duration_ms < 500",
          "tcp_flags¦reply¦bytes / «1¦1000»",
          "sum(bytes)¦sum(bytes)¦sum(packets)¦sum(duration_ms)¦sum(packets - bytes)¦«min¦max»(bytes)"
              + "¦sum(bytes * coalesce(sampling, 1))¦round(avg(packets), 2)");

  private static final Vocabulary FIREWALL =
      new Vocabulary(
          "firewall",
          "action «=¦<>» 'allow'¦rule IS NULL¦action LIKE 'd%'",
          "action¦rule¦upper(rule)",
          "count(rule)¦count(DISTINCT action)");

  private final Random random;
  private final Vocabulary words;

  private ComposedQuestions(Random random) {
    this.random = random;
    words = random.nextInt(6) == 0 ? FIREWALL : FLOWS;
  }

  static String draw(Random random) {
    return new ComposedQuestions(random).question();
  }

  private String question() {
    // Half of the questions group by source first, as most real ones do.
    List<String> keys =
        Stream.concat(
                Stream.of("src_ip").limit(random.nextInt(2)),
                some(KEY, words.key, random.nextInt(3)))
            .distinct()
            .toList();
    List<String> measures =
        Stream.concat(
                Stream.of(
                    fill(
                        words.equals(FLOWS)
                            ? "«count(*)¦sum(bytes)¦count(DISTINCT site)»"
                            : "count(*)")),
                some(MEASURE, words.measure, random.nextInt(3)).map(this::perhapsFiltered))
            .toList();
    String groups =
        "SELECT %s FROM %s t WHERE %s%s"
            .formatted(
                Stream.concat(named("k", keys), named("m", measures)).collect(joining(", ")),
                words.table,
                condition(),
                keys.isEmpty() ? "" : " GROUP BY " + positions(keys.size()));
    String order =
        " ORDER BY m0 «DESC¦DESC¦ASC», %s LIMIT «1¦50¦3000 OFFSET 5»"
            .formatted(positions(keys.size() + measures.size()));
    return fill(
        switch (keys.isEmpty() ? 0 : random.nextInt(4)) {
          case 0 -> groups + order;
          case 1 -> groups + " HAVING «count(*)¦count(DISTINCT site)» «>¦>=¦=¦<» «1¦2¦3»" + order;
          // Every group counts here, and one that is split between reducers counts twice.
          default ->
              "SELECT m0 %% 11, count(*), sum(m0), count(k0), count(m%d) FROM (%s) g GROUP BY 1"
                  .formatted(measures.size() - 1, groups);
        });
  }

  private String condition() {
    String window =
        fill(
            "ts «>¦>=» «now()¦now()¦date_trunc('minute', now())» - INTERVAL '«%d seconds¦%d minutes»'"
                    .formatted(random.nextInt(20, 1200), random.nextInt(1, 20))
                + "«¦¦ AND ts <= now()¦ AND ts < now() - INTERVAL '17 seconds'»");
    String filters =
        some(FILTER, words.filter, random.nextInt(3)).collect(joining(fill(" «AND¦AND¦OR» ")));
    return filters.isEmpty() ? window : window + " AND (" + filters + ")";
  }

  private String perhapsFiltered(String measure) {
    return measure.startsWith("round")
        ? measure
        : fill(measure + "«¦¦¦ FILTER (WHERE «proto = 6¦dst_port > 100¦direction = 'inbound'»)»");
  }

  private Stream<String> some(String common, String own, int count) {
    return Stream.generate(() -> fill("«" + common + "¦" + own + "»")).limit(count);
  }

  private String fill(String template) {
    return Template.fill(template, random);
  }

  private static Stream<String> named(String prefix, List<String> expressions) {
    return IntStream.range(0, expressions.size())
        .mapToObj(number -> expressions.get(number) + " AS " + prefix + number);
  }

  private static String positions(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).collect(joining(", "));
  }
}
