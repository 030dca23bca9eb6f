package org.muster.ingest.lines;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.ingest.ZeekLog;
import org.muster.ingest.files.LogFormat;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;

/** Variants and damage that the sample files do not have. */
class LineParsersTest {
  private static final String HITS =
      "%ASA-4-106100: access-list in denied tcp a/::1(9) -> b/::2(443) hit-cnt ";

  @ParameterizedTest(name = "{1}")
  @CsvFileSource(resources = "lines.txt", delimiter = '|', quoteCharacter = '`')
  void parses(String format, String line, String expected) {
    Findings found = new Findings();
    LogFormat.named(format).newParser("list", Findings.OPTIONS).accept(line, () -> "here", found);
    String outcome =
        String.join(" ", found.lines())
            + String.join(" ", found.problems).replaceAll(".*\\(|\\)", "")
            + "skipped".repeat(found.skipped)
            + "held".repeat(found.held.size());
    assertThat(outcome).isEqualTo(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      [UFW LIMIT BLOCK]                           | deny
      DropInvalid:                                | drop
      [WAN_IN-2001-R]                             | reject
      [WAN_IN-default-A]                          | allow
      [LAN_IN-A-2000] DESCR="Drop guests"         | allow
      [LAN_IN-RET-2000] DESCR="Drop guests"       | no_verdict
      NEW-CONN:                                   | no_verdict
      dropbear:                                   | no_verdict
      blocklist-hit:                              | no_verdict
      would-drop:                                 | no_verdict
      ACCEPT-from-drop-zone:                      | no_verdict
      ''                                          | no_verdict
      """)
  void aVerdictIsNeverGuessed(String prefix, String expected) {
    Findings found = new Findings();
    String line =
        "Jan  1 01:00:00 gate kernel: " + prefix + " IN=a OUT= SRC=10.0.0.1 DST=10.0.0.2 PROTO=47";
    new NetfilterParser(new LineOptions(Findings.OPTIONS.clock(), null))
        .accept(line, () -> "here", found);
    Stream<String> actions = found.rows.stream().map(row -> ((FirewallEvent) row).action());
    Stream<String> reasons = found.problems.stream().map(text -> text.replaceAll(".*\\(|\\)", ""));
    assertThat(Stream.concat(actions, reasons)).containsExactly(expected);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "Built outbound, '10.0.0.1,192.0.2.1,5000,443,6,0,900,,,false,'",
    "Built inbound, '192.0.2.1,10.0.0.1,443,5000,6,0,900,,,false,'",
    "lost, '192.0.2.1,10.0.0.1,443,5000,6,0,900,,,,'"
  })
  void anAsaConnectionIsOneFlowFromTheSideThatBeganIt(String start, String expected) {
    String ends = " TCP connection 7 for outside:192.0.2.1/443%s to inside:10.0.0.1/5000%s";
    LineParser parser = new AsaParser(Findings.OPTIONS.asLive());
    Findings found = new Findings();
    Stream.of(
            "%ASA-6-302013: " + start + ends.formatted(" (192.0.2.1/443)", " (198.51.100.1/6000)"),
            "%ASA-6-302014: Teardown" + ends.formatted("", "") + " duration 1:00:01 bytes 900")
        .forEach(line -> parser.accept(line, () -> "here", found));
    assertThat(found.lines()).containsExactly("2027-01-04T10:59:59.000Z,3601000," + expected);
  }

  @ParameterizedTest(name = "{0} {1}")
  @CsvSource({"conn.log, conn, 1", "piped, conn_long, 0", "piped, dns, 0", "conn_long.log, , 0"})
  void onlyZeeksConnLogGivesRowsAlsoAfterARestart(String file, @Nullable String path, int rows) {
    LineParser parser = new ZeekParser(file, false);
    Findings found = new Findings();
    String header = (path == null ? "" : "#path\t" + path + "\n") + ZeekLog.header(0);
    header.lines().forEach(line -> parser.accept(line, () -> "here", found));
    LineParser resumed = new ZeekParser("renamed", false);
    resumed.accept(parser.header().orElseThrow(), () -> "here", found);
    resumed.accept(ZeekLog.line(1).strip(), () -> "here", found);
    assertThat(found.rows).hasSize(rows);
    assertThat(found.problems).isEmpty();
  }

  @Test
  void anAccessListsHitsAreEachARow() {
    Findings found =
        ofAsa(
            "%ASA-4-106100: access-list in denied tcp a/::1(9) -> b/::2(443) hit-cnt 500 300-second interval [0x1, 0x0]");
    assertThat(found.rows).hasSize(500);
  }

  @Test
  void anIntervalsOnlyHitMayBeTheFirstAgain() {
    assertThat(ofAsa(HITS + "1 first hit").gaps()).isEmpty();
    assertThat(ofAsa(HITS + "1 300-second interval").gaps())
        .containsExactly(GapCause.POSSIBLY_REPEATED);
  }

  @Test
  void aConnectionThatIsReportedAsOpenIsPassedOn() {
    Findings found =
        ofAsa(
            "%ASA-6-302013: Built inbound TCP connection 7 for a:192.0.2.1/9 (192.0.2.1/9) to b:192.0.2.2/22 (192.0.2.2/22)");
    assertThat(found.open).singleElement().returns(22, Flow::destinationPort);
  }

  private static Findings ofAsa(String message) {
    Findings found = new Findings();
    LogFormat.ASA
        .newParser("", Findings.OPTIONS)
        .accept("Jan  4 11:00:00 fw : " + message, () -> "", found);
    return found;
  }

  @Test
  void repeatsWithoutTheirTextAreOfTheirOwnHostsLastLine() {
    SenderMemory memory = new SenderMemory();
    Findings found = new Findings();
    for (String line :
        List.of(
            "east kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=1",
            "west dhcpd[77]: DHCPACK",
            "east last message repeated 5 times",
            "west last message repeated 6 times",
            "north last message repeated 7 times")) {
      LogFormat.NETFILTER
          .newParser("", Findings.OPTIONS)
          .knowing(memory)
          .accept("Jan  4 11:00:00 " + line, () -> line, found);
    }
    assertThat(found.problems)
        .map(problem -> problem.split(" ", -1)[0])
        .containsExactly("east", "north");
  }

  @ParameterizedTest
  @CsvSource({
    "PF, <4>Jan  4 11:00:00 fw filterlog[9]:",
    "PF, <4>1 2027-01-04T11:00:00Z fw filterlog 9 - -",
    "ASA, <4>Jan  4 11:00:00 fw %ASA-4-106023[9]:",
    "NETFILTER, '<4>1 2027-01-04T11:00:00Z fw kernel 9 - [meta sequenceId=\"3\"]'",
    "MIKROTIK, 'Jan  4 11:00:00 fw firewall,info[9]:'",
    "FORTIGATE, Jan  4 11:00:00 fw date=2027-01-04[9]:"
  })
  void syslogNgsRepeatsAreCountedUnderAnyTag(LogFormat format, String start) {
    Findings found = new Findings();
    String notice =
        " Last message 'in:ether1 out:(none)' repeated 9 times, suppressed by syslog-ng on r";
    format.newParser("", Findings.OPTIONS).accept(start + notice, () -> "here", found);
    assertThat(found.problems).singleElement().asString().contains("repeats without their text");
  }

  @Test
  void anotherProgramsLineNeedNotBeText() {
    Findings found = new Findings();
    LogFormat.NETFILTER
        .newParser("", Findings.OPTIONS)
        .accept("Jan  4 11:00:00 fw sshd[9]: Bad version '\uFFFD\1'", () -> "here", found);
    assertThat(found.problems).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "<4>Jan  4 11:00:00 fw-1.example kernel: x, fw-1.example",
    "<4>1 2027-01-04T11:00:00Z FW filterlog 9 - - x, FW",
    "Jan 04 2027 11:00:00 UTC asa : %ASA-4-1, asa",
    "Jan  4 11:00:00 relay Jan  4 11:00:00 2001:db8::1 kernel: x, 2001:db8::1",
    "Jan  4 11:00:00 filterlog[9]: x, ''",
    "Jan  4 11:00:00 123456 kernel: x, ''",
    "Jan  4 11:00:00 last message repeated 2 times, ''"
  })
  void aLineNamesItsHost(String line, String host) {
    assertThat(SyslogHeaders.host(line)).isEqualTo(host);
  }

  @Test
  void aZeekHeaderSaysNothingAboutJsonRecords() throws IOException {
    LineParser parser = new ZeekParser("syslog", false);
    Findings found = new Findings();
    parser.accept("#path\tdns", () -> "here", found);
    String record = Files.readAllLines(Findings.SAMPLES.resolve("zeek.json")).getFirst();
    parser.accept(record, () -> "here", found);
    assertThat(found.rows).isNotEmpty();
  }

  /** A pattern that takes cubic time needs over an hour for these. */
  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void aLineFullOfTimesIsReadQuickly() {
    LineParser parser = new NetfilterParser(Findings.OPTIONS);
    Findings found = new Findings();
    for (int line = 0; line < 5_000; line++) {
      parser.accept(":11".repeat(333) + "IN= OUT=", () -> "here", found);
    }
    assertThat(found.problems).hasSize(5_000);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "ufw, netfilter.log",
    "pf, pf.log",
    "asa, asa.log",
    "fortigate, fortigate.log",
    "mikrotik, mikrotik.log",
    "proxmox, proxmox.log",
    "zeek, zeek.json"
  })
  void aLastLineThatIsCutAnywhereGivesItsRightRowsOrNone(String format, String sample)
      throws IOException {
    int kept = 0;
    for (String line : Files.readAllLines(Findings.SAMPLES.resolve(sample))) {
      Findings whole = new Findings();
      LogFormat.named(format).newParser("log", Findings.OPTIONS).accept(line, () -> "", whole);
      for (int length = 0; length <= line.length() && !whole.rows.isEmpty(); length++) {
        Findings cut = new Findings();
        LogFormat.named(format)
            .newParser("log", Findings.OPTIONS)
            .acceptUnterminated(line.substring(0, length), () -> "", cut);
        assertThat(cut.lines()).as(line.substring(0, length)).isIn(List.of(), whole.lines());
        kept += cut.rows.size();
      }
    }
    assertThat(kept).isPositive();
  }

  /** In each line, # stands for a digit that tells the two apart. */
  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ufw | Jan  1 0#:00:00 fw kernel: [12.34] [DROP #] IN=a OUT= SRC=::# DST=::9 PROTO=TCP SPT=#1 DPT=#2 SYN
      ufw | 2027-01-01T0#:00:00.50+01:00 fw kernel: DROP # IN=a OUT= SRC=::# DST=::9 PROTO=TCP SPT=#1 DPT=#2 SYN
      pf | <134>1 2027-01-01T0#:00:00Z fw filterlog 12 - [meta id="1"] #,,,,em0,match,block,in,4,0x0,,64,1,0,none,6,tcp,60,10.0.0.#,10.0.0.9,#1,#2,0,S
      pf | Jan  1 0#:00:00 fw filterlog[12]: #,,,,em0,match,block,in,4,0x0,,64,1,0,none,6,tcp,60,10.0.0.#,10.0.0.9,#1,#2,0,S
      mikrotik | 2027-01-01T0#:00:00Z gw firewall,info drop # input: in:WAN out:LAN, proto TCP (SYN), 10.0.0.#:1->10.0.0.9:#2, len 60
      asa | Jan 01 2027 0#:00:00 fw : %ASA-4-106023: Deny tcp src a:10.0.0.#/1 dst b:10.0.0.9/#2 by access-group "in#" [0x0, 0x0]
      asa | 2027-01-01T0#:00:00Z fw %ASA-2-106006: Deny inbound UDP from 10.0.0.#/1 to 10.0.0.9/# on interface a
      fortigate | date=2027-01-01 time=0#:00:00 devname="fw" eventtime=179900000# logid="0000000013" type="traffic" srcip=::# dstip=::9 dstport=#2 proto=6 action="deny" rcvdpkt=0 x=1
      fortigate | date=2027-01-01 time=0#:00:00 logid=0000000013 type=traffic srcip=::# srcintf="port" dstip=1::# proto=1 action=deny policyid=# rcvdpkt=0 x=1
      proxmox | 0 6 HOST-# 01/Jan/2027:0#:00:00 +0000 DROP: IN=a SRC=::# DST=::9 PROTO=TCP SPT=#1 DPT=#2 SYN
      """)
  void aLineThatIsCutAnywhereAndJoinedToTheNextGivesNoFalseRow(String format, String form) {
    String first = form.replace('#', '1');
    String second = form.replace('#', '2');
    List<String> firstRows = parsed(format, first).lines();
    List<String> secondRows = parsed(format, second).lines();
    assertThat(secondRows).hasSize(1);
    String other = "Jan  1 03:00:00 fw kernel: eth0 is up";
    String otherOfItsForm = second.replaceFirst(" (fw|gw) .*", " $1 kernel: eth0 is up");
    for (int length = 1; length < first.length(); length++) {
      String piece = first.substring(0, length);
      Findings joined = parsed(format, piece + second);
      if (!joined.lines().equals(secondRows)) {
        assertThat(joined.lines()).as(piece).isEmpty();
        assertThat(joined.problems.size() + joined.held.size()).as(piece).isPositive();
      }
      assertThat(parsed(format, piece + other).lines()).as(piece).isIn(List.of(), firstRows);
      if (!otherOfItsForm.equals(second)) {
        assertThat(parsed(format, piece + otherOfItsForm).lines())
            .as(piece)
            .isIn(List.of(), firstRows);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "fw ", "fw kern.", "fw kernel:", "other "})
  void aLineThatFollowsACutBetweenWordsIsHeld(String words) {
    String line = "Jan  1 02:00:00 fw kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=47";
    Findings found = parsed("ufw", line, "Jan  1 01:00:00 " + words + line);
    assertThat(found.lines()).isEqualTo(parsed("ufw", line).lines());
    assertThat(found.held).map(HeldRecord::cause).containsExactly(HoldCause.TWO_HEADERS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.0.1 Jan  1 09:00:00 gw", "gw pflog: Jan  1 01:00:00 gw"})
  void aFirewallMayLogDirectlyAndThenThroughARelay(String words) {
    String message =
        " filterlog[77]: 53,,,1000102631,em0,match,block,in,4,0x0,,64,600,0,none,6,tcp,44,"
            + "192.0.2.1,10.0.2.15,1024,22,0,S,31552001,,65535,,mss";
    String direct = "Jan  1 01:00:00 gw" + message;
    String relayed = "Jan  1 01:00:00 " + words + message;
    Findings found = parsed("pf", direct, relayed, relayed);
    assertThat(found.problems).isEmpty();
    assertThat(found.lines()).hasSize(3).containsOnly(found.lines().getFirst());
  }

  @Test
  void aLogMayHaveRelayedLinesAmongAnotherFirewallsOwn() {
    String message = " kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=47";
    String direct = "Jan  1 01:00:00 fw" + message;
    String relayed = "Jan  1 01:00:00 10.0.0.1 Jan  1 09:00:00 gw" + message;
    Findings found = parsed("ufw", direct, relayed, relayed, direct, relayed);
    assertThat(found.problems).isEmpty();
    assertThat(found.lines()).hasSize(5).containsOnly(found.lines().getFirst());
  }

  @Test
  void aLineThatIsCutAfterItsHostDoesNotGiveTheNextItsTime() {
    String line = "Jan  1 02:00:00 fw kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=47";
    Findings found = parsed("ufw", "Jan  1 01:00:00 fw " + line, "Jan  1 01:00:00 other " + line);
    assertThat(found.rows).isEmpty();
    assertThat(found.held).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gw ",
        "10.0.0.1 : ",
        "10.0.0.1 :",
        "10.0.0.1  ",
        "10.0.0.1 <4>",
        "10.0.0.1 4711: ",
        "10.0.0.1 4711: *",
        "gw pflog: ",
        "10.0.0.1 #011",
        "10.0.0.1 #012",
        "10.0.0.1 local4.warning ",
        "a Jan  1 05:00:00 b "
      })
  void aHeaderThatARelayHasKeptIsNoCut(String words) {
    String message = " gw filterlog[1]: 5,,,,em0,match,block,in,6,0x0,0,64,gre,47,84,::1,::2,";
    String relayed = "Jan  1 01:00:00 " + words + "Jan 01 09:00:00" + message;
    String direct = "Jan  1 01:00:00" + message;
    Findings found = parsed("pf", relayed, relayed);
    assertThat(found.problems).isEmpty();
    assertThat(found.held).isEmpty();
    assertThat(found.lines()).isEqualTo(parsed("pf", direct, direct).lines());
  }

  @Test
  void aRelayMayRepeatTheHostAndTheTag() {
    aHeaderThatARelayHasKeptIsNoCut("gw filterlog[1]: ");
  }

  @Test
  void aBlocklistsNetworkMayBeFollowedByItsMask() {
    assertThat(parsed("blocklist", "1.0.2.0/24 255.255.255.0").rows).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0.1.0/24,1.0.1.0/24", "1.0.1.0/24 :: spam"})
  void aBlocklistsLineMayRepeatItsNetworkOrHaveColonsBeforeARemark(String line) {
    assertThat(parsed("blocklist", line).lines())
        .isEqualTo(parsed("blocklist", "1.0.1.0/24").lines());
  }

  @Test
  void aShortMessageOfAFortiGateThatIsCutInsideItsPolicyGivesNoRow() {
    String line =
        "eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" srcip=::1 dstip=::2 proto=47"
            + " action=\"deny\" policyid=12";
    assertThat(parsed("fortigate", line.substring(0, line.length() - 1)).rows).isEmpty();
  }

  @Test
  void aBlocklistThatIsCutInsideItsLastAddressDoesNotBlockAnother() {
    Findings found = new Findings();
    LineParser parser = LogFormat.named("blocklist").newParser("log", Findings.OPTIONS);
    parser.acceptUnterminated("192.0.2.1", () -> "here", found);
    assertThat(found.rows).isEmpty();
  }

  @Test
  void repeatsWithoutTheirTextAreReportedAfterAFirewallsMessage() {
    String repeats = "Jan  1 01:00:00 fw last message repeated 3 times";
    String packet = "Jan  1 01:00:00 fw kernel: IN= OUT= SRC=::1 DST=::2 PROTO=47";
    Findings found = parsed("ufw", packet, repeats, "Jan  1 01:00:00 fw kernel: up", repeats);
    assertThat(found.problems).singleElement().asString().endsWith("(ambiguous)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Summary\nflows,bytes,packets,avg_bps,avg_pps,avg_bpp\n1,40,1,0,0,40",
        "No matching flows"
      })
  void nfdumpsRecordsGoOnAfterItsClosingLines(String closing) {
    String record = "2027-01-04 10:00:00,::1,::2,47,40";
    String text = String.join("\n", "ts,sa,da,pr,ibyt", record, closing, record, "rubbish");
    Findings found = parsed("nfdump", text.split("\n", -1));
    assertThat(found.rows).hasSize(2);
    assertThat(found.problems).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ts;sa;da;pr;ibyt;td\n2027-01-04 10:00:00;::1;::2;47;40;1,5\nSummary;;;;;",
        "sep=;\nTS;SA;DA;PR;IBYT;TD\n2027-01-04 10:00:00;::1;::2;47;40;1.5\n;;;;;",
        "x\tts\tsa\tda\tpr\tibyt\ttd\n\t2027-01-04 10:00:00\t::1\t::2\t47\t40\t1.5",
        "\"ts\",\"sa\",\"da\",\"pr\",\"ibyt\",\"td\"\n\"2027-01-04 10:00:00\",\"::1\",\"::2\",47,40,\"1,5\"",
        "te,td,sa,da,pr,ibyt,tr\n2027-01-04 10:00:01.5,1.5,::1,::2,47,40,2027-01-04 11:00:00"
      })
  void nfdumpsCsvGivesTheSameRowHoweverItWasSaved(String text) {
    Findings found = parsed("nfdump", text.split("\n", -1));
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .containsExactly("2027-01-04T10:00:00.000Z,1500,::1,::2,,,47,0,40,,,,");
  }

  @ParameterizedTest
  @ValueSource(strings = {"te", "tr"})
  void nfdumpsCsvWithoutAStartIsNotDatedByAnotherTime(String time) {
    Findings found = parsed("nfdump", time + ",sa,da,pr,ibyt", "2027-01-04 10:00:00,::1,::2,47,40");
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).singleElement().asString().contains("keep the column ts");
  }

  @Test
  void anAsasBytesOfBothDirectionsAreStoredWithADoubt() {
    String teardown =
        "Jan 04 2027 10:00:00: %ASA-6-302014: Teardown TCP connection 1 for outside:192.0.2.9/443 to inside:10.0.0.5/9 duration 0:00:05 bytes ";
    Findings found = parsed("asa", teardown + "4000 TCP FINs", teardown + "0 SYN Timeout");
    assertThat(found.rows).hasSize(2);
    assertThat(found.gaps()).containsExactly(GapCause.ASSUMED_DIRECTION);
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      nfdump    | ts,sa,da,pr,ibyt    | 2027-01-04 10:00:00,::1,::2,47,123   | 0 | truncated
      nfdump    | ts,sa,da,pr,ibyt,fl | 2027-01-04 10:00:00,::1,::2,47,123,1 | 1 | ''
      blocklist | ; list              | 198.51.100.0/2                       | 0 | truncated
      blocklist | ; list              | 192.0.0.0/2                          | 0 | truncated
      blocklist | ; list              | 2001:db8::1/12                       | 0 | truncated
      blocklist | ; list              | 198.51.100.0/24                      | 1 | ''
      blocklist | ; list              | 10.0.0.0/8                           | 1 | ''
      blocklist | ; list              | 2001:db8::/32                        | 1 | ''
      blocklist | ; list              | ; see 10.0.0.0/2                     | 0 | ''
      blocklist | ; list              | 192.0.2.31                           | 1 | ambiguous
      blocklist | ; list              | 10.0.0.0/8 ; SBL1                    | 1 | ambiguous
      """)
  void aLastLineThatMayBeCutIsReported(
      String format, String first, String last, int rows, String reason) {
    Findings found = new Findings();
    LineParser parser = LogFormat.named(format).newParser("log", Findings.OPTIONS);
    parser.accept(first, () -> "here", found);
    parser.acceptUnterminated(last, () -> "here", found);
    assertThat(found.rows).hasSize(rows);
    assertThat(String.join(" ", found.problems).replaceAll(".*\\(|\\)", "")).isEqualTo(reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "action=\"deny\" policyid=12 policyname=\"No tel",
        "action=\"close\" sentbyte=100 rcvd",
        "action=\"close\" sentbyte=100 rcvdbyte="
      })
  void aShortMessageOfAFortiGateThatIsPlainlyCutGivesNoRow(String end) {
    String start =
        "eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" srcip=::1 dstip=::2 proto=47 ";
    Findings found = parsed("fortigate", start + end);
    assertThat(found.rows).isEmpty();
    assertThat(found.problems).singleElement().asString().endsWith("(truncated)");
  }

  @Test
  void aFortiGatesMessageThatEndsInANumberAtARelaysLimitIsHeld() {
    endInANumberAfterAMessageOfLength(480, 1);
  }

  @Test
  void aFortiGatesMessageMayEndInANumberAfterALongerOne() {
    endInANumberAfterAMessageOfLength(700, 0);
  }

  @Test
  void aWholeSessionOfAFortiGateMayEndInItsLastCounter() {
    String line =
        Strings.padEnd("eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" note=", 420, 'x')
            + " srcip=::1 dstip=::2 proto=47 action=\"close\" duration=1 sentbyte=100 rcvdbyte=200"
            + " sentpkt=1 rcvdpkt=2";
    Findings found = parsed("fortigate", line + " appcat=\"unscanned\"", line);
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .hasSize(4)
        .isEqualTo(parsed("fortigate", line, line + " appcat=\"unscanned\"").lines());
    assertThat(parsed("fortigate", line, line).held).hasSize(2);
  }

  private void endInANumberAfterAMessageOfLength(int before, int held) {
    String start =
        "eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" srcip=::1 dstip=::2 proto=47"
            + " action=\"deny\"";
    Findings found =
        parsed(
            "fortigate",
            Strings.padEnd(start + " policyid=12 note=", before, 'x'),
            Strings.padEnd(start + " note=", 469, 'x') + " policyid=1");
    assertThat(found.rows).hasSize(2 - held);
    assertThat(found.held).hasSize(held);
    assertThat(found.problems).isEmpty();
  }

  @Test
  void aLongerMessageOfTheSameFortiGateReleasesOneThatEndedInItsPolicy() {
    String line =
        "devname=a eventtime=1799000000 logid=13 type=traffic srcip=::1 dstip=::2 proto=47"
            + " action=deny policyid=1";
    String longer = line + " service=GRE";
    assertThat(parsed("fortigate", line, longer.replace("=a ", "=b ")).held).hasSize(1);
    assertThat(parsed("fortigate", line, longer, line).rows).hasSize(3);
  }

  @Test
  void aSessionIsHeldIfItEndsInACounterWhereItsSenderHasBeenSeenToCut() {
    String start =
        "eventtime=1799000000 logid=13 type=traffic srcip=::1 dstip=::2 proto=47 action=close ";
    Findings found =
        parsed(
            "fortigate", start + "sentbyte=1 rcv", start + "sentbyte=12345", start + "sentbyte=7");
    assertThat(found.held).map(HeldRecord::raw).containsExactly(start + "sentbyte=12345");
    assertThat(found.sum(Flow::bytes)).isEqualTo(7);
  }

  @Test
  void aShortSessionThatIsCutInsideItsLastCounterIsNotStored() {
    String cut =
        "eventtime=1799000000 logid=13 type=traffic srcip=::1 dstip=::2 proto=47 action=close sentbyte=720 rcvdbyte=720 sentpkt=12 rcvdpkt=1";
    assertThat(parsed("fortigate", cut).rows).isEmpty();
  }

  @Test
  void aSessionWithoutReceivedCountsThatIsCutInsideItsPacketsIsNotStored() {
    String cut =
        "eventtime=1799000000 logid=13 type=traffic srcip=::1 dstip=::2 proto=47 action=close sentbyte=720 sentpkt=1";
    assertThat(parsed("fortigate", cut).rows).isEmpty();
  }

  @Test
  void aShortSessionOfAFortiGateMayLackItsLastCounters() {
    String line =
        "eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" srcip=::1 dstip=::2 proto=47"
            + " action=\"close\" duration=1 sentbyte=100 sentpkt=1";
    assertThat(parsed("fortigate", line + " appcat=x", line).rows).hasSize(2);

    String doubtful = line.replace(" sentpkt", " rcvdbyte=0 sentpkt");
    Findings found = parsed("fortigate", doubtful, doubtful + "2", doubtful);
    assertThat(found.rows).hasSize(2);
    assertThat(found.held).map(HeldRecord::raw).containsExactly(doubtful + "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sentbyte=12",
        "sentbyte=12 ",
        "sentbyte=0",
        "sentbyte=1234 rcvdbyte=56",
        "sentbyte=720 rcvdbyte=9 sentpkt=1"
      })
  void aSessionThatEndsInACounterIsHeldUntilALongerOneComes(String end) {
    String line =
        "eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" srcip=::1 dstip=::2 proto=47"
            + " action=\"close\" duration=1 ";
    Findings found = parsed("fortigate", line + end);
    assertThat(found.rows).isEmpty();
    assertThat(found.remarks).singleElement().isInstanceOf(HeldRecord.class);
  }

  @Test
  void aFortiGatesMessageThatARelayHasCutGivesNoFalseCounts() {
    String line =
        "eventtime=1799000000 logid=\"0000000013\" type=\"traffic\" srcip=::1 dstip=::2 proto=47"
            + " action=\"close\" note=\"%s\"".formatted("x".repeat(850))
            + " duration=10 sentbyte=1234 rcvdbyte=5678 sentpkt=12 rcvdpkt=34 appcat=\"unscanned\"";
    List<String> whole = parsed("fortigate", line).lines();
    assertThat(whole).hasSize(2);
    for (int length = line.indexOf(" srcip"); length < line.length(); length++) {
      Findings cut = parsed("fortigate", line.substring(0, length));
      assertThat(cut.lines())
          .as(line.substring(length))
          .isEqualTo(cut.problems.isEmpty() && cut.held.isEmpty() ? whole : List.of());
    }
  }

  private static Findings parsed(String format, String... lines) {
    Findings found = new Findings();
    LineParser parser = LogFormat.named(format).newParser("log", Findings.OPTIONS);
    Stream.of(lines).forEach(line -> parser.accept(line, () -> "here", found));
    return found;
  }

  /** In Paris, 02:00 to 03:00 comes twice on that day: at 00:00 and at 01:00 in UTC. */
  @ParameterizedTest(name = "{0} at {1}: {2}")
  @CsvSource({
    "true, 01:30, 02:30, 01:30",
    "true, 00:30, 02:30, 00:30",
    "false, 01:30, 01:10 02:30, 23:10 01:30",
    "false, 01:20, 02:10 02:20 02:30 02:10, 00:10 00:20 00:30 01:10",
    "false, 09:00, 02:10 02:58 02:57 02:05 02:50, 00:10 00:58 00:57 01:05 01:50"
  })
  void theHourThatComesTwiceIsToldByTheClockOrTheLineBefore(
      boolean live, String now, String local, String expected) {
    Clock clock = Clock.fixed(Instant.parse("2027-10-31T" + now + ":00Z"), ZoneId.of("CET"));
    LineOptions options = new LineOptions(clock, "drop");
    for (String day : List.of("Oct 31 ", "2027-10-31T")) {
      LineParser parser = new NetfilterParser(live ? options.asLive() : options);
      Findings found = new Findings();
      for (String time : Splitter.on(' ').split(local)) {
        String line = day + time + ":00 gate kernel: IN= OUT= SRC=::1 DST=::2 PROTO=47";
        parser.accept(line, () -> "here", found);
      }
      assertThat(found.lines().stream().map(row -> row.substring(11, 16)))
          .containsExactly(expected.split(" ", -1));
    }
  }
}
