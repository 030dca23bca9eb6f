package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.RowText;
import org.muster.core.testing.OutsideSamples;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.batches.GapCause;

/**
 * Real devices' logs give the totals that their sources state, and none of them is held or doubted.
 */
@OutsideSamples
class SamplesTest {
  /** The captures that lack their exporters' options, with the setting that an import names. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "netflow-v9/netflow9_test_ unknown_tpl266_292_data", "sampling=none",
          "netflow-v9/netflow9_test_cisco_asr9k_ tpl260 data260", "sampling=none",
          "ipfix/ipfix_test_barracuda_ tpl data256", "times=export");

  @Test
  void zeek() throws IOException {
    Findings tsv = read(LogFormat.ZEEK, "zeek-tsv/conn.log");
    assertThat(tsv.problems).isEmpty();
    assertThat(tsv.sum(Flow::packets)).isEqualTo(3_382 + 4_069);
    assertThat(tsv.sum(Flow::bytes)).isEqualTo(231_691 + 5_267_302);
    assertThat(tsv.sum(flow -> flow.durationMillis() == null ? 1 : 0)).isEqualTo(149);
    assertThat(tsv.lines())
        .startsWith(
            "2013-09-15T23:44:27.706Z,447,192.168.33.10,54.245.228.191,1032,80,6,22,1489,22,,false,",
            "2013-09-15T23:44:27.706Z,447,54.245.228.191,192.168.33.10,80,1032,6,31,39641,18,,true,")
        .contains("2013-09-15T23:44:59.242Z,,130.185.105.223,192.168.33.10,,,1,1,72,,,false,");

    Findings json = read(LogFormat.ZEEK, "zeek-json/conn.log");
    assertThat(json.problems).isEmpty();
    assertThat(json.sum(Flow::packets)).isEqualTo(236 + 221);
    assertThat(json.sum(Flow::bytes)).isEqualTo(41_686 + 109_067);
    assertThat(json.lines())
        .filteredOn(line -> line.split(",", -1)[2].equals("10.18.20.97"))
        .hasSize(50);
  }

  @Test
  void corelightsLongConnectionsAndOtherLogsAreSkipped() throws IOException {
    Findings found = read(LogFormat.ZEEK, "zeek-json/corelight-excerpt.json");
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
    Findings found = read(LogFormat.NETFILTER, "iptables/unifi-logs.log");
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
        read(LogFormat.NETFLOW, start + "tpl_26x.dat", start + "tpl_27x.dat", start + "data.dat");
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
        read(LogFormat.SURICATA, "suricata-eve/eve.json", "suricata-eve/suricata-logs-evelog.log");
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
    Findings found = read(LogFormat.NETFILTER, "iptables/iptables-logs.log");
    assertThat(found.problems)
        .containsExactly("iptables-logs.log:3: no IN= and OUT= (missing_field)");
    assertThat(found.lines())
        .containsExactly(
            "2026-06-08T14:34:33.000Z,195.54.160.107,51.15.166.67,8080,8123,6,drop,,",
            "2026-06-08T14:34:33.000Z,195.54.160.107,51.15.166.67,8080,8123,6,drop,,",
            "2026-09-27T20:56:38.000Z,127.0.0.1,127.0.0.53,49007,53,17,drop,IPTABLES-DROP,");

    Findings scan = read(LogFormat.NETFILTER, "iptables/iptables-scan-multi-port.log");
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
    Findings found = read(LogFormat.PF, "pf-filterlog/pf-logs.log");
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
    assertThat(read(LogFormat.BLOCKLIST, "blocklist/ipsum-head.txt").lines())
        .hasSize(2_000)
        .startsWith("77.90.185.20/32,ipsum-head.txt,");
    assertThat(read(LogFormat.BLOCKLIST, "blocklist/vpn-ipv6.txt").rows).hasSize(498);
    Findings vpn = read(LogFormat.BLOCKLIST, "blocklist/vpn-ipv4.txt");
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
        read(
            LogFormat.NETFLOW,
            Findings.OPTIONS.withSenders(Findings.stating(SETTINGS.getOrDefault(files, ""))),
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

  @Test
  void ciscoAsa() throws IOException {
    Findings found = read(LogFormat.ASA, "asa/asa_raw.log");
    assertThat(found.problems).singleElement().asString().startsWith("asa_raw.log:93:");
    assertThat(found.rows).filteredOn(Flow.class::isInstance).hasSize(49);
    assertThat(found.rows).filteredOn(FirewallEvent.class::isInstance).hasSize(14);
    assertThat(found.lines())
        .contains(
            "2027-01-05T08:52:28.000Z,7000,10.22.8.223,10.22.8.78,59614,8102,6,0,3433,,,,",
            "2016-08-05T20:21:04.000Z,14.169.120.66,172.18.105.105,,,47,deny,,",
            "2016-08-05T01:02:25.000Z,10.230.4.88,192.168.2.53,42350,53,17,deny,Inside_access_in,");
  }

  @Test
  void aFortiGatesInterimAndWebFilterRecordsDoNotRepeatASessionsBytes() throws IOException {
    Findings found = read(LogFormat.FORTIGATE, "fortigate/fortios-syslog.log");
    assertThat(found.problems).isEmpty();
    assertThat(found.skipped).isEqualTo(10);
    assertThat(found.sum(Flow::bytes)).isEqualTo(12_177);
    assertThat(found.lines())
        .startsWith(
            "2019-11-08T09:50:39.000Z,192.0.2.12,192.0.2.23,48216,14560,6,deny,0,",
            "2019-11-29T01:13:00.832Z,2001:db8::1:2,2001:db8::3:4,5353,5353,17,deny,0,")
        .endsWith(
            "2021-08-13T12:32:59.000Z,180000,192.0.2.211,192.0.2.254,62285,8888,17,1,92,,outbound,false,",
            "2021-08-13T12:32:59.000Z,180000,192.0.2.254,192.0.2.211,8888,62285,17,1,64,,inbound,true,");
  }

  @Test
  void mikroTik() throws IOException {
    Findings found = read(LogFormat.MIKROTIK, "mikrotik/mikrotik-logs.log");
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .hasSize(6)
        .contains(
            "2023-03-18T19:36:59.594Z,36.97.161.219,81.82.202.145,59388,23,6,drop,drop-tcp,",
            "2026-05-30T22:00:18.676Z,2001:db8:1234::1,2001:db8:1234::2,17850,51413,17,drop,forward,");
  }

  @Test
  void proxmox() throws IOException {
    Findings found =
        read(
            LogFormat.PROXMOX,
            new LineOptions(Findings.OPTIONS.clock(), null),
            "proxmox/proxmox-iptables.log");
    assertThat(found.problems).singleElement().asString().contains(":9:", "no_verdict");
    assertThat(found.rows.stream().map(row -> ((FirewallEvent) row).action()))
        .containsExactly(
            "drop", "allow", "reject", "reject", "allow", "reject", "reject", "reject", "drop");
    assertThat(found.lines())
        .contains(
            "2022-06-20T11:16:23.000Z,10.3.94.12,10.3.94.10,49566,22,6,reject,PVEFW-HOST-OUT,");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "cisco_asa_2.json, netflow-v9/netflow9_test_cisco_asa_2_ tpl_26x tpl_27x data",
    "softflowd.json, netflow-v9/netflow9_test_softflowd_ tpl_data",
    "softflowd.csv, netflow-v9/netflow9_test_softflowd_ tpl_data",
    "yaf.json, ipfix/ipfix_test_yaf_ tpls_option_tpl tpl45841 data45841 data45873",
    "yaf.csv, ipfix/ipfix_test_yaf_ tpls_option_tpl tpl45841 data45841 data45873"
  })
  void nfdumpsOutputGivesTheTrafficOfTheDatagramsThatItCollected(String output, String datagrams)
      throws IOException {
    String[] words = datagrams.split(" ", -1);
    Findings direct =
        read(
            LogFormat.NETFLOW,
            Stream.of(words).skip(1).map(end -> words[0] + end + ".dat").toArray(String[]::new));
    Findings printed = read(LogFormat.NFDUMP, "nfdump/" + output);
    assertThat(printed.problems).isEmpty();
    assertThat(traffic(printed)).isNotEmpty().isEqualTo(traffic(direct));
  }

  @Test
  void nfdumpsCsvOfAnAsaIsRefusedBecauseItsUpdatesLookLikeItsTotals() throws IOException {
    Findings found = read(LogFormat.NFDUMP, "nfdump/cisco_asa_2.csv");
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).hasSize(19).allMatch(problem -> problem.contains("-o json"));
  }

  @Test
  void anNfdumpRecordWithoutTimesHasTheTimeOfItsArrival() throws IOException {
    Findings found = read(LogFormat.NFDUMP, "nfdump/barracuda.csv");
    assertThat(found.lines()).hasSize(8).allMatch(line -> line.startsWith("2027-01-05T"));
  }

  @Test
  void sflow() throws IOException {
    String noon = "2027-01-04T12:00:00.000Z,,";
    Findings found =
        read(
            LogFormat.SFLOW,
            "sflow/sflow_issue_15918.dat",
            "sflow/sflow_counters_sample.dat",
            "sflow/sflow_with_lag_counters.dat",
            "sflow/sflow_flow_sample.dat",
            "sflow/sflow_flow_sample_eth_vlan.dat");
    assertThat(found.problems).isEmpty();
    assertThat(found.skipped).isEqualTo(1 + 12 + 2);
    assertThat(found.lines())
        .hasSize(6 + 5 + 1 + 1)
        .startsWith(
            noon + "192.168.227.2,192.168.101.2,49469,2055,17,1,1268,,,,200",
            noon + "142.250.200.99,192.168.100.104,443,52851,17,1,545,,,,200",
            noon + "fe80::f3a8:9738:cab4:2286,ff02::16,,,58,1,96,,,,200")
        .endsWith(noon + "10.243.2.11,10.243.13.15,63150,443,6,1,40,16,,,2000");
  }

  @Test
  void awsFlowLogsAsTextAndAsParquet() throws IOException {
    Findings found = read(LogFormat.AWS_VPC, "aws-vpc/v5.log", "aws-vpc/flows.parquet");
    assertThat(found.lines())
        .containsExactly(
            "2021-03-04T14:01:33.000Z,18000,198.51.100.6,192.0.2.156,443,50318,6,15,4895,19,,,",
            "2021-03-04T14:01:33.000Z,18000,192.0.2.156,198.51.100.7,50318,443,6,16,3015,23,,false,",
            "2015-08-12T13:47:43.000Z,1000,198.51.100.1,192.0.2.1,443,49152,6,10,840,,,,");
    assertThat(found.skipped).isEqualTo(1);
    assertThat(found.problems).hasSize(2);
  }

  private static List<String> traffic(Findings found) {
    return found.rows.stream()
        .map(row -> String.join(",", RowText.format(row).subList(2, 9)))
        .toList();
  }

  private static Findings read(LogFormat format, String... files) throws IOException {
    return read(format, Findings.OPTIONS, files);
  }

  private static Findings read(LogFormat format, LineOptions options, String... files)
      throws IOException {
    Findings found =
        Findings.of(
            format,
            options,
            Stream.of(files)
                .map(name -> OutsideSamples.FOLDER.resolve(name).toString())
                .toArray(String[]::new));
    assertThat(found.held).as("held records").isEmpty();
    assertThat(found.lacked).as("settings").isEmpty();
    // No setting can share an ASA's one count out between the two directions.
    assertThat(found.gaps())
        .as("doubts")
        .doesNotContain(GapCause.ASSUMED_RATE, GapCause.ASSUMED_TIME);
    assertThat(found.gaps().contains(GapCause.ASSUMED_DIRECTION))
        .isEqualTo(format == LogFormat.ASA);
    return found;
  }
}
