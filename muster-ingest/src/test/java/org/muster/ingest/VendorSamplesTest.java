package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.RowText;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;

/** The real files of firewall appliances, of nfdump and of AWS give what SOURCES.md says. */
class VendorSamplesTest {
  @Test
  void ciscoAsa() throws IOException {
    Findings found = Findings.of(LogFormat.ASA, "asa/asa_raw.log");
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
    Findings found = Findings.of(LogFormat.FORTIGATE, "fortigate/fortios-syslog.log");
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
    Findings found = Findings.of(LogFormat.MIKROTIK, "mikrotik/mikrotik-logs.log");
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
        Findings.of(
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
        Findings.of(
            LogFormat.NETFLOW,
            Stream.of(words).skip(1).map(end -> words[0] + end + ".dat").toArray(String[]::new));
    Findings printed = Findings.of(LogFormat.NFDUMP, "nfdump/" + output);
    assertThat(printed.problems).isEmpty();
    assertThat(traffic(printed)).isNotEmpty().isEqualTo(traffic(direct));
  }

  @Test
  void nfdumpsCsvOfAnAsaIsRefusedBecauseItsUpdatesLookLikeItsTotals() throws IOException {
    Findings found = Findings.of(LogFormat.NFDUMP, "nfdump/cisco_asa_2.csv");
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).hasSize(19).allMatch(problem -> problem.contains("-o json"));
  }

  @Test
  void anNfdumpRecordWithoutTimesHasTheTimeOfItsArrival() throws IOException {
    Findings found = Findings.of(LogFormat.NFDUMP, "nfdump/barracuda.csv");
    assertThat(found.lines()).hasSize(8).allMatch(line -> line.startsWith("2027-01-05T"));
  }

  @Test
  void awsFlowLogsAsTextAndAsParquet() throws IOException {
    Findings found = Findings.of(LogFormat.AWS_VPC, "aws-vpc/v5.log", "aws-vpc/flows.parquet");
    assertThat(found.lines())
        .containsExactly(
            "2021-03-04T14:01:33.000Z,18000,198.51.100.7,192.0.2.156,443,50318,6,15,4895,19,,,",
            "2021-03-04T14:01:33.000Z,18000,192.0.2.156,198.51.100.6,50318,443,6,16,3015,7,,false,",
            "2015-08-12T13:47:43.000Z,1000,198.51.100.1,192.0.2.1,443,49152,6,10,840,,,,");
    assertThat(found.skipped).isEqualTo(1);
    assertThat(found.problems).hasSize(2);
  }

  private static List<String> traffic(Findings found) {
    return found.rows.stream()
        .map(row -> String.join(",", RowText.format(row).subList(2, 9)))
        .toList();
  }
}
