# One test for all ingest

## The problem

Each reported loss had got a patch and a test of its own, and the next attempt found a neighbouring case. Several tests demanded a guess, so that two of them could not both pass.

## The rule

`SiteHistory` is told what happened on the network, and judges a store after any history of deliveries, stops and crashes.

- `assertExactOrCovered`: a question about the very millisecond of a missing row is told of a gap. One about a row that never happened is told of a doubt.
- `assertExact`: an ordinary history gives the true rows, and no gap but those that the test names.

Without the second, a gap over all time would pass. For the same reason `FollowedHistoriesTest` lets three hours pass between its steps: most gaps begin an hour early, and one would otherwise cover a whole history.

`FollowedHistoriesTest` draws logrotate's rules: `create`, `nocreate` or `copytruncate`, compression, `dateext`, `olddir` and the number kept. Its daemon holds a real descriptor, and may not be told of a rotation.
`ImportHistoriesTest` imports cut tables, and logs of the night when summer time ends. `-Dhistories.seeds=N` runs more seeds.

## What it found, and cost

In 260 seeds it found the six faults that [the rule for followers](proving-continuity.md#wrong-guesses) lists, none of which the 340 written cases had shown. Its 48 usual histories take about 35 s on one core.

The first generator also destroyed files by hand that the peer had never seen, and failed 8 of 24 seeds, some for that reason. No reader can pass those, so it now harms only a file that the peer has seen, or does what logrotate would.
