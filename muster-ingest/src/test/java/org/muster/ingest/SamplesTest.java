package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.ingest.files.LogFormat;

/** Every real file among the samples gives what samples/SOURCES.md says. */
class SamplesTest {
  @Test
  void zeek() throws IOException {
    Findings tsv = Findings.of(LogFormat.ZEEK, "zeek-tsv/conn.log");
    assertThat(tsv.problems).isEmpty();
    assertThat(tsv.sum(Flow::packets)).isEqualTo(3_382 + 4_069);
    assertThat(tsv.sum(Flow::bytes)).isEqualTo(231_691 + 5_267_302);
    assertThat(tsv.sum(flow -> flow.durationMillis() == null ? 1 : 0)).isEqualTo(149);
    assertThat(tsv.lines())
        .startsWith(
            "2013-09-15T23:44:27.706Z,447,192.168.33.10,54.245.228.191,1032,80,6,22,1489,22,,false,",
            "2013-09-15T23:44:27.706Z,447,54.245.228.191,192.168.33.10,80,1032,6,31,39641,18,,true,")
        .contains("2013-09-15T23:44:59.242Z,,130.185.105.223,192.168.33.10,,,1,1,72,,,false,");

    Findings json = Findings.of(LogFormat.ZEEK, "zeek-json/conn.log");
    assertThat(json.problems).isEmpty();
    assertThat(json.sum(Flow::packets)).isEqualTo(236 + 221);
    assertThat(json.sum(Flow::bytes)).isEqualTo(41_686 + 109_067);
    assertThat(json.lines())
        .filteredOn(line -> line.split(",", -1)[2].equals("10.18.20.97"))
        .hasSize(50);
  }

  @Test
  void corelightsLongConnectionsAndOtherLogsAreSkipped() throws IOException {
    Findings found = Findings.of(LogFormat.ZEEK, "zeek-json/corelight-excerpt.json");
    assertThat(found.lines())
        .containsExactly(
            "2020-02-26T03:40:03.724Z,1196975,193.10.255.99,141.9.40.50,6667,21,6,194,7760,2,inbound,false,",
            "2020-02-26T03:40:03.724Z,1196975,141.9.40.50,193.10.255.99,21,6667,6,191,8404,18,outbound,true,",
            "2020-04-01T16:19:42.100Z,3423,45.231.152.1,141.9.170.208,21,21,6,3,120,18,inbound,false,",
            "2020-04-01T16:19:42.100Z,3423,141.9.170.208,45.231.152.1,21,21,6,3,120,4,outbound,true,");
    assertThat(found.skipped).isEqualTo(5);
    assertThat(found.problems).hasSize(2);
  }

  @Test
  void unifisVerdictComesFromItsMarkAndNotFromTheDescription() throws IOException {
    Findings found = Findings.of(LogFormat.NETFILTER, "iptables/unifi-logs.log");
    assertThat(events(found).map(event -> event.action() + " " + event.rule()))
        .containsExactly(
            "drop WAN_LOCAL-D-2147483647",
            "drop WAN_LOCAL-D-2147483647",
            "allow WAN_LOCAL-A-2147483647");
  }

  @Test
  void anAsaConnectionCountsOnceThoughItIsReportedThreeTimes() throws IOException {
    String start = "netflow-v9/netflow9_test_cisco_asa_2_";
    Findings found =
        Findings.of(
            LogFormat.NETFLOW, start + "tpl_26x.dat", start + "tpl_27x.dat", start + "data.dat");
    assertThat(found.problems).isEmpty();
    assertThat(found.rows).hasSize(2 * 8);
    assertThat(found.sum(Flow::bytes)).isEqualTo(65_603);
    assertThat(found.lines())
        .filteredOn(line -> line.contains(",56651,"))
        .satisfiesExactly(
            request -> assertThat(request).endsWith(",56651,80,6,0,69,,,false,"),
            reply -> assertThat(reply).endsWith(",80,56651,6,0,14178,,,true,"));
  }

  @Test
  void suricata() throws IOException {
    Findings found =
        Findings.of(
            LogFormat.SURICATA, "suricata-eve/eve.json", "suricata-eve/suricata-logs-evelog.log");
    assertThat(found.problems).isEmpty();
    assertThat(found.skipped).isEqualTo(6 + 6);
    assertThat(found.lines())
        .containsExactly(
            "2024-05-28T09:39:37.032Z,2,1.1.1.1,2.2.2.2,5555,389,6,5,358,26,,false,",
            "2024-05-28T09:39:37.032Z,2,2.2.2.2,1.1.1.1,389,5555,6,4,305,26,,true,",
            "2022-07-11T05:48:21.714Z,19,1.2.3.6,127.0.0.1,56814,2352,6,2,108,6,,false,",
            "2022-07-11T05:48:21.714Z,19,127.0.0.1,1.2.3.6,2352,56814,6,1,54,20,,true,",
            "2022-07-12T05:48:21.714Z,,1.2.3.6,127.0.0.1,56814,2352,6,2,108,6,,false,",
            "2022-07-12T05:48:21.714Z,,127.0.0.1,1.2.3.6,2352,56814,6,1,54,20,,true,");
  }

  @Test
  void netfilter() throws IOException {
    Findings found = Findings.of(LogFormat.NETFILTER, "iptables/iptables-logs.log");
    assertThat(found.problems)
        .containsExactly("iptables-logs.log:3: no IN= and OUT= (missing_field)");
    assertThat(found.lines())
        .containsExactly(
            "2026-06-08T14:34:33.000Z,195.54.160.107,51.15.166.67,8080,8123,6,drop,,",
            "2026-06-08T14:34:33.000Z,195.54.160.107,51.15.166.67,8080,8123,6,drop,,",
            "2026-09-27T20:56:38.000Z,127.0.0.1,127.0.0.53,49007,53,17,drop,IPTABLES-DROP,");

    Findings scan = Findings.of(LogFormat.NETFILTER, "iptables/iptables-scan-multi-port.log");
    List<String> kinds =
        events(scan)
            .map(event -> event.source() + " " + event.action() + " " + event.rule())
            .toList();
    assertThat(kinds).hasSize(33);
    assertThat(kinds).filteredOn("62.34.17.168 drop null"::equals).hasSize(17);
    assertThat(scan.skipped).as("UFW AUDIT lines, which precede the decision").isEqualTo(16);
    assertThat(kinds).filteredOn("127.0.0.2 deny UFW BLOCK"::equals).hasSize(16);
  }

  @Test
  void pf() throws IOException {
    Findings found = Findings.of(LogFormat.PF, "pf-filterlog/pf-logs.log");
    assertThat(events(found).map(FirewallEvent::destinationPort))
        .containsExactly(22, 22, 53742, 52938, 51918, 51918, 13680, 51918, 51918);
    assertThat(events(found).map(FirewallEvent::action))
        .containsExactly("deny", "deny", "deny", "deny", "allow", "allow", "deny", "allow", "deny");
    assertThat(found.lines().getLast())
        .isEqualTo(
            "2022-09-06T17:00:06.000Z,2008:8a0:702e:ce00:acc6:c7ee:fa01:2f8a,"
                + "2c02:2454:ada:d900::1738,6881,51918,17,deny,64d253df-ef65-4b56-9df4-c03fc11b8ce4,");
  }

  @Test
  void blocklists() throws IOException {
    assertThat(Findings.of(LogFormat.BLOCKLIST, "blocklist/ipsum-head.txt").lines())
        .hasSize(2_000)
        .startsWith("77.90.185.20/32,ipsum-head.txt,");
    assertThat(Findings.of(LogFormat.BLOCKLIST, "blocklist/vpn-ipv6.txt").rows).hasSize(498);
    Findings vpn = Findings.of(LogFormat.BLOCKLIST, "blocklist/vpn-ipv4.txt");
    assertThat(vpn.rows).hasSize(10_862);
    assertThat(
            vpn.rows.stream()
                .mapToLong(row -> 1L << (32 - ((BlockedNetwork) row).network().bits()))
                .sum())
        .isEqualTo(3_144_482);
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "netflow-samples.txt", delimiter = '|')
  void netflow(String files, int rows, int options, String problems, int index, String row)
      throws IOException {
    String[] words = files.split(" ", -1);
    Findings found =
        Findings.of(
            LogFormat.NETFLOW,
            Stream.of(words).skip(1).map(end -> words[0] + end + ".dat").toArray(String[]::new));
    assertThat(found.rows).hasSize(rows);
    assertThat(found.skipped).isEqualTo(options);
    assertThat(found.problems.stream().map(text -> text.replaceAll(".*\\(|\\)", "")).distinct())
        .containsExactly(problems == null ? new String[0] : problems.split(" ", -1));
    if (row != null) {
      assertThat(found.lines().get(index)).matches(row);
    }
  }

  private static Stream<FirewallEvent> events(Findings found) {
    return found.rows.stream().map(FirewallEvent.class::cast);
  }
}
