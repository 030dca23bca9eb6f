package org.muster.peer.context;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedSet;
import com.maxmind.db.Reader;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.ListEncoding;
import org.muster.core.plan.Network;
import org.muster.core.schema.IpNetwork;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.NetworkDirectory.Function;
import org.muster.sql.lists.NetworkDirectory.Selection;

/** Reads MaxMind's own test databases. */
class NetworkDatabasesTest {
  private static final Path FOLDER = Path.of("muster-peer/src/test/resources/mmdb");
  private static final Path OWNERS = FOLDER.resolve("GeoLite2-ASN-Test.mmdb");
  private static final Path COUNTRIES = FOLDER.resolve("GeoLite2-Country-Test.mmdb");
  private static final Path ONLY_IPV4 = FOLDER.resolve("MaxMind-DB-test-ipv4-24.mmdb");

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      1.128.0.1,          1221,  Telstra Pty Ltd,
      ::ffff:1.128.0.1,   1221,  Telstra Pty Ltd,
      1.128.0.0/11,       1221,  Telstra Pty Ltd,
      1.128.0.0/10,       ,      ,
      89.160.20.112,      29518, Bredband2 AB,    SE
      89.160.20.0/24,     29518, Bredband2 AB,
      2001:218::1,        ,      ,                JP
      10.0.0.1,           ,      ,
      255.255.255.255,    ,      ,
      ::/0,               ,      ,
      """)
  void aDetailIsGivenOnlyIfItHoldsThroughout(String network, Long asn, String owner, String country)
      throws IOException {
    List<DatabaseFile> files = NetworkDatabases.open(List.of(ONLY_IPV4, OWNERS, COUNTRIES)).files();
    assertThat(NetworkDatabases.describe(files, IpNetwork.parse(network)))
        .isEqualTo(new Details(asn, owner, country));
  }

  /**
   * The other file cuts the networks into smaller ones, so the numbers of addresses are compared.
   */
  @Test
  void theListHasJustTheAddressesThatTheLibraryEnumerates() throws Exception {
    BigInteger expected = BigInteger.ZERO;
    try (Reader reader = new Reader(OWNERS.toFile())) {
      for (var networks = reader.networks(Map.class); networks.hasNext(); ) {
        var network = networks.next().network();
        expected =
            expected.add(
                size(network.networkAddress().getAddress().length, network.prefixLength()));
      }
    }
    AttachedList list =
        NetworkDatabases.open(List.of(OWNERS, COUNTRIES))
            .networks(new Selection(Function.AS_NETWORKS, ImmutableSortedSet.of()));
    List<Network> listed = new ArrayList<>();
    ListEncoding.read(
        list.reference(),
        list.content(),
        (value, column) -> {
          if (column == 0) {
            listed.add(value.getNetwork());
          }
        });
    assertThat(
            listed.stream()
                .map(network -> size(network.getAddress().size(), network.getBits()))
                .reduce(BigInteger.ZERO, BigInteger::add))
        .isEqualTo(expected);
  }

  @Test
  void aReplacedFileIsReadAgainUnlessItIsDamaged(@TempDir Path folder) throws IOException {
    Path file = Files.copy(OWNERS, folder.resolve("current.mmdb"));
    NetworkDatabases databases = NetworkDatabases.open(List.of(file));
    Selection sweden = new Selection(Function.COUNTRY_NETWORKS, ImmutableSortedSet.of("SE"));
    assertThat(databases.networks(sweden).reference().getRows()).isZero();

    Path next =
        Files.setLastModifiedTime(
            Files.copy(COUNTRIES, folder.resolve("next")), FileTime.fromMillis(1_000));
    Files.move(next, file, REPLACE_EXISTING);
    AttachedList list = databases.networks(sweden);
    assertThat(list.reference().getRows()).isPositive();

    Files.move(Files.writeString(next, "half a download"), file, REPLACE_EXISTING);
    assertThat(databases.networks(sweden)).isEqualTo(list);
    assertThatThrownBy(() -> NetworkDatabases.open(List.of(file)))
        .hasMessageContaining("current.mmdb cannot be read");
  }

  @Test
  void aFileWithAnotherLayoutIsNamed() throws IOException {
    List<DatabaseFile> files =
        NetworkDatabases.open(List.of(FOLDER.resolve("MaxMind-DB-string-value-entries.mmdb")))
            .files();
    assertThatThrownBy(() -> NetworkDatabases.describe(files, IpNetwork.parse("1.1.1.1")))
        .hasMessageContaining("string-value-entries.mmdb");
  }

  private static BigInteger size(int addressBytes, int bits) {
    return BigInteger.ONE.shiftLeft(Byte.SIZE * addressBytes - bits);
  }
}
