# The leased filter

**It [has been removed](bugs/leased-filter-hid-addresses.md)**, because members could hide an address through it. Its last commit is f9e5d496.

**The problem.** A fifth of the hunt's questions, and two fifths of the attack load's, keep only the sources that more than some 40 sites have seen. Each site sent all of its 31,000 sources
for them, though four fifths are at that site alone. A [hint](hint-then-prove.md) cannot help, because every site's own count is 1, and [a pass that only filters](filter-pass.md) saved no processor time.

**The choice.** One filter of the widespread addresses serves all such questions for some seconds (2ab14e95). ARCHITECTURE.md of that commit says how it works.
It cuts these questions' bytes by a third to three quarters. **On the hunt's logs it saves hardly any processor time**, because a fifth of its proofs fail. It is kept for the thin links.

The counts below are over the made-up logs of 3,000 full-size sites. The times are from 12 such sites, without a network.

## The design

| decision | against | why |
| --- | --- | --- |
| A build and its publication are ordinary queries, and peers learn all else from the plans that pass through them | messages of its own | The policy, the audit log, failover and the simulator apply unchanged. A publication costs one more query |
| A site withholds only addresses that it reported to a build that counted it | withholding all that is not in the filter | At most t sites then withhold any address, however old the filter is and whoever has come or gone. No clock is needed |
| A site keeps those addresses whole | keeping their hashes | Whoever found a collision could make every site withhold one address |
| t is 10 | 20, or half of each question's threshold | One filter serves every threshold from 20 on, and ten sites is where the policy takes an address to be widespread |
| Sites vouch, in a column, that an address is in the filter | sending the filter to the reducers | A plan holds two digests, and not 270 kB |
| Two leases by different builders, and two vouches | one of each | One member cannot hide an address. [Two can](bugs/leased-filter-hid-addresses.md) |
| The rule reads the finished plan | reading the SQL's tree | All spellings look alike there |

These were argued, and only the first of each pair was built.

## What it saves

`FilterCounts 3000 20 15 10` counts a filter of 20 minutes, and a question of 15 minutes without further conditions. The two builds find 238,302 addresses, which pack into 272 kB.

| age of the newer build | sources that the mean site sends, of 30,898 | counterexamples at k = 30, 40 and 50 |
| --- | --- | --- |
| 5 s | 6,730 | 1, 1, 1 |
| 15 s | 6,878 | 2, 1, 1 |
| 25 s | 7,026 | 6, 3, 1 |
| 50 s | 7,395 | 10, 7, 6 |

`HuntBenchmark` with `-Dleased=true` gives that filter to 12 real engines. These are the means for one site and question, over 20 to 43 questions of each shape, in one run each way. They leave out builds and retries.

| shape | rows, without and with | kB | ms at the site | ms to merge and reduce |
| --- | --- | --- | --- | --- |
| `flagship` | 26,915, 7,823 | 99, 32 | 3.5, 3.5 | 4.0, 1.8 |
| `flagship_joined_to_blocklist` | 25,402, 6,764 | 94, 28 | 10.4, 10.5 | 3.3, 1.5 |
| `widespread_sources` | 13,446, 3,295 | 66, 17 | 3.9, 3.7 | 2.5, 1.1 |
| `flagship_any_blocklist` | 43,739, 25,726 | 208, 114 | 2.5, 2.5 | 5.5, 3.2 |
| `listed_networks_with_widespread_sources` | 42,524, 23,614 | 162, 97 | 1.9, 2.1 | 5.1, 3.2 |
| `widespread_and_unlisted` | 37,975, 24,602 | 154, 103 | 2.2, 2.1 | 7.5, 5.2 |

The last three still send each site's blocklist. A site's own work does not fall, so a question that is asked twice loses more time than two others gain. We put the point where
retries eat the gain at a third, and ask for eight questions in a turn before a build is worth its two queries. Both are judgements from this table and from a query's fixed cost.

Twelve real peers answered two of those shapes at two questions a second, with `--thresholds-for 3000` and then with thresholds too low for a filter. Builds included, an answer cost
0.25 MB against 1.58, and 0.47 CPU seconds against 0.51, which one run each cannot tell apart. So small a pact flatters the filter: hardly an address is at eleven sites, and no proof can fail. Those runs' rows were not checked.

## New scanners fail the proof

In the hunt's logs a scanner is replaced every few seconds, somewhere. The new one is in no filter, so once 20 sites send it the proof fails, although nearly always nobody withholds it.
The failure names up to 16 suspects, the retry carries them as amendments, and every peer takes them from that plan.

We took the times at which each such address reached each site over ten minutes, and replayed builds and questions against them in a script. The figures are the shares of questions that need one, two and three passes.

| a first pass takes | as built | with 48 suspects, from two senders on | with a build every 10 s | if answers spread suspects too |
| --- | --- | --- | --- | --- |
| 2 s, at 0.9 questions a second | 83, 17, 0 | 85, 15, 0 | 84, 16, 0 | 97, 3, 0 |
| 3.5 s | 74, 25, 1 | 76, 24, 0 | 75, 25, 0 | 92, 8, 0 |
| 12 s, at 1.7 a second, as in a surge | 44, 43, 12 | 52, 42, 6 | 44, 43, 12 | 63, 33, 5 |

Only the last column helps. But the asker would need a further query to tell the others, after most answers, and that costs about what the retries do. None of the three was built.
Instead `Retries` pauses a filter for two minutes when over a third of its questions are asked again. So we expect it to be off for most of the hunt's surge. The attack load's scanners do not change, so there it should stay on.

The logs of one run on 752 real sites bear out the pattern. In three minutes 23 proofs failed, in four bursts, and the questions of each burst named the same few buckets. Four builds were refused, and the others counted 501 to 752 sites.

## What the tests found

- **On real peers no filter was ever amended.** The root appends the reporter's name to a failure, and the asker's parser wanted the exact text. So each failed proof went to the plain plan, and two of them suspended the lease.
  The fuzzer and the simulator both passed, since neither has a real root and a real planner together. `LeasedFilterIT` found it in its first run.
- **A replay was silently different.** Once its leases were gone, a site computed more rows than it had sent, and showed their hash as if it should match the signed one. Keeping the leases would take a filter and a report on disk every 20 s.
  So such a replay now says that it includes the rows kept at home, and has no hash.

`LeasedFilterTest` compares with PostgreSQL. Each build misses a site, one site loses a lease, another is away, a builder lies, and addresses spread to just below and above the threshold. Each bug below was planted in turn.

| bug | wrong answers in the default run |
| --- | --- |
| the proof forgets that t sites may withhold | 18 |
| it is lenient by one sender | 7 |
| it needs no vouches | 31 |
| the build's threshold is one too high | 1 |
| `>= k` is taken for `> k` | 3 |
| a window function is taken to keep addresses apart | 3 |
| an anti or outer join is taken to drop rare addresses | 6 |
| a site withholds what it reported to the newer build only | 5 |
| it consults only the newer filter | 44 |
| it withholds though it lacks one of the leases | 88 |
| it withholds addresses that it never reported | 117 |
| it goes on withholding an amended address | 28 |

## Wrong guesses

- [We first decided against it](hint-then-prove.md#the-leased-filter), because its proof would usually fail. With amendments it fails a fifth of the time, which is still the main cost.
- We expected more frequent builds to cut the failures. They do not, because an amendment already covers an address as soon as one question has met it.
- The hunt's questions over an hour come at under five in a turn, so their filter is seldom built, although they send the most.
