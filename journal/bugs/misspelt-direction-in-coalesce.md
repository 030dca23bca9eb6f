# A misspelt direction inside `coalesce` got no warning

**Fixed.** Wrong answer. An independent model tester of the clients found it, at 6c7137c4.

**How it showed.** `coalesce(direction, 'inbound') = 'incoming'` gave 0 in silence, and so did `src_ip = subnet('203.0.113.7', 24)`.

**Cause.** The check needed a bare column and a literal.

**Fix.** It looks through `coalesce`, and knows that a subnet is no address.

**Test.** `DoubtfulTestsTest.anAddressIsNeverASubnet`, and a case of `WarningsIT.anEmptyAnswerHasJustTheWarningThatExplainsIt`.

**Cost.** None. A network in `VALUES` or in a list is still compared by `=` as written, without a warning.
