# Budgets for what reaches the asker

This replaces the three classes of rows in [site-rules.md](site-rules.md). [docs/security.md](../docs/security.md) has the result.

## The problem

Outside testing of ba52707 showed that the default policy was neither safe nor usable.

- It counted the rows that left a site, and `string_agg` makes a whole log into one row. Ten questions took all 5,978,102
  records of six sites in 39 s.
- It charged an asker for rows that only aggregators saw. One site could ask "sources by distinct destinations" seven times an
  hour, and a site flooded from 2.5 million sources declined the flagship, whose answer has 100 rows.
- A declined analyst saw only "reached 0 of 4 sites".
- 6,000 questions with a long comment wrote 73 MB into an audit log that was limited to 20 MB. The sender's earlier entry
  was then deleted to make room.

The first two have one cause: rows at the site's door say little about what the asker learns.

## The options

| option | verdict |
| --- | --- |
| Charge `string_agg` by its input rows, and give each class a limit in bytes | Not built. It stops one spelling of the export, and leaves the flood's victim declined |
| Charge the plan's final `LIMIT` | Not built. One row can hold a list, or forty `lag(src_ip)` columns |
| **Bound the bits of every value, and charge the smaller of the contribution and the result** | Chosen |

These were argued, and not measured against one another. `PlanBounds` follows a plan through all of its stages, and gives each
relation a number of rows and each column a `Weight`. An operator that it does not know passes on all of its arguments, so a new
function is safe by default. Rows on their way are limited by bytes alone.

A question without a `LIMIT` could have 100,000 rows, and would nearly always be declined. So the asking peer announces 100, and
the root withholds a longer answer and gives its length. The cost is a second run for such answers.

## Addresses that many sites saw

An address that ten sites saw says little about any one of them, so it should be free. A rule that only looks for the threshold
is unsafe: `min(dst_ip)` can ride along with a widespread source, and a crafted plan can send 10 where it should send 1.
`WidespreadKeys` therefore accepts one form of plan, which both flagships have, and everything else pays in full. Such a
question is charged to the budget for statistics, and not to nothing, because it can have any number of columns. It still costs
two disclosed rows, since it can be made to fail on a rare address.

## Wrong guesses

Each of these was found by reading our own rule as an attacker would, and each has a case in `DisclosureTest`.

- The first version (`d4c44e5`) took the smaller of contribution and result for each budget by itself. A plan could then pay
  for its addresses at one place and for its bytes at the other. Both now come from the same place (`48cc435`).
- We took a count to tell nothing about what is counted. But `count(CASE WHEN src_ip <<= '128.0.0.0/1' THEN 1 END)` is one bit of an
  address, and it passed as statistics. So did a count of distinct values over addresses and constants together. Any function of
  an address now makes a question a disclosure.
- The partition that a row lands in is a hash of its keys, and a crafted plan can hash an address with many different constants.
- We allowed 48 bits for a sum of sizes, as real sums need. An asker can put 63-bit sizes in its own logs, and have
  another site's addresses pick among them. A sum now counts as 64 bits. That is still an estimate: a sum of very many such sizes is wider.

## The audit log

Trimming the oldest entries lets whoever writes most decide what is forgotten. Entries are now a budget of their own, texts are
shortened, and a finished hour is filed by asking site, so that only a site with more than its share loses anything.

## Measured

`checks/policy`, on four cores, with two-way logs at full size. The table gives the most that any of 12 sites charged. The 200 questions
were 40 flagships, the cookbook, and 41 heavier questions that outside testers wrote, asked back to back from one site. No site was missing
from any answer.

| | `disclosed_rows` | `disclosed_bytes` | `statistics_bytes` | `transit_bytes` | `work_millis` |
| --- | --- | --- | --- | --- | --- |
| an hour's budget | 12,000 | 192,000 | 16,000,000 | 4,295 MB | 900,000 |
| the 27 recipes | 570 | 8,216 | 1,140 | 4 MB | 12,976 |
| 200 mixed questions | 6,865 | 131,690 | 5,084,615 | 328 MB | 81,106 |
| ten flagships, at 4 sites, one flooded from 3,007,155 sources | 520 | 15,160 | 19 | 74 MB | 15,391 |

Paging through one site's times and addresses ended after 7,500 records. Two more of the testers' questions fail under any policy,
and were left out: one has over 100,000 rows, and the other sends over 48 MB from the largest site.

CPU: six sites at full size answered 600 questions of the attack mix, after 450 to warm up, while the flight recorder sampled
every millisecond. The policy and the audit log together had 990 samples. That is 3.0% of the samples in Java, and about 1.2% of
the 80 s of CPU that the peers used, or 0.3 ms for each site and question. The new analysis of plans was a third of it. This was one
run, and not a comparison with the old policy.

## What is left

- An aggregator is limited only by `transit_bytes`, so an asker with an accomplice can take whole logs. Honest questions
  send whole records too (29 MB from one site for "the latest flows from blocklisted sources"), so a smaller limit would decline them.
  The remedy is plans that send less, such as a [filter pass](filter-pass.md).
- Each site is charged for the whole result, although most of it comes from others. An answer with a row for each of 3,000 sites,
  computed across sites, costs each of them 42,500 bytes, so four of them fill an hour's budget. With a `LIMIT` it is cheap.
