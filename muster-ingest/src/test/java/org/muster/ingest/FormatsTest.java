package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.files.LogFormat;

/** A small, made-up file of each text format gives its rows. */
class FormatsTest {
  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      zeek      | zeek.log      | 7 | 0 | 0 | 43648 | 2015-03-01T10:00:00.250Z,1500,198.51.100.20,192.168.7.10,443,40001,6,30,41000,19,,true,
      zeek      | zeek.json     | 4 | 2 | 0 |  2800 | 2015-03-01T10:00:11.500Z,2250,2001:db8::7,2001:db8:1::9,41001,443,6,5,500,19,outbound,false,
      suricata  | suricata.json | 2 | 2 | 0 |   700 | 2024-03-01T10:00:00.125Z,1000,192.168.8.1,203.0.113.9,445,50001,6,4,300,26,,true,
      ufw       | ufw.log       | 4 | 4 | 0 |     0 | 2024-03-01T10:00:03.000Z,203.0.113.9,192.168.9.1,50001,3389,6,deny,UFW BLOCK,
      netfilter | netfilter.log | 3 | 0 | 1 |     0 | 2026-03-01T10:00:03.000Z,203.0.113.9,192.168.9.1,50001,83,6,drop,EDGE-DROP,
      netfilter | unifi.log     | 2 | 0 | 0 |     0 | 2026-03-01T10:00:01.000Z,203.0.113.9,192.168.9.1,50001,443,6,allow,WAN_LOCAL-A-3001,
      pf        | pf.log        | 4 | 0 | 0 |     0 | 2024-03-01T10:00:03.000Z,2001:db8:1::9,2001:db8::7,50003,5353,17,deny,0a1b2c3d,
      asa       | asa.log       | 6 | 2 | 0 | 43000 | 2024-03-01T10:00:00.000Z,4000,192.168.9.5,198.51.100.20,40001,443,6,0,42800,,,false,
      fortigate | fortigate.log | 4 | 2 | 0 | 42800 | 2024-03-01T10:00:00.000Z,3000,198.51.100.20,192.168.9.5,443,40001,6,30,41000,,inbound,true,
      paloalto  | paloalto.log  | 4 | 2 | 0 | 42800 | 2024-03-01T10:00:00.000Z,3000,198.51.100.20,192.168.9.5,443,40001,6,30,41000,,,true,
      mikrotik  | mikrotik.log  | 2 | 1 | 0 |     0 | 2024-03-01T10:00:01.250Z,2001:db8:1::9,2001:db8::7,50002,53,17,drop,forward,
      proxmox   | proxmox.log   | 2 | 1 | 0 |     0 | 2024-03-01T10:00:02.000Z,203.0.113.9,192.168.9.1,50001,443,6,allow,tap101i0-IN,
      nfdump    | nfdump.json   | 4 | 1 | 0 | 43000 | 2024-03-01T10:00:00.250Z,1500,192.168.9.5,198.51.100.20,40001,443,6,20,1800,27,,,
      nfdump    | nfdump.csv    | 2 | 0 | 1 |  1870 | 2024-03-01T10:00:09.000Z,0,192.168.9.5,198.51.100.53,40002,53,17,1,70,,,,
      blocklist | blocklist.txt | 3 | 0 | 0 |     0 | 198.51.100.64/26,blocklist.txt,
      """)
  void givesItsRows(
      String format, String file, int rows, int skipped, int malformed, long bytes, String row)
      throws IOException {
    Findings found = Findings.of(LogFormat.named(format), file);
    assertThat(found.lines()).hasSize(rows).contains(row);
    assertThat(found.skipped).isEqualTo(skipped);
    assertThat(found.problems).hasSize(malformed);
    assertThat(found.sum(Flow::bytes)).isEqualTo(bytes);
    assertThat(found.held).isEmpty();
  }
}
