# A blocklist's entry meant more than was stored

**Fixed.** Missed hits. They were leads of an independent model tester of the connectors.

**How it showed.** `1.1.1.6 - 9` was stored as one address, in silence. `::ffff:1.1.1.7` did not match `1.1.1.7`, though imported tables store that address so.

**Cause.** The range's end passed for a further column. The other entry was taken only as IPv6.

**Fix.** The number may also be a count, so the address is kept, and the line is `ambiguous`, which answers show as a gap. An entry within `::ffff:0:0/96` is listed in both forms.
That whole prefix is not, since lists of bogons name it, and would then block all of IPv4.

**Test.** `BlocklistsTest.anAddressInItsIpv6FormIsListedInBoth` and `aLineThatIsNotUnderstoodIsAGapWhileItsListIsInForce`.

**Cost.** Such an IPv6 entry gives two rows.
