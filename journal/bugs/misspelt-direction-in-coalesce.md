# A misspelt direction inside `coalesce` got no warning

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** `coalesce(direction, 'inbound') = 'incoming'` gave 0 in silence, and so did `src_ip = subnet('203.0.113.7', 24)`.

**Cause.** The check needed a bare column and a literal.

**Fix.** It looks through `coalesce`, and warns whenever an address is equated with a `cidr`, or with an `inet` that comes from a list or a constant with a prefix.
A first fix knew only calls of `subnet` with under 32 bits. It missed `VALUES`, lists, the blocklist and IPv6.

**Test.** `DoubtfulTestsTest.anAddressIsNeverANetworkWhereverThatComesFrom`, and a case of `WarningsIT.anEmptyAnswerHasJustTheWarningThatExplainsIt`.

**Cost.** A `cidr` column that holds only single addresses gets the warning too.

**Attempt to break it**, by an independent model tester of the fixes. Of 14 forms, only `subnet(src_ip, 24) = '1.1.1.0'` had no warning.
