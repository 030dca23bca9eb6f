# The surge's misses are in its first burst

## The problem

At 3,000 sites the surge had missed 8 to 14% of its questions, in three runs. Small questions waited 8 s and
large ones 16, so we believed that large ones queue at the custodians and reducers
([attack-runs.md](attack-runs.md#the-last-run-at-a-third-of-a-core)). We had not logged the steps at that size.

This time every step printed its time, and each option could be switched on a running pact. So the rows of one
table share their machines, and those of different tables do not. All had a third of a core for each site, full-size
logs and churn, but for the last. The figures in a row are one run.

## Where a large question waits

1,512 sites, before any change. Medians over 446 large questions, in seconds from the asking:

| a typical large site has scanned | the last has | last cell merged | last partition reduced | answered |
| --- | --- | --- | --- | --- |
| 0.4 | **8.9** | 10.4 | 11.8 | 12.2 |

**So the belief was wrong, at least here.** The queue is at the few largest sites on the fullest machines, and
everything after it takes 3.3 s. The profile of those machines is flat: 48% in the engine, of which half is scans,
and 40% on the loops. No method has over 3.1%.

The second finding mattered more. **Of 16 misses, 11 were among the 200 questions sent in the first second.** The
questions sent later had a p99 of 17.6 s. In the burst every loop stalls for a moment, custodians seem silent, and
some 1,800 stand-ins were appointed for queries under 3 s old. The largest sites then finish the last of the 200
at 14 to 18 s. Such a query is sealed at its ceiling, and needs 3.5 to 4.5 s more, with no time for a mishap.

## Two designs that lost

**A window at the sites** (080ca50). Only so many of a site's large contributions are out at a time, and small
ones wait their turn too. The idea was to keep the queue where it is in order, and to even out small and large
questions: by Little's law the mean wait is fixed, so the small ones' gain is the large ones' loss.

**Rounds ahead and deputies in a busy pact too** (8a23ad2). They are otherwise [only for a prompt one](growth.md).

| sites | option, in the order run | answers a second, once under way | missed | p50 of a look-up, of a flagship |
| --- | --- | --- | --- | --- |
| 744 | neither | 16.1 | 22 of 893 | 9.4, 13.6 s |
| | a window of 40 | 14.7 | 21 of 863 | 10.7, 14.1 s |
| | a window of 64 | | 7 of 890 | 9.7, 13.7 s |
| | neither | | 8 of 943 | 9.1, 12.7 s |
| 1,512 | rounds ahead | 16.6 | 35 of 802 | 9.8, 12.9 s |
| | neither | 18.8 | 16 of 904 | 8.3, 12.4 s |
| | rounds ahead, and a window of 56 | 16.8 | 17 of 839 | 9.0, 13.4 s |
| | rounds ahead, and a window of 40 | 15.4 | 8 of 797 | 10.8, 14.3 s |

The window did even the waits out, but upwards. It cost 9 to 18% of the rate, since one slow site now stopped
everyone's later work as well. Rounds ahead ran 1.9 rounds for a query rather than 1.1. Misses fell with each run
whatever the option, as the peers' code was compiled, so the last row's 8 shows little. Both were taken out (68f32b9).

A queue at one elected peer would have paced the burst itself. It was not built: it adds two round trips to
every question, and a peer that all depend on.

## Three small changes that were kept

- **The earliest deadline goes first** (b7c939b). Six in a thousand questions of a surge lose their asking peer (worked
  out). The client asks again in the time left, and by the time of asking that went to the back of a 9 s queue.
  `BurstTest` fails without it. Its effect was not measured on real machines.
- **Needless stand-ins are let go** (df91642) once the doubted custodian is heard again, if many cells are slow.
- **A larger pact seals earlier**, by half a second for each doubling of its cells above eight: at 13.5 s rather than
  15 with 3,000 sites. This trades a few late sites for whole answers.

Surges of 20 s on 744 sites, on faster machines than above. After two runs to warm up, the options took turns:

| | merges for a query (32 cells) | p99, s | missed, of about 540 |
| --- | --- | --- | --- |
| neither of the last two | 34.7, 35.3, 35.1 | 16.8, 16.0, 15.1 | 1, 2, 1 |
| stand-ins let go | 33.5, 34.0 | 15.0, 16.4 | 0, 2 |
| and sealing earlier | 33.4, 33.4, 33.6 | 15.0, 15.7, 13.9 | 1, 0, 0 |

**The gain is small, and within the runs' spread for the p99.** Few queries reached the ceiling on these machines, so
the earlier one was hardly tried; one run covered 99.98% rather than 99.999%. The two runs that warmed up missed
46 of 393 and 3 of 476, at 13.3 and 8.2 CPU seconds an answer against 7 later: **a cold pact cannot carry the surge.**

## At 3,000 sites

At fe71684, with the prints, on 148 machines rather than 125: 0.39 of a core for each site. The steady p99 was
3.0 s. The surge's was 17.6 s, with 6 of 1,353 missed and 99.99% of the healthy sites covered. That meets the target
for the first time.

**Most of that is probably the hardware.** There were 18% more cores, and a calm answer took 32 CPU seconds
rather than 40, with no change of ours that would explain it. The median machine was a third idle, and the pact gave
22 to 26 answers a second once under way. A third of a core has not been tried again at this size. Four of the six
misses were at asking peers that stalled, which only a client that asks twice could cure.

The steps were as at 1,512 sites: the last site at 7.8 s, and the answer at 10.0. One thing was new. A large query had
107 seals for its 64 cells, as cells sealed again for sites that had been starting or had seemed silent. In two
queries read by hand, about a third of the extra seals had no new rows, and those no longer merge anything. The
rest still merge a whole cell for one site, which is the next thing to save.

## A flaw in the rehearsals

Sites were dealt to machines in a way that put the thin links together when the number of machines was one more
than a multiple of five. The 744-site runs had 31, so some machines had no custodians and the rest had more.
The other sizes were not affected. It was found afterwards, and is fixed.
