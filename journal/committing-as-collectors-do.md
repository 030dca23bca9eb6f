# The benchmark commits as often as collectors do

## The problem

A peer's own collectors commit once a second. The benchmark's sites committed flows every 10 s and firewall rows every minute, which is 0.12 batches a second. Each batch costs the store a transaction, and its witnesses a note each. So the benchmark hid nearly all of that.

## The choice

A site has a collector for each table, so it now commits two batches a second. The rows are the same as before: each ten-second slice is generated once, and cut by its rows' times. `--rare-commits` gives the old rate, for comparisons with 0.3.0. `wide` keeps it too, since 6,000 batches a second would take more than one machine's cores.

One batch a second for both tables would have been half the work, but no real site with two sources does that.

## What it shows

Nine full-size sites at seven questions a second, once, on four cores of a crowded machine. Of 42.6 ms for a site and answer, storing batches took 2.4 and the witnesses 4.1. That is 45 ms of each second, or a seventh of a third of a core, whether anybody asks or not.
Storing a batch took about 7 ms: half to append its rows and its line in the ledger, 30% to commit, and 12% to look for its key.
