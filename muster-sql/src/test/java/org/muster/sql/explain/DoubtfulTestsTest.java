package org.muster.sql.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.query.Cautions;
import org.muster.core.roster.Member;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.tree.QueryTree;

class DoubtfulTestsTest {
  private static final Member CLINIC =
      new Member("clinic", 1, "hospital", "eu", "", ByteString.EMPTY, 100, false, false);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      action = 'blocked'                                    | 1 | HARMLESS
      'blocked' <> action                                   | 1 | HARMLESS
      action IN ('deny', 'DROP', NULL)                      | 1 | HARMLESS
      upper(action) = 'DROP' OR action = 'deny'             | 0 | HARMLESS
      direction = 'in' OR direction = 'inbound'             | 1 | HARMLESS
      site = 'clinik' OR site = 'clinic'                    | 1 | HARMLESS
      site IN (SELECT site FROM sites WHERE kind = 'hosp')  | 1 | HARMLESS
      src_ip IN ('203.0.113.0/24')                          | 1 | COMPARED
      src_ip IN ('203.0.113.0/24', '198.51.100.1')          | 1 | COMPARED
      src_ip = '203.0.113.1/32'                             | 0 | COMPARED
      subnet(src_ip, 24) = '203.0.113.0/24'                 | 0 | COMPARED
      NOT dst_ip <<= '10.0.0.0/8'                           | 0 | PRIVATE
      dst_ip <<= ANY (ARRAY['192.168.0.0/16'::cidr])        | 0 | PRIVATE
      src_ip = 'e358::1' OR dst_ip <<= 'e000::/4'           | 0 | HARMLESS
      dst_port = 22                                         | 0 | HARMLESS
      src_ip IN (SELECT dst_ip FROM flows)                  | 0 | COMPARED
      (site, src_ip) IN (SELECT site, dst_ip FROM flows)    | 0 | HARMLESS
      """)
  void findsWhatCannotMatchAndWhatMaskingChanges(
      String test, int mistakes, Cautions.Masking masking) {
    Cautions found =
        cautionsOf(
            "WITH f AS (SELECT * FROM firewall) SELECT site, src_ip, count(*) FROM f WHERE "
                + test
                + " GROUP BY 1, 2 HAVING count(*) > 1");
    assertThat(found.getWarningsList()).hasSize(mistakes);
    assertThat(found.getMasking()).isEqualTo(masking);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      HARMLESS | SELECT site, src_ip FROM flows WHERE bytes > (SELECT max(bytes) / 3 FROM flows)
      HARMLESS | SELECT * FROM firewall WHERE rule IS NOT NULL ORDER BY ts LIMIT 5
      HARMLESS | SELECT action, count(rule), count(src_ip) FROM firewall GROUP BY 1
      HARMLESS | SELECT site, count(DISTINCT src_ip) FROM flows GROUP BY 1 ORDER BY 2
      HARMLESS | SELECT DISTINCT site, src_ip FROM flows WHERE src_ip <> dst_ip
      HARMLESS | SELECT site, src_ip FROM flows UNION SELECT site, dst_ip FROM firewall
      HARMLESS | SELECT lag(ts) OVER (PARTITION BY site, src_ip ORDER BY ts) FROM flows
      HARMLESS | SELECT count(*) FROM flows JOIN firewall USING (site, src_ip)
      HARMLESS | SELECT host(src_ip), concat(dst_ip::text, ':', dst_port), coalesce(rule, '') FROM firewall
      HARMLESS | SELECT CASE WHEN reply THEN dst_ip ELSE src_ip END FROM flows
      GROUPED  | SELECT family(src_ip) FROM flows
      GROUPED  | SELECT subnet(src_ip, 24) FROM flows
      GROUPED  | SELECT masklen(network) FROM blocklist
      GROUPED  | SELECT split_part(h, '.', 2) FROM (SELECT host(src_ip) AS h FROM flows) f
      GROUPED  | SELECT lag(length(rule)) OVER (ORDER BY ts) FROM firewall
      GROUPED  | SELECT count(*) FROM firewall GROUP BY site, rule
      GROUPED  | SELECT site, count(DISTINCT reason) FROM blocklist GROUP BY 1
      COMPARED | SELECT 1 FROM firewall JOIN firewall f USING (site, rule)
      COMPARED | SELECT count(*) FROM flows WHERE src_ip < 'e000::1'
      COMPARED | SELECT count(*) FROM blocklist WHERE network >>= 'e358::1'
      GROUPED  | SELECT src_ip, count(DISTINCT site) FROM flows GROUP BY 1
      GROUPED  | SELECT site, subnet(src_ip, 24) FROM flows GROUP BY 1, 2
      GROUPED  | SELECT site, family(src_ip) FROM flows GROUP BY 1, 2
      GROUPED  | SELECT count(*) FROM (SELECT md5(host(src_ip)) FROM flows GROUP BY 1) g
      GROUPED  | SELECT proto, count(DISTINCT src_ip) FROM flows GROUP BY 1
      GROUPED  | SELECT site, count(DISTINCT src_ip) FROM flows GROUP BY ROLLUP (site)
      GROUPED  | SELECT DISTINCT network FROM blocklist
      GROUPED  | SELECT src_ip FROM flows INTERSECT SELECT src_ip FROM firewall
      GROUPED  | SELECT site, max(src_ip) FROM flows GROUP BY 1
      GROUPED  | SELECT src_ip FROM flows ORDER BY 1 LIMIT 3
      GROUPED  | SELECT count(*) OVER (PARTITION BY src_ip) FROM flows
      GROUPED  | SELECT rank() OVER (PARTITION BY site ORDER BY src_ip) FROM flows
      GROUPED  | SELECT s.site, count(DISTINCT src_ip) FROM sites s, flows GROUP BY 1
      COMPARED | SELECT count(*) FROM flows WHERE family(src_ip) = 4
      COMPARED | SELECT count(*) FROM flows WHERE starts_with(host(src_ip), '198.')
      COMPARED | SELECT 1 FROM flows f, firewall w, sites s WHERE f.site = s.site AND f.src_ip = w.src_ip
      COMPARED | WITH t AS (SELECT src_ip FROM flows LIMIT 9) SELECT 1 FROM t a JOIN t b USING (src_ip)
      """)
  void maskingIsHarmlessOnlyToValuesThatAreShownOrMatchedWithinOneSite(
      Cautions.Masking masking, String sql) {
    assertThat(cautionsOf(sql).getMasking()).isEqualTo(masking);
  }

  @Test
  void aValueThatAUnionAddsCanMatch() {
    assertThat(
            cautionsOf(
                    "SELECT * FROM (SELECT 'flow' AS action FROM flows UNION ALL SELECT action FROM firewall) t WHERE action = 'flow'")
                .getWarningsList())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      true  | 1 | SELECT count(*) FROM flows WHERE src_ip IN (SELECT own FROM found)
      true  | 1 | SELECT count(*) FROM flows JOIN found ON strpos(note, host(src_ip)) > 0
      true  | 1 | SELECT count(*) FROM flows WHERE src_ip = 'e358::1'
      true  | 1 | SELECT count(*) FROM flows WHERE src_ip = ANY ('{192.0.2.1,e358::1}'::inet[])
      true  | 1 | SELECT count(*) FROM flows WHERE host(src_ip) = 'e358::1'
      true  | 1 | SELECT count(*) FROM firewall, (VALUES ('e358::/64'::cidr)) v (n) WHERE src_ip <<= n
      true  | 0 | SELECT count(*) FROM flows WHERE src_ip = '10.0.0.1'
      false | 0 | SELECT count(*) FROM flows WHERE src_ip = 'e358::1'
      false | 1 | SELECT count(*) FROM found WHERE own <<= '10.0.0.0/8'
      false | 1 | SELECT subnet(own, 24) FROM found GROUP BY 1
      false | 1 | SELECT count(*) FROM flows WHERE dst_ip IN (SELECT own FROM found)
      false | 0 | SELECT own, note FROM found WHERE other <<= '192.0.2.0/24'
      """)
  void pseudonymsThatAQuestionBringsAreWarnedOfWhateverItsSitesMask(
      boolean isLocal, int warnings, String sql) {
    AttachedList found =
        AttachedList.of(
            "found",
            List.of(
                new AttachedList.Column("own", "inet"),
                new AttachedList.Column("other", "inet"),
                new AttachedList.Column("note", "text")),
            List.of(Arrays.asList("e358::1", "192.0.2.1", "from e358::1")));

    assertThat(cautionsOf(sql, List.of(found), isLocal).getWarningsList())
        .hasSize(warnings)
        .allMatch(warning -> warning.getCode().equals("masked"));
  }

  @Test
  void aLocalQuestionCannotBeAnalyzed() {
    assertThatThrownBy(() -> cautionsOf("EXPLAIN ANALYZE SELECT count(*) FROM flows"))
        .hasMessageContaining("ask this site by name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      1 | WHERE src_ip = subnet('203.0.113.7', 24)
      1 | WHERE src_ip = subnet('2001:db8::7', 64)
      1 | WHERE src_ip IN (SELECT subnet(dst_ip, 24) FROM firewall)
      1 | JOIN (VALUES ('203.0.113.0/24'::inet), ('192.0.2.1')) v (ip) ON src_ip = ip
      1 | WHERE src_ip IN (VALUES ('203.0.113.0/24'::cidr))
      1 | WHERE src_ip IN (SELECT '192.0.2.1'::inet UNION SELECT '203.0.113.0/24'::inet)
      1 | WHERE src_ip IN (SELECT mixed FROM iocs)
      1 | WHERE src_ip NOT IN (SELECT net FROM iocs)
      1 | JOIN iocs ON mixed IN (src_ip, dst_ip)
      1 | JOIN iocs ON coalesce(src_ip, dst_ip) = net
      1 | WHERE src_ip = ANY ('{192.0.2.1,203.0.113.0/24}'::inet[])
      1 | JOIN blocklist ON src_ip = network
      0 | JOIN (VALUES ('203.0.113.1/32'::inet), ('192.0.2.1')) v (ip) ON src_ip = ip
      0 | WHERE src_ip IN (SELECT host FROM iocs)
      0 | WHERE src_ip IN (SELECT note::inet FROM iocs)
      1 | WHERE subnet(src_ip, 24) = '1.1.1.0'
      1 | WHERE subnet(src_ip, 24) IN ('1.1.1.0/24', '1.1.0.0/16')
      1 | WHERE subnet(src_ip, 24) <> '2001:db8::/64'
      1 | WHERE subnet(src_ip, 24) = '1.1.1.0'::inet
      1 | , (SELECT subnet(src_ip, 24) AS net FROM firewall GROUP BY 1) n WHERE net = '1.1.1.0'
      0 | WHERE subnet(src_ip, 24) IN ('1.1.1.0/24', '2001:db8::/48')
      0 | WHERE subnet(src_ip, 32) = '1.1.1.1'
      0 | WHERE subnet(src_ip, proto) = '1.1.1.1'
      0 | JOIN iocs ON src_ip <<= mixed
      0 | JOIN iocs ON subnet(src_ip, 24) = net
      """)
  void anAddressIsNeverANetworkWhereverThatComesFrom(int warnings, String test) {
    AttachedList iocs =
        AttachedList.of(
            "iocs",
            List.of(
                new AttachedList.Column("mixed", "inet"),
                new AttachedList.Column("net", "cidr"),
                new AttachedList.Column("host", "inet"),
                new AttachedList.Column("note", "text")),
            List.of(Arrays.asList("203.0.113.0/24", "2001:db8::/64", "192.0.2.1", "192.0.2.1")));

    assertThat(cautionsOf("SELECT 1 FROM flows " + test, List.of(iocs), false).getWarningsList())
        .hasSize(warnings)
        .allMatch(warning -> warning.getMessage().contains("never equals"));
  }

  private static Cautions cautionsOf(String sql) {
    return cautionsOf(sql, List.of(), false);
  }

  private static Cautions cautionsOf(String sql, List<AttachedList> lists, boolean isLocal) {
    List<QueryTree> trees = new ArrayList<>();
    var _ =
        new Planner()
            .planLocally(
                sql,
                new Attachments(lists, NetworkDirectory.NONE),
                Instant.EPOCH,
                CostEstimator.TYPICAL,
                trees::add);
    return DoubtfulTests.in(trees.getFirst(), List.of(CLINIC), lists, isLocal);
  }
}
