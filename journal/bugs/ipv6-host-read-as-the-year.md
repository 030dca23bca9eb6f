# A syslog host in 2001::/16 was read as the year

**Fixed.** Wrong answer. An independent model tester of the clients and connectors found it, at 6c7137c4.

**How it showed.** `Jan  8 23:30:00 2001:db8::1 kernel: …` was stored in 2001, by every way in. The last 15 minutes had 1 of 41 denials, and no gap.

**Cause.** Some devices write the year after the time, with a colon. The pattern for that also matched the first group of an address.

**Fix.** A year is not followed by further groups of an address.

**Test.** `LookAlikesTest.anIpv6HostIsNoYear`.

**Cost.** None. Rows that were already misdated stay so.
