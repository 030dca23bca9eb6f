package org.muster.core.masking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;

class PseudonymsTest {
  private final Pseudonyms site =
      pseudonyms("secret", "10.1.0.0/16", "10.1.2.0/24", "2001:db8::/32", "192.0.2.7/32");

  @Test
  void everyHostHasItsOwnPseudonymWhichNoOtherSiteUses() {
    Pseudonyms other = pseudonyms("other", "10.1.0.0/16");
    Set<IpAddress> seen = new HashSet<>();
    for (int host = 0; host < 1 << 16; host++) {
      IpAddress address = IpAddress.ipv4(0x0a010000 + host);
      seen.add(shown(site, address));
      seen.add(shown(other, address));
    }
    assertThat(seen.size()).isEqualTo(2 << 16);
    assertThat(seen.stream().allMatch(Pseudonyms.RANGE::contains)).isTrue();
    assertThat(other.hostOf(shown("10.1.2.3"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.0.0.0/0",
        "10.0.0.0/8",
        "192.0.2.6/31",
        "192.0.2.7/32",
        "fc00::/7",
        "2001:db8::/32",
        "2001:db8::/63",
        "2001:db8::/64",
        "2001:db8::/65",
        "2001:db8::1/128"
      })
  void aPseudonymTurnsBackIntoItsHostInANetworkOfAnySize(String text) {
    IpNetwork network = IpNetwork.parse(text);
    Pseudonyms pseudonyms = pseudonyms("secret", text, "198.51.100.0/24", "fe80::/10");
    Random random = new Random(1);
    for (int i = 0; i < 300; i++) {
      IpAddress any =
          network.address().family() == 4
              ? IpAddress.ipv4(random.nextInt())
              : IpAddress.ipv6(random.nextLong(), random.nextLong());
      IpAddress prefix = any.mask(network.bits());
      IpAddress host =
          new IpAddress(
              any.family(),
              any.high() ^ prefix.high() ^ network.address().high(),
              any.low() ^ prefix.low() ^ network.address().low());
      assertThat(shown(pseudonyms, host)).matches(Pseudonyms.RANGE::contains);
      assertThat(pseudonyms.hostOf(shown(pseudonyms, host))).contains(host);
    }
  }

  /** Stored answers hold pseudonyms for ever, so no release may compute other ones. */
  @Test
  void aPseudonymDependsOnlyOnTheSecretAndTheHostsNetwork() {
    assertThat(shown(pseudonyms("secret", "10.1.0.0/16"), IpAddress.parse("10.1.2.3")))
        .isEqualTo(shown("10.1.2.3"))
        .hasToString("e5ed:87b3:3a53:b4d0::2e36");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"10.0.255.255", "10.2.0.0", "192.0.2.6", "2001:db9::", "::a01:203", "f000::"})
  void otherAddressesAreShownAsTheyAre(String address) {
    assertThat(shown(address)).isEqualTo(IpAddress.parse(address));
  }

  @Test
  void theMappedFormOfAHostIsMaskedToo() {
    assertThat(shown("::ffff:10.1.2.3"))
        .matches(Pseudonyms.RANGE::contains)
        .isNotEqualTo(shown("10.1.2.3"));
  }

  @Test
  void aLoggedAddressCannotPassForAPseudonym() {
    IpAddress forged = shown("10.1.2.3");
    assertThat(shown(site, forged)).isNotEqualTo(forged).matches(site::isOpaque);
    assertThat(site.hostOf(shown(site, forged))).isEmpty();
    assertThat(shown(Pseudonyms.NONE, forged)).isEqualTo(forged);
  }

  @Test
  void aNetworkIsMaskedIfItLiesWithinAnOwnOne() {
    IpAddress host = shown("10.1.2.3");
    assertThat(site.show(IpNetwork.parse("10.1.2.3"))).isEqualTo(new IpNetwork(host, 128));
    assertThat(site.show(IpNetwork.parse("10.1.0.0/16"))).isEqualTo(IpNetwork.holding(host, 112));
    IpNetwork part = site.show(IpNetwork.parse("10.1.2.0/24"));
    assertThat(part.bits()).isEqualTo(120);
    assertThat(part.address()).matches(Pseudonyms.RANGE::contains);
    assertThat(site.loggedAs(part)).contains(List.of());
    assertThat(site.show(IpNetwork.holding(host, 112)).address()).matches(site::isOpaque);
    for (String wider : new String[] {"10.0.0.0/8", "2001:db8::/31", "e000::/3", "11.0.0.0/8"}) {
      assertThat(site.show(IpNetwork.parse(wider))).hasToString(wider);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "block 10.1.2.3., 10.1.2.3, block %s.",
    "host10.1.2.3:22, 10.1.2.3, host%s:22",
    "H_10_1_2_3_in, 10.1.2.3, H_%s_in",
    "7.10.1.2.3 to 8.8.8.8, 10.1.2.3, 7.%s to 8.8.8.8",
    "010.001.002.003/32 10.1.2.3, 10.1.2.3, %1$s/32 %1$s",
    "[::ffff:10.1.2.3], ::ffff:10.1.2.3, [%s]",
    "src:2001:DB8::1: denied, 2001:db8::1, src:%s: denied",
    "src2001:0db8:0:0:0:0:0:1:443, 2001:db8::1, src%s:443",
    "10[.]1[.]2[.]3 10.1.2(.)3 ^10\\.1\\.2\\.3, 10.1.2.3, %1$s %1$s ^%1$s",
    "PTR 3.2.1.10.IN-ADDR.ARPA., 10.1.2.3, PTR %s.",
    "1.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.8.b.d.0.1.0.0.2.ip6.arpa, 2001:db8::1, %s",
    "H_2001_db8_77__5_in 2001-db8-77--5, 2001:db8:77::5, H_%1$s_in %1$s",
    "2001:db8::5:abcdDROP, 2001:db8::5:abcd, %sDROP",
    "2001:db8::5:deny 2001:db8::5:accept, 2001:db8::5, %1$s:deny %1$s:accept",
    "H_2001_db8__5_allow 2001:db8::5DROP, 2001:db8::5, H_%1$s_allow %1$sDROP",
    "2001:db8::abcdreject, 2001:db8::abcd, %sreject",
    "10.1.2.3.in-addr.arpa, 10.1.2.3, %s.in-addr.arpa",
    "3.2.1.10.in-addr[.]arpa 3_2_1_10_in_addr_arpa, 10.1.2.3, %1$s %1$s",
    "1.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.0.8.b.d.0.1.0.0.2[.]ip6[.]arpa, 2001:db8::1, %s",
    "2001:db8::1:12345, 2001:db8::1, %s:12345",
    "110.1.2.3 at 12:30:45 2001:db9::1, 10.1.2.3, 110.1.2.3 at 12:30:45 2001:db9::1"
  })
  void addressesInTextAreMasked(String text, String host, String expected) {
    assertThat(site.show(text)).isEqualTo(expected.formatted(shown(host)));
  }

  @ParameterizedTest
  @CsvSource({":deny", ":443", ":add", ":443:accept"})
  void aHostIsMaskedThoughALongerReadingIsNotOwn(String rest) {
    Pseudonyms small = pseudonyms("secret", "2001:db8:77::/112");
    assertThat(small.show("2001:db8:77::5" + rest))
        .isEqualTo(shown(small, IpAddress.parse("2001:db8:77::5")) + rest);
  }

  @Test
  void aNetworkThatCannotFitIsRejected() {
    assertThatThrownBy(() -> pseudonyms("secret", "2000::/3")).hasMessageContaining("too large");
  }

  private IpAddress shown(String address) {
    return shown(site, IpAddress.parse(address));
  }

  private static IpAddress shown(Pseudonyms pseudonyms, IpAddress address) {
    IpAddress other = pseudonyms.replacement(address.family(), address.high(), address.low());
    return other == null ? address : other;
  }

  private static Pseudonyms pseudonyms(String secret, String... networks) {
    return new Pseudonyms(
        secret.getBytes(UTF_8), Arrays.stream(networks).map(IpNetwork::parse).toList());
  }
}
