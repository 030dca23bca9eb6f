# The upgrade, the package and the old reproductions, with the batch log

None of these had run since [the batch log](batch-log.md) came. The build was 4c1af743a with the marked pages, the repeated keys and the remembered twins, unless a line says otherwise.
So **they are not of the final code**. All shared four cores with each other and with builds, which were saturated throughout.

## The upgrade

`checks/upgrade-from`, from 620402e02, with seed 7301. It ran once, for 40 minutes, of which 17 were the judge's. **It failed, on one late reply.**

| | |
| --- | --- |
| Batches acknowledged, with none lost or doubled | 37,968 |
| Answers, none wrong | 1,762, of which 893 were at sites still to be upgraded, and 648 at upgraded ones beside those |
| Refusals, and 429s | 4,458 and 984. The two releases answer nothing together |
| Fetches by ID that gave the answer | 8,843. Another 279 got no reply, which the judge excused |
| Healthy sites left out | 1 of 18,829 |
| Broken | `in time`, once. A question with a deadline of 40 ms got "could not read the question in time" 1.23 s after it, at a site upgraded 14 minutes before. The cause is not traced |

On saturated cores the judge excuses slowness, so the run says little of which answers were owed. It makes no removals, and adds no tokens.
`StoreFormatTest` and `UpgradedFilesTest`, which open stores of earlier formats, passed.

## The package, and the demo

The first run of `checks/install` never saw its flows, and was stopped. The check was wrong: since 5025bb395 it allowed `10.0.0.0/24`, and sent its datagram from loopback. The peer logged `sender_not_allowed`. It now allows loopback, and demands the same. A second model reader found it as strict.
That run also showed that the service cannot write `site.key.machine`, since `/etc/muster` is read-only to it.

The second run held throughout, in eight minutes: joining, a token, a crash, reinstalling, a backup and a purge.

`./muster demo` built in a clean clone of 4c1af743a. Its 48 sites took six minutes to start, beside that run and a build, and it was stopped at its first question. So it has **no verdict**.

## The reproductions of earlier reviews

**Only 42 of their 246 scripts ran**, at one to four minutes each, with the worst losses and wrong answers first. The first 24 ran on 4c1af743a itself. The six scripts that exhaust memory, and the oldest review's cases, did not run.

| scripts | result |
| --- | --- |
| 12, of 620402e02 | Eight bugs were gone, and four scripts showed unlisted ones |
| The 29 worst losses and wrong answers of 6c7137c4 | 28 were gone. O3 could not set up, since it upgrades a running pact of 0.1.0 site by site, which is now refused. It is retired |
| S1, of f9e5d496 | Gone |

Of the four, [two in the catalogue](bugs/drivers-look-ups-failed-in-the-catalogue.md) and [one in `EXPLAIN`](bugs/site-without-logs-predicted-a-long-wait.md) are fixed, and [one is open](bugs/types-lack-their-receiving-functions.md). The fixes have tests, but their scripts were not run again.

## The rest of the reproductions

The other scripts ran at d69f61f9c, with the three whose bugs had just been fixed. The oldest review's cases still did not.

| scripts | gone | others |
| --- | --- | --- |
| 9, of 620402e02 | 8, with those three and five of the six that exhaust memory | The sixth, of 3,000 filtered aggregates, sets no `networks`, and so cannot start a peer |
| 92, of 6c7137c4 | 82 | Ten gave no verdict. O2, O4, O6, O9 and O12 found a site `isolated`, and K35 had a peer of 0.1.0 turned away: they need that release in a running pact, and are retired. E2, E4 and G7 set no `networks`, and L2 opens a listener without `allow`. Those four were not mended, so **their bugs were not tried** |
| 106, of f9e5d496 | 103 | X6's patch no longer applies. U1 needs a full disk to refuse a batch, and the batch log took them all, with no crash. **S2 shows**: its ten FortiGate lines all end in a counter at one length, so they are [held as `possibly_cut`](../docs/formats.md), and reported, where it wants them stored |

A copy of the script of filtered aggregates was given `networks`. The question was answered rightly, and the peer's peak was 2,017 MB of its 3 GB, where 0.3.0 had passed 6 GiB. But **the script says that the bug shows**, since that is 1,278 MB more than before the question, and it allows 1,000.
At 4c1af743a it passed with a higher peak, 2,089 MB, from a start of 1,314. So the difference is probably how much of the heap had been touched beforehand. The question took 19 s of CPU, against 12.5, on a busy machine.
