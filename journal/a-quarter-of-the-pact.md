# The new controls on a quarter of the pact

## The question

[Lines](a-window-for-each-line.md), [the site's queue](one-queue.md), [one lease](one-lease.md), [gateways](gateway.md) and [checked steps](checking-steps.md) have run only on one host, in two cells.
**Do they hold on unequal machines, with 16 full cells, four lines and a start every two seconds? And whom do slow passes wait for there?**
That takes 752 sites with a third of a core each, on 32 machines of eight cores, and one more for the clients. The corner does not give 20 answers a second, so the surge is expected to fail.

## The prediction, and the answer: they do not hold

`simulate hunt --sites 752 --seconds 30 --surge-seconds 25 --commit-millis 500` ran first, on a4fe63390. The [real run](../bench/results/hunt-752-lines.txt) had 7e55b2165 with the change of 3f4dd7b9f, and so had the lines, which were [later taken out](a-window-for-each-line.md#why-they-were-taken-out).
It is one run of `--profile hunt --sites 752 --cell-size 47 --seed 2027 --seconds 80 --surge-seconds 45`, with two batches a second at each site. The held-out shapes followed in the same pact.

| | simulated hunt | real hunt | real held-out shapes |
| --- | --- | --- | --- |
| first phase: p50 and p99, s; missed | 5.7, 11.0; 0 of 70 | 11.1, a miss; 14 of 280 | |
| steady: p50 and p99, s; missed | 3.1, 8.3; 0 of 210 | 5.6, 16.5; 3 of 560 | 8.2, a miss; 20 of 560 |
| steady: CPU ms for a site and answer | 28.9 | 29.8 | 33.1 |
| steady: healthy rows covered, % | 100 | 99.92 | 99.97 |
| surge: answers a second; missed | 5.1; 54% | 8.4; 54% | 6.2; 57% |
| surge: CPU ms for a site and answer | 45.2 | 22.1 | 27.5 |
| surge: healthy rows covered, % | 98.9 | 99.42 | 99.26 |

None of 43 answers whose rows were checked was wrong, and sites were lost during each of them. All 1,000 IDs that were fetched afterwards gave the same bytes. The old admission was not run beside it.

- **The machines were full**, which they were not at 3,000 sites. In the surge the median one was 12% idle, though the peers that were measured took only 0.20 of their 0.34 cores. The rest went to starting peers, to the virtual machines' own network and disk processes (0.6 of a core on the one that was looked at), and to the hosts.
- **One machine set the pace.** Its host took a third of its time. `bench/slow-passes` names its sites in 215 of 396 waits for a late site in the steady phase, and in 269 of 577 in the surge. Another that lost as much hardly shows, which is not explained.
- **Starts matter in the surge.** Half of the late sites there had been struck or started in the 40 s before, against a tenth in the steady phase. Healthy sites were missing as `recovering` 1,540 times, of 2,008.
- **Roles move too much.** The surge had 954 backups and 626 failovers for 38 faults, and 409 of those replaced an aggregator that seemed stalled.
- **Reducers do not fit.** Plans fell back to DuckDB for a full heap 436 times in the hunt's steady phase, and 1,931 times for the held-out shapes. Larger ranges in the merge are a suspect.
- Each machine wrote about 40 MB a second to its disk.

## Where a site's processor goes

23 peers on two machines were profiled for 30 s of the hunt's surge.

| thread | share, % | of which |
| --- | --- | --- |
| the loop | 38 | a quarter is TLS and sockets, and a seventh the reading and admitting of requests |
| the engine | 36 | the site's own stage is 43%, merging 21% and reducing 18% |
| storing batches | 9 | |
| commits and the tripwire | 7 | |
| the collector | 5 | |

**The site's own stage is only a seventh of the cost.** The loop, which runs in [the quick compiler's code](optimising-everything.md), is two and a half times that, and committing logs is as much again as the stage.

## Wrong guesses

- I expected the scans to be most of the cost, as they are at the corner's flooded site.
- The simulator had the steady cost and the share of misses right, but half the tail, and twice the surge's cost.
