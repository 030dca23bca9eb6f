# Rejecting rows that no log could have produced

## The problem

`count(DISTINCT site)` travels as a row of an address and the number 1, and aggregators add those up. They checked
a contribution's signature, and not its values. In an outside test, one member sent -1000 for an address that all
33 sites had seen, and it vanished from 32 answers of 32. Sending 33 made an address look widespread.

## What we chose

**The aggregator derives bounds from the plan** (`ContributionBounds`), by abstract interpretation of stage 0. It
starts from what a store accepts, and follows each column's range, its possible texts, whether it can be NULL, and
which columns are a key. `site` has one value at a site, so a group's count of sites is 1; `bytes` is never negative,
so neither is its sum. An operator that it does not know may give any value.

The planner could have written the bounds into the plan instead. We did not build that: each of its rewrites would
have to keep them true, and an asker could have honest sites named as failed by stating false ones.

**Pages are checked while the merge reads them** (`Screening`), on the assumption that all sites are honest. If one
is not, the merge is done again without it. A liar thus costs its aggregator a second merge. Keys that arrive in
strictly ascending order are unique, so only an unsorted batch needs a second reading, with hashes.

A value must also be in its canonical form. Otherwise a site could count itself twice, with an IPv4 address whose
unused high bits differ. And a few packed bytes can stand for thousands of rows, so the unpacked size is limited too.

Bounds that are too tight would be worse than none, because they would drop honest sites. So every test of SQL or
of the engine, the fuzzed questions included, also asserts that nobody was rejected.

## What it costs

`ExchangeBenchmark` times each merge with and without the checks.

## What remains

- A site can invent logs. It can add any amount to a sum or a count, and lower a `min` within the column's range.
- Where honest values can be negative, as in `sum(bytes - packets)`, a liar's can be too. So can the value of an
  operator whose range is not followed, such as `extract`.
- A liar can still fail some questions with rows that a log could hold: a sum of `integer` values near the limit of
  `bigint`, or so many groups that the merge passes 48 MB.
- A range is checked, and a relation between columns is not: a row's `min` may exceed its `max`.
- An aggregator or reducer that lies about what it has merged is not caught.
