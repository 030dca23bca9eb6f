# A blocklist's range or network was read as one address

**Fixed.** Missed hits. It was a lead, and an independent model tester of the connectors found more forms.

**How it showed.** `1.1.1.6 — 9`, `2001:db8::1 - ff`, `1.1.1.6 through 1.1.1.9`, `1.1.1.0 mask 255.255.255.0` and `1.1.1.0,/24` each gave one address, with no report and no gap.
`1.1.1.6 - 9` left no gap if it was the last line and lacked its newline.

**Cause.** What follows an entry passed for further columns, but for four joints after an IPv4 address. A second pattern, in `ListWording`, then guessed whether a reported line needed a gap.

**Fix.** The first entry is kept, and the line is `ambiguous`, if any sign but a column's joins it to the last numbers of an address, if one word joins it to another address, if a length follows apart, or if a number is called a mask or a prefix.
The second pattern is gone: every problem leaves a gap, unless the parser says that it costs no entry.

**Test.** `IncompleteListsTest.aLineThatMayNameMoreThanItsFirstEntry`. `remarksAndColumnsAreNoGap` guards the other side.

**Cost.** `1.1.1.6 via 2.2.2.2` and `2001:db8::1 - bad bot` leave a gap until their remarks follow a `#`. An address after several words, or in a later column, is still a remark, since [real feeds have those](blocklist-line-kept-one-network.md).
So is a number after a word other than `to`, `through`, `thru` or `until`, as in `port 22`.

**Independent attempt.** A model tester tried 48 forms. Masks after several words, `prefixlen 24` and hexadecimal masks still passed, and `1.1.1.6# via 2.2.2.2` had got a false gap. Those are fixed. `through` between tabs is still taken for a column.
