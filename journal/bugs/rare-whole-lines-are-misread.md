# Some rare whole lines are taken for cut or malformed ones

**Partly fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** A relayed header after rsyslog's `#011` or `#012`, or one whose host and tag the relay had repeated, gave its line the inner time
and counted as `truncated`. The blocklist lines `1.0.1.0/24,1.0.1.0/24`, `1.0.5.0/24 :: spam` and `1.0.2.0/24 255.255.255.0` were refused. All were
read rightly at 04c164d5.

**Cause.** The checks for [a cut header](cut-header-gave-the-next-line-its-time.md) and for [several networks](blocklist-line-kept-one-network.md)
also match these lines.

**Fix.** Those two escapes are not taken for a word that was cut. A blocklist's line may repeat its own network, and `::` after an entry is not
taken for an address.

**Test.** `LineParsersTest.aBlocklistsLineMayRepeatItsNetworkOrHaveColonsBeforeARemark`, and two cases of `aHeaderThatARelayHasKeptIsNoCut`, which
fail without the fix.

**Cost.** Reasoned: a cut directly after such an escape, before the message, is no longer noticed.

**Still open.** A few unusual whole lines are misread, and each is reported. If a relay repeats a line's host and tag, the line gets the inner
time. A blocklist's line that has both a prefix length and a mask is refused. A FortiGate's line without `rcvdpkt` gives no row if a later value
looks like its syslog header, or like that header's time. A CSV file whose second line repeats half of the header's names stops the import.

`LineParsersTest.aRelayMayRepeatTheHostAndTheTag` and `aBlocklistsNetworkMayBeFollowedByItsMask` show the first two.
