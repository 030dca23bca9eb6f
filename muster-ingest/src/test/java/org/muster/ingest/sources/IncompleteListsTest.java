package org.muster.ingest.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.segments.Period;

/** However a blocklist has lost an entry, it has a gap. */
class IncompleteListsTest {
  private static final String TWO = "9.9.1.0/24\n9.9.2.0/24\n";

  @TempDir Path folder;
  private SiteStore store;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.1.1.6 — 9\n",
        "1.1.1.6 ~ 9.\n",
        "1.1.1.6 --> 9\n",
        "1.1.1.6 … 2.9 # lab\n",
        "1.1.1.6 TO 9\n",
        "1.1.1.6 - 9",
        "1.1.1.0 24",
        "1.1.1.0,/24\n",
        "1.1.1.0;/24\n",
        "1.1.1.0 (/24)\n",
        "1.1.1.0 netmask=255.255.255.0\n",
        "1.1.1.0 subnet mask 255.255.255.0\n",
        "1.1.1.0 (Mask:255.255.255.0)\n",
        "1.1.1.0\tnetmask\t0xffffff00\n",
        "1.1.1.0, mask /24\n",
        "2001:db8:: prefixlen 32\n",
        "1.1.1.6 bis 1.1.1.9\n",
        "1.1.1.0 mask 255.255.255.0\n",
        "1.1.1.0/24 and 1.1.2.0/24\n",
        "1.1.1.0/24 - 3.0/24\n",
        "2001:db8::1 - ff\n",
        "2001:db8::1 to :1:ff\n",
        "2001:db8::1 through 2001:db8::9\n"
      })
  void aLineThatMayNameMoreThanItsFirstEntry(String line) throws Exception {
    assertGapOnlyWith(line);
  }

  @Test
  void remarksAndColumnsAreNoGap() throws Exception {
    String list =
        """
        1.1.1.6 # - 9
        1.1.1.6 #9
        1.1.1.6# via 2.2.2.2
        1.1.1.0/24 mask 255.255.255.0
        1.1.1.6 ; 9
        1.1.1.6 // 9 hits
        1.1.1.6 — scanner
        1.1.1.6 - 2027-01-09
        1.1.1.6 - 09.01.2027
        1.1.1.6 - 1/9/2027
        1.1.1.6 - 12:30
        1.1.1.6 at 12:30:00
        1.1.1.6 port 22
        1.1.1.6 (9 hits)
        1.1.1.6 | 9
        1.1.1.6,-9
        ::1-::9
        1.1.1.0 / 24
        1.1.1.6 to 1.1.1.9
        1.1.1.6,scanner,2.2.2.2
        1.1.1.6\tscanner\t2.2.2.2
        1.1.1.6 host 1.1.1.6
        1.1.1.0/24 - 9 hits
        1.1.1.0/24 mostly 1.1.1.7
        2001:db8::1 - scanner
        2001:db8::1 - 2027-01-09
        """;
    assertThat(loaded(list)).isEmpty();
  }

  @Test
  void aLastLineThatMayBeCut() throws Exception {
    assertGapOnlyWith("224.0.0.0/3");
  }

  @Test
  void aLastAddressThatCouldTakeAnotherDigitIsInDoubtUntilTheNextList() throws Exception {
    assertThat(loaded(TWO + "1.1.3.1")).containsExactly("possibly_cut");
    assertThat(loaded(TWO + "1.1.3.12\n")).isEmpty();
    assertThat(imported(LogFormat.BLOCKLIST, TWO + "1.1.3.1")).containsExactly("possibly_cut");
    assertThat(imported(LogFormat.BLOCKLIST, TWO + "1.1.3.123")).isEmpty();
  }

  @Test
  void aLineThatIsTooLong() throws Exception {
    assertGapOnlyWith("1.1.1.1 ".repeat(200_000) + "\n");
  }

  @Test
  void aBadRowOfATable() throws Exception {
    String table = "network,reason\n1.1.1.0/24,x\n1.1.2.0/24,x\n";
    assertThat(imported(LogFormat.CSV, table + "1.1.3.x/24,x\n")).containsExactly("malformed");
    assertThat(imported(LogFormat.CSV, table)).isEmpty();
  }

  @Test
  void aBadRowOfAnImportedTableOfNetworksLeavesNoGapInTheLogs() throws Exception {
    assertThat(imported(LogFormat.CSV, "network\n" + TWO + "nonsense\n"))
        .containsExactly("malformed");
    assertThat(imported(LogFormat.CSV, "network\n" + TWO)).isEmpty();
    try (Snapshot snapshot = store.pin()) {
      assertThat(snapshot.covered(() -> Map.of(Table.FLOWS, Period.ALWAYS)).getGapsList())
          .isEmpty();
    }
  }

  private void assertGapOnlyWith(String last) throws Exception {
    assertThat(loaded(TWO + last)).containsExactly("malformed");
    assertThat(loaded(TWO + "1.1.1.0/24")).isEmpty();
    assertThat(imported(LogFormat.BLOCKLIST, TWO + last)).containsExactly("malformed");
    assertThat(imported(LogFormat.BLOCKLIST, TWO + "1.1.1.0/24")).isEmpty();
  }

  private List<String> loaded(String text) throws Exception {
    Path file = Files.writeString(folder.resolve("own"), text);
    BlocklistLoader loader = new BlocklistLoader(List.of(file), store, new SourceStatus("b"));
    loader.step();
    loader.step();
    return gaps();
  }

  private List<String> imported(LogFormat format, String text) throws Exception {
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    importer.read(
        Files.writeString(folder.resolve("list"), text), new LineOptions(Clock.systemUTC(), null));
    importer.finish();
    return gaps();
  }

  private List<String> gaps() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return snapshot.covered(() -> Map.of(Table.BLOCKLIST, Period.ALWAYS)).getGapsList().stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }
}
