# Which rows can stay home

**The problem.** Every step is now done twice, so a row that a site sends is merged twice, reduced twice, and crosses the network four times. In a surge on 48 real sites, merging and reducing were a quarter of all processor time.
The planner's prices were older than that, so we expected more hints to pay.

**The outcome.** They do not. A few rules for one pass took **7% off the hunt's rows and 5% off its bytes**, which works out at 0.4 ms of a site's 21. Most of the rest is one row for each source, which an exact answer needs.

## The count

These are 600 of the hunt's questions, planned for 3,000 sites, and run on the engines of 12 full-size sites without a flood or a network, as `HuntBenchmark` does. The mean site sent 11,680 rows and 50.1 kB for the mean question, and now sends 10,870 and 47.5.
The questions that got a scout were also planned for 72 sites, and run on 72. **No proof has been tried on 3,000.**

| shape | asked | rows at the mean site | % of all rows | % of all bytes | scouted, of 3,000 sites and of 72 | rows now |
| --- | --- | --- | --- | --- | --- | --- |
| `flagship_any_blocklist` | 15 | 44,500 | 9.5 | 10.6 | | |
| `new_sources` | 9 | 56,900 | 7.3 | 6.3 | | 43,600 |
| `flagship_over_an_hour` | 11 | 46,400 | 7.3 | 6.0 | | |
| `flagship` | 20 | 25,300 | 7.2 | 6.2 | | |
| `listed_networks_with_widespread_sources` | 10 | 41,500 | 5.9 | 5.3 | | |
| `widespread_and_unlisted` | 10 | 37,900 | 5.4 | 5.1 | | |
| `new_and_widespread` | 11 | 28,800 | 4.5 | 4.5 | | |
| `sources_each_minute` | 7 | 41,500 | 4.1 | 3.2 | | 14,700 |
| `flagship_joined_to_blocklist` | 12 | 22,700 | 3.9 | 3.3 | | |
| `hosts_that_call_listed_addresses` | 5 | 50,400 | 3.6 | 3.2 | 2, 5 | 14,900 |
| `ports_per_source` | 7 | 35,900 | 3.6 | 3.6 | | |
| `hosts_ports_and_sites_per_source` | 6 | 39,000 | 3.3 | 2.8 | 3, 3 | |
| `by_kind_and_region` | 8 | 24,800 | 2.8 | 3.4 | | |
| `refused_there_and_seen_here` | 5 | 32,200 | 2.3 | 2.8 | | |
| `numbered_talkers` | 6 | 23,800 | 2.0 | 2.2 | | |
| `networks_that_most_block` | 8 | 17,700 | 2.0 | 3.8 | | |
| `share_of_the_total` | 7 | 19,600 | 2.0 | 2.1 | | |
| `widespread_sources` | 10 | 13,500 | 1.9 | 2.4 | | |
| `sources_that_favour_a_kind` | 7 | 18,700 | 1.9 | 1.8 | | |
| `sources_in_all` | 8 | 16,300 | 1.9 | 1.6 | | |
| `top_talkers` | 9 | 14,300 | 1.8 | 2.0 | | |
| `top_sources_of_each_region` | 6 | 19,800 | 1.7 | 1.8 | | |
| `ports_by_their_sources` | 6 | 18,900 | 1.6 | 1.8 | | |
| `median_bytes_by_source` | 2 | 55,200 | 1.6 | 1.5 | | |
| `latest_flows_from_listed_sources` | 5 | 20,300 | 1.4 | 1.5 | | |
| `what_the_leaders_did` | 5 | 19,500 | 1.4 | 1.7 | 2, 2 | |
| `who_blocks_the_leaders` | 5 | 1,100 | 0.1 | 0.1 | 5, 5 | |
| `flows_of_the_top_talker` | 4 | 1,400 | 0.1 | 0.1 | 4, 4 | |
| the other 58 | 376 | 1,400 | 7.8 | 9.5 | | |

**Passes are hardly wasted.** At either size 3% of the questions had a scout. No proof failed, and one scout found too many keys. But on 72 sites five of six `top_rules` [ran twice](bugs/rankings-by-rule-ran-twice.md), which no count of the planner's passes shows.
Blocklists are a seventh of the rows.

Below, **ms** is the engines' processor time for a site and a question: its stage, and twice its share of merging and reducing. The machine was shared, so times that differ by a fifth are the same.

## The price of a pass stays

We gave 72 sites a planner that takes any hint which saves 3,000 rows. Of 85 rankings, flagships and questions in two steps, 29 more got a scout. These are means, from one run each way. Some include a first load of the logs, on both sides.

| rows in one pass | questions | ended without a hint | rows: one pass, scouted | ms | of which the site's stage |
| --- | --- | --- | --- | --- | --- |
| under 15,000 | 7 | 1 | 9,300, 5,200 | 21, 29 | 16, 26 |
| to 25,000 | 13 | 0 | 19,600, 6,300 | 16, 24 | 11, 21 |
| to 35,000 | 3 | 1 | 29,000, 12,300 | 18, 16 | 7, 13 |
| more | 6 | 1 | 43,200, 11,100 | 25, 26 | 13, 23 |

A further pass also costs a real site 4 to 6 ms outside the engine, and a row about 0.1 µs. So it breaks even at 40,000 to 50,000 rows, which is what `PassPlanner` asks for: 25,000, and the scout's work and rows.
If the second stage were free, the last two lines would gain about 6 ms each. That is 0.3 ms of the mean question, and 4% more of the questions would wait for a second pass, when only 1% may take over 5 s. We left the price alone. On 768 real sites, the four shapes that are scouted most had median waits of 4 to 5 s, against 2.6 for all.

The share that a use of [own hosts](own-hosts.md) must save is right too. With none, four more of `practice.sql`'s questions took one, and three were dearer by a fifth or more. Without any use, most of the others cost 1.3 to 10 times as much.

## What was kept

Each time is the median of four runs on 12 sites, with the same rows in the answer both ways.

| rule | question | rows | kB | ms |
| --- | --- | --- | --- | --- |
| `SendBucketsAsBits`: a value goes once, with a bitmap of 30 buckets of time | sources by the minute | 78,500, 29,000 | 255, 159 | 49, 20 |
| | inbound ones, as a count over `SELECT DISTINCT` | 50,800, 18,000 | 172, 97 | 25, 16 |
| | destinations and bytes by the minute | 55,800, 20,000 | 287, 107 | 36, 17 |
| | sources of larger flows, by ten seconds | 66,100, 33,800 | 215, **247** | 46, 37 |
| | one port's sources and sites, by 30 seconds | 3,400, 1,200 | 13, 9 | 9, **11** |
| `DropOwnMatches`: an anti join begins at home | new sources | 57,000, 43,600 | 209, 155 | 23, 21 |
| | the largest flows of new sources | 203,200, 48,900 | 1,043, 236 | 72, 24 |
| | sources that no firewall has refused | 34,200, 29,000 | 122, 106 | 17, **20** |

- **A join with a list is scouted if one site's part of it is short.** The estimate took each site's networks to be new, so a rare `reason` seemed to have thousands at 3,000 sites. Three of the hunt's questions fell from 33 to 6 ms, and gained a pass.
- **Three rules remove a hop** between reducers, each of which costs a block for every pair of them. A count over `SELECT DISTINCT` becomes `count(DISTINCT)`. The first rows of a few partitions are gathered at once. A ranking is cut off before a cross join with one row.
  Wide passes had 58 such hops in the 600 questions, and have 43. The engines' time is the same, and the wait was not measured.

**What it cost.** The policy sees a bucket that comes from a bitmap as a computed value. A chart of distinct sources is charged about 42 disclosed rows, where it was 2. Its disclosed bytes are the same, or up to three fifths more.

## Sampling the logs

The planner's sample was a tenth of one profile of 24 real sites, and nothing in the next. Every site drew it twice, masked and as logged. It did so whenever a log had grown by a tenth, and every 15 minutes though nobody asked, so sites that had started together drew together.

Now one draw gives both forms: 325 ms for 420 at the median site, and 410 for 660 at the largest, with the quick compiler. A sample is renewed when the recent rows change by a tenth, the log doubles or halves, or the blocklist changes. Counting those takes 10 ms.
Age alone renews only a sample that is in use, so the first question after a long pause is planned from an old one. Sampling was 1.8% of the profiles of 48 sites before, and 0.1 to 0.5% on three machines of a later pact of 768. Those runs differ in much else.

## What lost, or was not built

| idea | why not |
| --- | --- |
| One exchange for the flagship's two | One spelling has it already, and costs the same |
| One exchange for the leaders and what they did | Spelled by hand: half the rows, but 22 ms against 21 |
| One grouping for both sides of `new_sources` | Spelled by hand: as quick as `DropOwnMatches`, with 180 kB against 155 |
| Sites drop their blocklists' repeats | 12% fewer of those rows, but 9.8 ms against 5.5 |
| Sending each shared feed once | A site cannot know what others list, and a proof by digests needs feeds that are equal to the entry. Argued |
| Wide networks go to all reducers at once, in place of a hop | Worked out: each reducer would merge 150,000 more rows, which costs more than the hop |
| Scouts with under 1,000 groups a site | Worked out: 0.03 ms of the mean question, and its proofs could not be tried at full size |
| Quicker planning | It is 2% of a small pact's time and none of a large one's. A flagship's 45 ms go into estimates of hints that it does not take, and we found no bound that rules those out sooner |

**What stands in the way.** Nearly half of the rows are for a test or a ranking by the number of sites. Each site's own count is 1, so no site can tell which of its sources matter, and a second pass costs as much as 40,000 rows.

## Wrong guesses

- That checking every step had halved the break-even. It made rows dearer, but a scouted question runs its stage twice, and that is as large a part.
- That failed proofs and wide scouts were a large part. No proof failed, and scouts send under 1% of the rows.
