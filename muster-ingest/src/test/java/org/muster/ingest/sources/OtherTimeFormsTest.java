package org.muster.ingest.sources;

import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.FirewallEvent;
import org.muster.ingest.Findings;
import org.muster.ingest.Setting;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HoldCause;
import org.muster.store.segments.Period;

/** A line that is shipped or sent by syslog gets no time that its own header contradicts. */
class OtherTimeFormsTest {
  private static final Instant NOW = Instant.parse("2027-01-09T12:45:50Z");
  private static final String PACKET =
      "kernel: [UFW BLOCK] IN=eth0 OUT= MAC=00:11:22:33:44:55 SRC=::1:22:33 DST=::2 PROTO=TCP SPT=9 DPT=1 SEQ=1799491543 SYN";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Sat 2027-01-09 10:45:43 UTC fw @          | 10:45:43
          1799491543.000445 fw @                    | 10:45:43
          [Sat Jan  9 10:45:43 2027] @              | 10:45:43
          2027/01/09 10:45:43 fw @                  | 10:45:43
          fw 2027-01-09T10:45:43Z @                 | 10:45:43
          {"log":"@ ","time":"2027-01-09T10:45:43Z"} | 10:45:43
          janv. 09 10:45:43 fw @                    | 12:45:50
          09.01.2027 9:45:43 fw @                   | 12:45:50
          09.01.2027 10:45 fw @                     | 12:45:50
          <4>fw 1/9/27 10:45 AM @                   | 12:45:50
          Jan  9 10:45 fw @                         | 12:45:50
          2027年1月9日 10時45分43秒 fw @                  | 12:45:50
          2027-01-09_10-45-43 fw @                  | 12:45:50
          20270109-104543 fw @                      | 12:45:50
          20270109_104543 fw @                      | 12:45:50
          2027-01-09:10:45:43 fw @                  | 12:45:50
          09.01.2027 10.45.43 fw @                  | 12:45:50
          270109 104543 fw @                        | 12:45:50
          [2027-009/10h45] @                        | 12:45:50
          """)
  void aBacklogIsHeld(String line, String time) {
    RowList parsed = parse(LogFormat.NETFILTER, line);
    assertThat(parsed.rows).isEmpty();
    HeldRecord held = (HeldRecord) parsed.remarks.getFirst();
    assertThat(held.cause()).isEqualTo(HoldCause.UNKNOWN_TIME);
    assertThat(((FirewallEvent) held.rows().getFirst()).timeMillis())
        .isEqualTo(Instant.parse("2027-01-09T" + time + "Z").toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NETFILTER | @
          NETFILTER | vm-20250109115431 @
          NETFILTER | node-1699491543 @
          NETFILTER | <4>3f2a9c104543 @
          NETFILTER | 192.0.2.1 fw-104 kern.warn @
          NETFILTER | 192.0.2.1:514 [2001:db8::1] @
          NETFILTER | [ 1045.431234] fw @
          NETFILTER | <189>104543: 3com-104 @
          NETFILTER | <4>1 - fw kernel 1045 - - @
          NETFILTER | 1045 DROP rule: IN=eth0 OUT= SRC=::1 DST=::2 PROTO=TCP SPT=9 DPT=1
          NETFILTER | <4>10-0-0-1 kern.warn @
          NETFILTER | <4>5506-1 : @
          NETFILTER | <4>("U7PG2,802aa8123456,v4.3.28") @
          NETFILTER | <4>245012345678,UAP-6.5.28+14491: @
          NETFILTER | [ 1045.431234 <    0.000120>] fw @
          NETFILTER | 2001.0101.1230 @
          NETFILTER | <4>2001:db8::10:20:30 @
          NETFILTER | <4>fw 2027-01-09T12:45:43Z @
          NETFILTER | 2027/01/09 12:45:43 fw @
          PF        | filterlog[1]: 5,,,1700000000,em0,match,block,in,4,0x0,,64,1,0,DF,17,udp,60,192.0.2.1,192.0.2.2,9,53,40
          ASA       | %ASA-6-302014: Teardown TCP connection 1799491543 for outside:203.0.113.9/443 to inside:10.0.0.5/9 duration 10:00:05 bytes 4000 TCP FINs
          """)
  void aLineWithNoTimeOrThePresentOneIsStored(LogFormat format, String line) {
    assertThat(parse(format, line).rows).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Fri Jan  8 03:01:01 PM UTC 2027 fw    | 15:01:01
          2027-01-08 03:01:01 PM fw             | 15:01:01
          2027-01-08 12:01:01 am fw             | 00:01:01
          Jan  8 12:01:01 PM fw                 | 12:01:01
          Jan  8 03:01:01 pm                    | 03:01:01
          Jan  8 15:01:01 PM                    | 15:01:01
          Jan  8 15:01:01 CET                   | 15:01:01
          Jan  8 2027 20:01:01+05:00 fw         | 15:01:01
          Fri Jan  8 20:01:01 2027 +0500 fw     | 15:01:01
          Fri Jan  8 20:01:01 +05 2027 fw       | 15:01:01
          2027-01-08 20:01:01 +05 fw            | 15:01:01
          Fri Jan  8 16:01:01 CET 2027 fw       | 15:01:01
          2027-01-08T16:01:01:000+01:00 fw      | 15:01:01
          2027-01-08 16:01:01 +0100, fw         | 15:01:01
          2027-01-08 12:01:01 -0300 -03 fw      | 15:01:01
          2027-01-08 15:01:01 +0000 +0000 fw    | 15:01:01
          2027-01-08 15:01:01 UTC +0000 fw      | 15:01:01
          2027-01-08 16:01:01 GMT +01:00 fw     | 15:01:01
          2027-01-08 16:01:01 UTC +1 fw         | 15:01:01
          2027-01-08 16:01:01 CET +0100 fw      | 15:01:01
          Fri Jan  8 23:01:01 2027 +0800 +08 fw | 15:01:01
          Jan  8 20:01:01,000 +0500 fw          | 15:01:01
          Jan  8 03:01:01pm                     | 15:01:01
          Jan  8 03:01:01 p.m. fw               | 15:01:01
          Jan  8 03:01:01 PM, fw                | 15:01:01
          Jan  8 03:01:01\u202fPM fw            | 15:01:01
          Jan  8 03:01:01 pm fw ulogd[1]:       | 15:01:01
          Jan  8 03:01:01 pm fw kern.warn       | 15:01:01
          Fri Jan  8 16:01:01 CET 2027: fw      | 15:01:01
          Fri Jan  8 05:01:01 PM SAST 2027 fw   | 15:01:01
          Fri Jan  8 23:01:01 AWST 2027 fw      | 15:01:01
          Fri Jan  8 05:01:01 HST 2027 fw       | 15:01:01
          Jan  8 15:01:01 WEST:                 | 15:01:01
          Jan  8 15:01:01 CORE 2001:            | 15:01:01
          2027-01-08T03:01:01+00:00 pm fw       | 03:01:01
          <4>1 2027-01-08T03:01:01Z PM          | 03:01:01
          Fri Jan  8 03:01:01 2027 PM           | 03:01:01
          Jan  8 03:01:01 pm kern.warn          | 03:01:01
          2027-01-08T03:01:01 PM                | 03:01:01
          Jan  8 03:01:01 pm 2001:              | 03:01:01
          Jan  8 03:01:01 pm pm                 | 03:01:01
          """)
  void whatFollowsTheSecondsIsRead(String header, String time) {
    assertThat(parse(LogFormat.NETFILTER, header + " @").rows)
        .map(row -> Instant.ofEpochMilli(((FirewallEvent) row).timeMillis()))
        .containsExactly(Instant.parse("2027-01-08T" + time + "Z"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Jan  8 03:01:01 PM @", "Jan  8 20:01:01 +5 fw @"})
  void orElseItIsNotPassedOver(String line) {
    Findings found = new Findings();
    LogFormat.NETFILTER
        .newParser("", Findings.OPTIONS)
        .accept(line.replace("@", PACKET), () -> "", found);
    assertThat(found.rows).isEmpty();
    assertThat(found.held.size() + found.problems.size()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08 12:01:01 -0300 +03 fw @",
        "2027-01-08 16:01:01 CET fw @",
        "2027-01-08 09:01:01 CST 2001:db8::1 @",
        "Fri Jan  8 16:01:01 2027 CET fw @",
        "Fri Jan  8 12:01:01 BRT 2027 fw @",
        "Jan  8 03:01:01 pm 192.0.2.1 @",
        "Jan  8 20:01:01 +5 fw @"
      })
  void aHeaderWithTwoMeaningsIsHeld(String line) {
    RowList parsed = parse(LogFormat.NETFILTER, line);
    assertThat(parsed.rows).isEmpty();
    assertThat(parsed.remarks).singleElement().isInstanceOf(HeldRecord.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Wed Jan  8 22:01:01 WIB 2025 fw | UTC
          Wed Jan  8 10:01:01 CST 2025 fw | America/Havana
          2025-01-08 17:01:01 SAST fw     | Africa/Johannesburg
          2025-01-08 16:01:01 CET fw      | +01:00
          """)
  void anAbbreviationIsReadWithItsYearAndTheSourcesZone(String header, ZoneId zone) {
    Findings found = new Findings();
    LogFormat.NETFILTER
        .newParser("", new LineOptions(Clock.fixed(NOW, zone), null))
        .accept(header + " " + PACKET, () -> "", found);
    assertThat(found.rows)
        .map(row -> Instant.ofEpochMilli(((FirewallEvent) row).timeMillis()))
        .containsExactly(Instant.parse("2025-01-08T15:01:01Z"));
  }

  @Test
  void anUnknownZoneInTheHostsPlaceIsNotPassedOver() {
    assertThat(parse(LogFormat.NETFILTER, "2027-01-08 12:01:01 BRT fw @").rows)
        .map(row -> Instant.ofEpochMilli(((FirewallEvent) row).timeMillis()))
        .doesNotContain(Instant.parse("2027-01-08T12:01:01Z"));
  }

  @ParameterizedTest
  @CsvSource({
    "BRT fw, true",
    "RELAY fw, true",
    "CET fw, true",
    "PM, true",
    "pm, false",
    "CET, false"
  })
  void aWordAfterTheTimeIsHeldOrDoubtedUntilItIsSaidToBeAHost(String words, boolean isHeld) {
    String line = "Jan  3 03:01:01 " + words + " " + PACKET;
    Findings unstated = new Findings();
    LogFormat.NETFILTER.newParser("", Findings.OPTIONS).accept(line, () -> "", unstated);
    assertThat(unstated.lacked).containsExactly(Setting.HEADER);
    assertThat(isHeld ? unstated.held : unstated.rows).hasSize(1);
    assertThat(unstated.gaps().contains(GapCause.ASSUMED_TIME)).isEqualTo(!isHeld);

    Findings stated = new Findings();
    LineOptions hosts = Findings.OPTIONS.withSenders(Findings.stating("header=hosts"));
    LogFormat.NETFILTER.newParser("", hosts).accept(line, () -> "", stated);
    assertThat(stated.lines()).singleElement().asString().startsWith("2027-01-03T03:01:01");
    assertThat(stated.remarks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"03:01:01 EDGE", "03:01:01 am", "15:01:01 pm", "03:01:01 WET", "03:01:01 fw EDGE"})
  void anOrdinaryHostNeedsNoSetting(String header) {
    RowList parsed = parse(LogFormat.NETFILTER, "Jan  8 " + header + " @");
    assertThat(parsed.rows).hasSize(1);
    assertThat(parsed.remarks).isEmpty();
  }

  @Test
  void aHeldLineMayBeMissingFromAnyEarlierHour(@TempDir Path folder) throws Exception {
    try (SiteStore store = SiteStore.open(folder.resolve("store"), "site")) {
      store.append(parse(LogFormat.NETFILTER, "janv. 09 10:45:43 fw @").batches().getFirst());
      Period earlier = new Period(0, NOW.minusSeconds(7_000).toEpochMilli() * 1_000);
      try (Snapshot snapshot = store.pin()) {
        assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, earlier)).getGapsList())
            .hasSize(1);
      }
    }
  }

  @Test
  void andFromTheMinuteOfItsArrival(@TempDir Path folder) throws Exception {
    try (SiteStore store = SiteStore.open(folder.resolve("store"), "site")) {
      long micros = System.currentTimeMillis() * 1_000;
      Period minute = new Period(micros - 60_000_000, micros);
      store.append(
          parse(LogFormat.NETFILTER, "Thu 2025-01-09 07:45:50 EST fw @").batches().getFirst());
      try (Snapshot snapshot = store.pin()) {
        assertThat(snapshot.covered(() -> Map.of(Table.FIREWALL, minute)).getGapsList()).hasSize(1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%tQ fw @",
        "[%ts.123] @",
        "fw %ts @",
        "ts=%ts fw @",
        "%td Jan %<tY %<tT fw @",
        "[Jan %te %<tR] @",
        "%tY%<tm%<tdT%<tH%<tM%<tSZ fw @",
        "%tY%<tm%<td%<tH%<tM%<tS fw @",
        "%tY/%<tm/%<td %<tT:123 fw @",
        "<4>%tF %<tR fw @",
        "%tF %<tH.%<tM.%<tS fw @"
      })
  void aFormIsStoredIfPromptAndHeldIfLate(String form) {
    assertThat(parse(LogFormat.NETFILTER, form.formatted(NOW.atZone(UTC))).rows).hasSize(1);
    RowList late = parse(LogFormat.NETFILTER, form.formatted(NOW.atZone(UTC).minusHours(2)));
    assertThat(late.rows).isEmpty();
    assertThat(late.remarks).singleElement().isInstanceOf(HeldRecord.class);
  }

  private static RowList parse(LogFormat format, String line) {
    RowList parsed = new RowList(null);
    LineOptions options = new LineOptions(Clock.fixed(NOW, UTC), null).asLive();
    format
        .newParser("", options.datedBy(() -> OptionalLong.of(NOW.toEpochMilli())))
        .accept(line.replace("@", PACKET), () -> "", parsed);
    return parsed;
  }
}
