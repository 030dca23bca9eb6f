package org.muster.client.lists;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndicatorFileTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      203.0.113[.]7 => 203.0.113.7
      203(.)0{.}113[dot]7 => 203.0.113.7
      203 [.] 0 [.] 113 [.] 7 => 203.0.113.7
      203.0.113.7[:]8443 => 203.0.113.7
      hxxps[://]203.0.113[.]7:8443/24 => 203.0.113.7
      2001[:]DB8[:][:]1 => 2001:db8::1
      [2001:db8::1]:443 => 2001:db8::1
      http://203.0.113.7?mail=a@198.51.100.1 => 203.0.113.7
      http://a@198.51.100.1@203.0.113.7#b@192.0.2.1 => 203.0.113.7
      c2.example|203.0.113.7 => 203.0.113.7
      203.0.113.0 203.0.113.255 24 => 203.0.113.0/24
      224.0.0.0/3 => 224.0.0.0/3
      64496 | Heron, Inc. | 203.0.113.7 | sshpwauth => 203.0.113.7
      203.0.113.7/32 => 203.0.113.7
      203.0.113.7/24 => 203.0.113.0/24
      203.0.113.0/24 ; SBL123 => 203.0.113.0/24
      203.0.113.7 # seen twice, at 192.0.2.1 => 203.0.113.7
      """)
  void readsAnIndicatorAsItIsPublished(String written, String meant) {
    IndicatorFile file = IndicatorFile.parse(written);
    assertThat(file.table().rows()).containsExactly(List.of(meant));
    assertThat(file.summary()).isEqualTo("1 row of (ip inet)");
  }

  /** With a line separator in its path, the match once failed, and was tried again at each @. */
  @Test
  void aFileOfAnotherFormatIsNotSaidToLackAddresses() {
    assertThatThrownBy(
            () -> IndicatorFile.parse("{\n  \"Event\": {\n    \"value\": \"203.0.113.50\"\n  }\n}"))
        .hasMessageContaining("mentions addresses");
  }

  @Test
  void aHostsFileIsNoListOfAddresses() {
    for (String hosts :
        List.of("# ads\n0.0.0.0 a.example\n", "127.0.0.1\ta.example\r\n127.0.0.1\tb.example")) {
      assertThatThrownBy(() -> IndicatorFile.parse(hosts)).hasMessageContaining("is a hosts file");
    }
    assertThat(IndicatorFile.parse("192.0.2.1 a.example\n192.0.2.2 b.example").table().rows())
        .hasSize(2);
  }

  @Test
  void aHostsFileIsKnownWhereverItsSinkholesComeIn() {
    String names = "@ a.example\n@ b.example\n@ c.example\n@ d.example\n";
    for (String hosts :
        List.of(
            "192.168.1.5 printer.lan\n" + names.replace("@", "192.0.2.53"),
            names.replace("@", "192.0.2.53") + names.replace("@", "2001:db8::53"),
            names.replace("@", "192.0.2.53").replace(".example", ""),
            "127.0.0.1 localhost\n10.0.0.5 printer\n10.0.0.6 nas\n",
            "0.0.0.0 adserver\n",
            "0.0.0.0 a.example;ads\n")) {
      assertThatThrownBy(() -> IndicatorFile.parse(hosts)).hasMessageContaining("is a hosts file");
    }
    String sharedServers = names.replace("@", "192.0.2.1") + names.replace("@", "192.0.2.2");
    assertThat(IndicatorFile.parse(sharedServers).table().rows()).isNotEmpty();
  }

  @Test
  void aUrlIsReadInOnePass() {
    assertThat(IndicatorText.addressIn("http://" + "a@".repeat(10_000) + "192.0.2.1/\u2028y"))
        .contains("192.0.2.1");
  }

  @ParameterizedTest
  @CsvSource({"UTF-8", "UTF-16LE", "UTF-16BE"})
  void aByteOrderMarkGivesTheEncoding(Charset charset, @TempDir Path folder) throws IOException {
    Path saved = Files.writeString(folder.resolve("rules.csv"), "\uFEFFrule\rBüro", charset);
    assertThat(IndicatorFile.read(saved).table().rows()).containsExactly(List.of("Büro"));
  }

  @Test
  void aStrayByteIsNamedAndLeavesTheOtherLinesInUtf8(@TempDir Path folder) throws IOException {
    Path saved = Files.writeString(folder.resolve("rules.csv"), "\uFEFFrule\nBüro\n");
    Files.writeString(saved, "café", ISO_8859_1, StandardOpenOption.APPEND);
    IndicatorFile file = IndicatorFile.read(saved);
    assertThat(file.table().rows()).containsExactly(List.of("Büro"), List.of("caf\uFFFD"));
    assertThat(file.notes()).singleElement().asString().startsWith("Line 3 is not in UTF-8");
  }

  @Test
  void readsTheNetworksOfDShieldAndOfDrop() {
    for (String feed :
        List.of(
            "Start\tEnd\tNetmask\tAttacks\n198.51.100.0\t198.51.100.255\t24\t7\n",
            "198.51.100.0\t198.51.100.255\t24\t7\n",
            "{\"cidr\":\"198.51.100.0/24\",\"sblid\":\"SBL1\"}\n{\"type\":\"metadata\"}\n")) {
      IndicatorFile file = IndicatorFile.parse(feed);
      assertThat(file.table().rows()).map(List::getFirst).containsExactly("198.51.100.0/24");
      assertThat(file.notes()).isEmpty();
    }
  }

  @Test
  void aValueKeepsItsSemicolon() {
    assertThat(IndicatorFile.parse("rule\nsid:3;").table().rows())
        .containsExactly(List.of("sid:3;"));
  }

  @Test
  void saysWhatItLeavesOut() {
    IndicatorFile file =
        IndicatorFile.parse(
            "\uFEFF# a feed\r\nevil.example\r\n192.0.2.1, 192.0.2.2\r\n\r\n192.0.2[.]1\r\n192.0.2.10 - 192.0.2.20\r\n999.1.1.1\r\n");
    assertThat(file.table().rows()).containsExactly(List.of("192.0.2.1"), List.of("192.0.2.2"));
    assertThat(file.notes())
        .containsExactly(
            "Line 2 has no address or network, and is left out: evil.example",
            "Line 6 has no address or network, and is left out: 192.0.2.10 - 192.0.2.20",
            "Line 7 has no address or network, and is left out: 999.1.1.1",
            "Rows that repeat an earlier one are left out: 1.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      192.0.2.1|203.0.113.1 – 203.0.113.9 => 1 => Line 2 has no address
      192.0.2.1|203.0.113.1 to 203.0.113.9 => 1 => Line 2 has no address
      192.0.2.1|203.0.113.1 -9 => 1 => Line 2 has no address
      192.0.2.1|2001:db8::1 .. 2001:db8::9 => 1 => Line 2 has no address
      192.0.2.1|203.0.113.0 255.255.255.0 => 1 => Line 2 has no address
      192.0.2.1|203.0.113.0 0.0.0.255 => 1 => Line 2 has no address
      192.0.2.1|203.0.113.0 /24 => 1 => Line 2 has no address
      192.0.2.1|203.0.113[.]9/1 => 1 => Line 2 has no address
      192.0.2.1|203.0.113.1 bis 203.0.113.9 => 3 => Line 2 has several addresses
      192.0.2.1|203.0.113.2, "203.0.113.3" => 2 => Line 2 has an address in a word
      192.0.2.1|203.0.113.2 (2001:db8::1) => 2 => Line 2 has an address in a word
      192.0.2.1|203.0.113.2 ; 203.0.113[.]3 => 2 => Line 2 has an address in a comment
      192.0.2.1|203.0.113.1 -> 203.0.113.3, scanner => 3 => Line 2 has several addresses
      203.0.113.1, 203.0.113.2 and 203.0.113.3. => 1 => Line 1 is read as a row of CSV
      192.0.2.1,evil.example|192.0.2.2,192.0.2.3 => 2 => Line 2 is read as a row of CSV
      url,n|"http://192.0.2.1/a, http://192.0.2.2/b",1 => 1 => Line 2 has several addresses in one field
      rule,n|#1 rule,1|other,2 => 1 => Line 2 has a comment
      ip;n|192.0.2.1;9,5|192.0.2.2;10 => 2 => Line 2 has no plain number
      ip,n|192.0.2.1,9|192.0.2.2,n/a => 2 => Line 3 has no plain number
      ip;n|192.0.2.1;900|192.0.2.2;1.200 => 2 => Line 3 has a point
      ip,seen|192.0.2.1,04/01/2027 10:00 => 1 => Line 2 has no ISO 8601 time
      192.0.2.1|203.0.113.0/2 => 1 => Line 2 seems to be cut
      rule|block #2 => 1 => Line 2 has a comment
      rule,n|B\uFFFDro,1 => 1 => Line 2 is not in UTF-8
      ticket,ip|#4711,203.0.113.7|4712,203.0.113.8 => 1 => Line 2 has an address in a comment
      ip,note|192.0.2.1,"C2|192.0.2.2,a 3.5"|192.0.2.3,b => 2 => Line 2 has an address in a quoted
      """)
  void noAddressIsLostWithoutANote(String lines, int rows, String note) {
    IndicatorFile file = IndicatorFile.parse(lines.replace('|', '\n'));
    assertThat(file.table().rows()).hasSize(rows);
    assertThat(file.notes()).singleElement().asString().startsWith(note);
  }

  @Test
  void anOrdinaryFeedNeedsNoNote() {
    String feed = "# as of 2027-01-04 13:00:00\n192.0.2.1 talks to bots\n203.0.113[.]0/24 ; SBL1\n";
    IndicatorFile file = IndicatorFile.parse(feed);
    assertThat(file.table().rows()).hasSize(2);
    assertThat(file.notes()).isEmpty();
  }

  @Test
  void aQuoteThatIsNeverClosedIsRejected() {
    assertThatThrownBy(() -> IndicatorFile.parse("ip,note\n192.0.2.1,\"C2\n192.0.2.2,scanner\n"))
        .hasMessageContaining("a quote in line 2 is never closed");
  }

  @Test
  void readsCsvWithItsNamesAndTypes() {
    IndicatorFile file =
        IndicatorFile.parse(
            """
        # exported today
        "First Seen", "IOC value", "port", "note"
        "2027-01-04 13:00:00", "192.0.2[.]1", "443", "a, ""b\"""
        2027-01-05T01:00:00Z,evil.example,80,
        ,2001:db8::/32,,c
        """);
    assertThat(file.summary())
        .isEqualTo("2 rows of (first_seen timestamp, ioc_value inet, port bigint, note text)");
    assertThat(file.table().rows())
        .hasToString(
            "[[2027-01-04 13:00:00, 192.0.2.1, 443, a, \"b\"], [null, 2001:db8::/32, null, c]]");
    assertThat(file.skipped()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      heron,192.0.2.1|crane,192.0.2.2 => 2 rows of (column1 text, ip inet)
      192.0.2.1\t7|192.0.2.2\t3 => 2 rows of (ip inet, column2 bigint)
      address;label|192.0.2.1;heron => 1 row of (address inet, label text)
      Indicator|192.0.2.1 => 1 row of (indicator inet)
      src,dst|192.0.2.1,192.0.2.2 => 1 row of (src inet, dst inet)
      source.ip,event.kind|192.0.2.1,scan => 1 row of (source_ip inet, event_kind text)
      source.ip|192.0.2.1 => 1 row of (source_ip inet)
      bad.example,heron|192.0.2.1,crane => 1 row of (ip inet, column2 text)
      port|22|443 => 2 rows of (port bigint)
      sep=;|ip;a,b,c|192.0.2.1;x => 1 row of (ip inet, a_b_c text)
      ip;seen;name, short|192.0.2.1;7;x => 1 row of (ip inet, seen bigint, name_short text)
      ip,score|192.0.2.1,90.0|192.0.2.2,100 => 2 rows of (ip inet, score numeric)
      "192.0.2.1"|"192.0.2.2" => 2 rows of (ip inet)
      """)
  void findsTheLayout(String lines, String summary) {
    assertThat(IndicatorFile.parse(lines.replace('|', '\n')).summary()).isEqualTo(summary);
  }

  @Test
  void aFileOfHostNamesIsNotTakenForAList() {
    assertThatThrownBy(() -> IndicatorFile.parse("evil.example\nworse.example\n"))
        .hasMessageContaining("no address or network");
  }
}
