# Where the time goes

## The question

The hunt last ran at 3,000 sites before [one commit log](one-commit-log.md), [the site's queue](one-queue.md) and [checked steps](checking-steps.md), and never with a record of its steps.
**At full size, when does each step of a question end, what do the machines do meanwhile, and why are the last sites last?**
One host holds 72 sites in two cells. It cannot show the slowest of 125 unequal machines, 64 cells, or two starts a second.
A site needs a third of a core, so the smallest cluster is 125 machines of eight cores, and one for the clients.

## The prediction

The simulator needs a quarter of an hour for 3,000 sites, so this is of 752: `simulate hunt --sites 752 --seconds 30 --surge-seconds 25 --commit-millis 500`, at 6b7b54058.

| | first phase | steady | surge |
| --- | --- | --- | --- |
| p50 and p99 but for the heavy, s | 6.0, 10.8 | 2.5, 7.9 | a miss |
| answers a second; missed | | 6.4; 0 | 7.5; 88% |
| CPU ms for a site and answer | 41.7 | 28.8 | 30.1 |
| the median machine's idle time, % | 23 | 26 | 13 |

I expect 3,000 real sites to be worse: a steady p50 of 5 s with some misses, 7 answers a second in the surge, and a tail that the fullest few machines set.
