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
