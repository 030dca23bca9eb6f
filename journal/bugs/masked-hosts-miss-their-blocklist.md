# A site's masked hosts miss its own blocklist

**Partly fixed.** A wrong answer, which has the warning `masked`. A model found it by reading the code and the manual.

**How it showed.** A site blocked a part of its own network, or a wider network. A question that joined its events with its blocklist found none of those hosts.

**Cause.** Both tables are masked before the join, and pseudonyms keep no subnets.

**Fix.** A site notes once, for each version of its blocklist, whether masking changes what any entry holds (`MaskedBlocklist`). If so, `BlocklistTests` rewrites its stage:
each `<<=` whose network is such an entry compares both sides unmasked. Only the test's result is seen, and no plan from outside may hold that operator.
A narrower entry is shown as a network of its size, so that `<<` and a longest match by `masklen` come out right wherever they are computed.

To unmask the address and nothing more would let `'10.1.2.3' <<= network` pick the entry that shows that host's pseudonym.
So a real own address, which only the asker can have brought, is tested as a network just wider than the own one. It matches the wider entries, as before, and no others.

**The first fix, 8f2d00a5f, knew an entry by its column's lineage.** A model tester lost all 680 matches with a cast or a `UNION ALL`, and got the wrong longest match, since each narrower entry was shown as a /128.
Its patch for `<<` also made `'10.1.2.3' << '10.0.0.0/15'` false. An entry is now known by its value, which took less code: DuckDB joins twice, once with those entries and once with all other networks as they are shown.
In that tester's script, 28 of 31 questions now equal the sites' local answers.

| option, on paper | why it lost |
| --- | --- |
| show an entry as one row for each host's pseudonym | An IPv6 /64 has no such list, and `count(*)` of the blocklist would be wrong |
| add the blocks as further rows of a wider entry | The same count, and it leaves the narrower entries |
| pseudonyms that keep the subnets of the entries | They would change with each version of the list |

**What is left.** A join that runs after the rows have left the site: one with all members' lists, or one after a `LIMIT` across sites. A reducer has no key, and to ship the matches would need the first option.
The other three questions apply `family` to an own entry, or compare its `masklen` with a constant. Those see the shown value, which is IPv6, as they do for a host.

**Test.** `OwnBlocklistTest` holds 21 shapes of question under five lists to a site that does not mask, in memory and from the store. Its first case was the test that had been expected to fail.
`MaskedViewTest` has the probes that must learn nothing, and `MaskingIT` has real processes. `OwnBlocklistTest.norOneThatIsMadeAfterTheRowsHaveLeft` is expected to fail.

**Cost.** A site with such an entry does the join in DuckDB. With 300,000 records, 30,000 sources and 5,000 entries, a ranking with the test took 67 to 109 ms in place of 3 to 9, and a join of each record 44 to 63 ms in place of 2 to 5
(medians of 15, three rounds alternately). Any other masking site reads its list once more for each version. An answer now shows which pseudonyms lie in an entry, and its size.

**Attempt to break it.** A model tester broke the first form with casts, unions and `<<`. Another found 28 shapes over 14 entries equal to the sites' local answers, and seven probes could not tell listed hosts from others.
