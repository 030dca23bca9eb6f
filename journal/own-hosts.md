# What the hunt makes sites send, and leaving a site's own hosts to that site

`HuntBenchmark` plans the hunt's questions as a peer of 3,000 sites would, and runs the plans on 12 full-size masked sites without a network. Figures are for the mean site and one question, from one run
on a shared machine, so times that differ by a fifth are the same. Waits at 3,000 sites are the planner's estimates.

## Own hosts

**The problem.** "Sources by the number of hosts that they tried" looked cheap at 12 sites, and had a hint. But one scanner tries 4,096 hosts at every site, and all of its rows meet at one reducer.
At 470 sites that reducer took in 5.1 million rows, and the number grows with the pact. No hint helps, since that scanner is the answer.

**The choice** (f9353ef9). A pseudonym belongs to one site, and nearly every flow has one at one end. So each site can count its own hosts, and finish any group, window or join that has one among its keys.

| option | |
| --- | --- |
| assume that pseudonyms are unique | A site that does not mask can log a forged packet from their range, and the answer would be silently wrong |
| ask analysts to add `site` to their keys | That changes the rows for outside addresses, and nobody writes it |
| **prove it in the same pass** | Each site lists the prefixes of the pseudonyms that the plan relies on, which is a few rows. A prefix at two sites is a counterexample |

Only the last was built. A use must save 15% of the plan's price. It is tried only where 95% of a recent manifest's sites mask (9789995c), since any other site would send all its rows.

| shape | passes, without and with | rows | kB | ms in all | estimated wait, s |
| --- | --- | --- | --- | --- | --- |
| `top_conversations` | 1.5, 1 | 7,554, 630 | 77, 2 | 25, 11 | 4.0, 1.8 |
| `top_conversations_over_an_hour` | 2, 1 | 4,143, 61 | 59, 2 | 67, 24 | 14.2, 4.8 |
| `horizontal_scans` | 2, 1 | 28,660, 7,927 | 70, 46 | 35, 19 | 4.0, 1.9 |
| `ports_per_source` | 1, 1 | 57,957, 33,057 | 192, 144 | 21, 19 | 3.5, 2.9 |
| `hosts_ports_and_sites_per_source` | 2.3, 1.3 | 59,649, 51,346 | 169, 172 | 50, 55 | 5.9, 4.7 |
| beacons, keyed without `site` | turned away, 1 | 47 | 1 | 244 | 6.2 |

The shape that started it gains least here. Twelve sites have no funnel, and its distinct ports must still be sent.

**A wrong guess.** Splitting off own hosts was first applied wherever it paid alone. A hint often keeps the same rows at home, and then the split is only more work, so the two are now weighed together (1617a1ba).

## Where the rest goes

With own hosts and hints, and without a leased filter, the mean question cost a site 12,400 rows, 55 kB and 10.7 ms in the engine. At 7 questions a second that is 3 Mbit/s for the mean site, and about four times as much for the largest.
No shape is turned away or declined. Half of the bytes are spread over shapes that each add under 4%, so no one rule could halve them.

| shape | share | rows | kB | share × kB | estimated seconds of reducing |
| --- | --- | --- | --- | --- | --- |
| `flagship_any_blocklist` | 2.7% | 45,045 | 216 | 5.8 | 1.4 |
| `flagship` | 3.7% | 27,498 | 102 | 3.7 | 0.4 |
| `listed_networks_with_widespread_sources` | 1.8% | 43,687 | 164 | 3.0 | **5.0** |
| `new_and_widespread` | 1.7% | 28,787 | 177 | 2.9 | 0.3 |
| `new_sources` | 1.3% | 56,797 | 214 | 2.9 | 0.7 |
| `flagship_over_an_hour` | 1.7% | 46,380 | 163 | 2.7 | 0.6 |
| `widespread_and_unlisted` | 1.7% | 37,463 | 152 | 2.5 | 1.5 |
| `sources_each_minute` | 1.3% | 42,419 | 168 | 2.2 | 0.4 |
| `networks_that_most_block` | 1.3% | 17,665 | 167 | 2.2 | 0.1 |
| `hosts_ports_and_sites_per_source` | 1.2% | 51,346 | 172 | 2.0 | 0.7 |
| `who_blocks_the_leaders` | 1.2% | 36,347 | 150 | 1.8 | **1.8** |

Six of the first seven can use the [leased filter](leased-filter.md). Four general rules came from this list, and from the same list by processor time:

| rule | what was wrong | before | after |
| --- | --- | --- | --- |
| `CountSitesBelowJoin` | A network went with its site's name, so nothing merged, and every reducer got all 3 million wide ones | 5.0 s of reducing | 0.6 s |
| a hint for a join on `<<=`, keyed by the /16 | The same, to find who blocks five addresses | 1.8 s of reducing | 0.6 s, where it is chosen |
| a `FILTER` that reads the other side is applied after the join | One spelling of the flagship grouped by source and size | `flagship`: 8.4 ms at a site | 4.0 ms |
| first rows before a comparison with a bound | The largest flows above the mean took a scout | `outlying_flows`: 2 passes, 18 ms | 1 pass, 13 ms |

**The price of a pass** is 25,000 rows, and the scout's own work. A row costs about 0.2 µs to pack, merge and reduce, and a query's frames and signatures some 4 ms at each site. Hints now share that price, and the reducers' time counts as a saving.
On 94 real sites, over half of all processor time was the sites' own stage, and merging and reducing were an eighth. So a second pass is dear, and we did not lower the price to save bytes.

Not done: a tenth of the questions send each site's blocklist, which is 85 kB and nearly the same everywhere. A sample cannot tell how many networks have a rare `reason`, so
`hosts_that_call_listed_addresses` sometimes scouts in vain, and sometimes goes without a hint that would have held.

## Two questions that cannot be answered

| question | why | what works |
| --- | --- | --- |
| distinct sources for every port | Six sites already have 45,482 ports, which is 227 kB against the policy's 48 kB. It cannot count as a statistic: an asker that logs a chosen address under each port learns from the counts whether others have it | `LIMIT 1000`, which is charged 5 kB |
| the three largest flows of every port | It has over 100,000 rows, and each is a record with an address | a list of ports |

## Planted bugs

`OwnHostsTest` asks each question of logs in which every pseudonym is at one site, and then with one forged record. It caught a proof that allows two sites, one that lists only the first address of a pair, a distinct count
without a proof, a NULL address that falls between the two parts, and a limit that forgets its offset. It missed a proof that leaves out the firewall's side of a join, because no forged record was in that table before the fourth pact. It now runs four.

Five bugs in the rules above, and four in the hint for networks, are caught too. The latter needed new logs: no address had lain in the upper half of a wide network. Adding a kind of question to `HintsTest` reshuffled its
seeds, and three older planted bugs then got through, so they had been caught by luck. `ProofEdgesTest` now sets each of those up by hand.
