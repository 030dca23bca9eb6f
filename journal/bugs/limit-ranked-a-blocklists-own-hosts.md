# `LIMIT` on a blocklist showed the real order of masked hosts

**Fixed.** Security. An independent model tester who followed up leads found it, at 6c7137c4.

**How it showed.** A sorted blocklist had twelve of its site's own hosts. Another member read it with `LIMIT` 1 to 12, and got the pseudonyms in their real order.

**Cause.** A blocklist was scanned in the order in which it was sent.

**Fix.** A masking site scans it in the order of a hash, under a key that is derived from its secret for pseudonyms. So a replay has the same order.
Shuffling a list when it is stored would cost less, but would leave the lists of 0.2.0 as they are.

**Test.** `MaskedViewTest.aSortedBlocklistDoesNotRankItsOwnHosts`, from memory and from the store.

**What it cost.** A hash of each entry and a sort, whenever the list is read from the store. Its copy in memory, and the sets that are built from it, pay that once for each version.
