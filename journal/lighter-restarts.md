# What a restart can do without

## The problem

At 3,000 sites two peers start every second, and each may be missing for only 15 s. [The last attempts](cold-sites-catch-up.md) left a restart at about 11 s of CPU until it keeps up.
Since then the store has gained checksums, the disks a watch and the senders their records, and nobody had timed those.

All figures are CPU seconds, on a crowded virtual machine whose speed varied by a third within minutes. **Compare only within a table.**
The *median* site has 25 MB of logs, the *large* one 70 and the *largest* 130, from 33 minutes.

## Where it went

One site of a pact of five was killed and started again on a core of its own, under five of the hunt's questions a second. Each line is one run of cdb32c379.

| | all | main thread | loading, and questions | C1 | C2 | loop | sampling the logs | collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the median site, until it joined | 6.1 | 2.0 | 0.8 | 1.4 | 0.4 | 0.3 | 0.4 | 0.2 |
| until it was counted | **8.4** | 2.0 | 1.7 | 1.8 | 0.6 | 0.8 | 0.4 | 0.3 |
| the large site, until it was counted | **13.2** | 2.4 | 3.6 | 2.2 | 0.9 | 1.4 | 0.7 | 0.8 |
| its first 30 s | 26.4 | 2.4 | 7.5 | 4.2 | 1.3 | 4.2 | 0.7 | 1.2 |

- **The large site was counted only because its 13 s were up**, although it had a whole core. The largest spent 7 s on loading, and 1.8 more on questions that read the store meanwhile. At seven questions a second it was still behind after 30 s.
- A third of the loop's and the engine's time was interpreted even from 12 to 30 s. The compilers had made 11,000 methods by 20 s.
- A roster of 3,000 adds 0.45 s. Its 200 handshakes were not measured, and neither was the roll call of a large pact.
- A newcomer took 14 s, under a profiler. Over 3 of them make the benchmark's half hour of logs, and 1 goes on initialising classes and on the rehearsal.
- A graceful leave makes the next start no cheaper: 11.8 s, against 10.7 and 10.3 after a crash.

### The last round's fixes cost little

0.4.0 and cdb32c379 ran side by side, as pacts of four with ingest and no questions.

| | 0.4.0 | cdb32c379 |
| --- | --- | --- |
| an idle peer, ms a second, in three spells of 30 s | 9.9, 12.7, 11.3 | 12.0, 13.2, 12.8 |
| the large site's main thread, in three restarts | 2.1, 1.9, 2.2 | 2.9, 2.3, 2.2 |
| until it was counted | 11.0, 11.4, 11.7 | 10.7, 10.3, 11.8 |

The idle peer's further 1.4 ms are spread evenly over storing batches, commits, upkeep of the logs and the watch on the disks. Checking the store's blocks took 0.02 s at the median site and 0.06 at the largest.
It reads up to 2 GB, so a store of that size would take about a second, and more from a cold disk. That was not run.

## What was removed

| change | its own gain, by the profiles |
| --- | --- |
| **No sample of the logs in the first minute, unless a question is asked here.** That question waits for it, for up to 2 s. Only one site in fifteen has an analyst | 0.4 to 0.7 s |
| **The logs are loaded directly**, and not by five queries in SQL. So the planner, its database and its typical statistics do not start. The first question about the blocklist now loads that | 0.36 s, and 0.3 move to that question |
| **The audit log is read only as far as the budgets need** (`Usage`). The plan and the receipts were decoded, and each time was parsed at every comparison | Over half of that reading, which took 0.32 s after 900 questions |
| No full collection for the code cache | [0.4 s, once](full-collections.md) |

Alone in a new JVM with no startup cache, the log of 1,170 questions took 0.48, 0.43 and 0.36 s to read, against 0.91, 1.06 and 0.81. **That still grows with the last hour's questions**, and an hour of the surge would take some seconds.

Copies of one crashed site were then started side by side, with no other member, until they had loaded their logs.

| | cdb32c379 | with the first three changes |
| --- | --- | --- |
| the large site, three times | 10.7, 11.5, 10.7 | **9.3, 11.1, 9.3** |
| the median site, three times (with other work of the same hour) | 7.1, 8.8, 8.5 | **6.0, 7.3, 5.6** |
| the largest, two builds to a core, twice (likewise; the first with the single sort below) | 15.2, 13.8 | **13.7, 11.9** |

**That is an eighth to a quarter, and not enough.** A third of a core gives 5 s by the time a site counts as healthy.

## What lost

The first three are against 9.3 s for the large site, as the median of three.

| option | |
| --- | --- |
| C1 inlines only methods of 6 bytes | 9.4. The compiler saves 0.24 s and the load pays 0.14 |
| C2 after an eighth of the turns and a quarter of the calls | 9.4. The load saves 0.6 s and the compiler takes 1.0 |
| C1 after four times the calls | 9.8 |
| Sorting each loaded row once (f4d4e3cc0). A run ends in the middle of a minute, which is then sorted two or three times | 4% of the largest site's load, in two pairs. I had expected 11%. It did not pay for its 90 lines |
| Keeping the copy of the window on disk | **Not built.** See below |
| Letting warm peers yield their processors to starting ones | Not built. It would help only where sites share a machine, and no site is promised more than its share |

The load has no large part. Of the largest site's 5.4 s, sorting into segments took 1.2, masking 0.9, the dictionaries 0.8, DuckDB 0.8, reading its vectors 0.7 and the roll-ups 0.4. Two fifths of that ran in C1's code.

A copy on disk would save about 1.3 s at the median site and 6 at the largest, and it is the one large piece that is left. But two thirds of the restarts follow a crash, so every site would have to write its copy every few minutes, for ever.
Each trim renumbers all segments, so that is the whole copy: some 10 to 20 GB a day, which the shared sync of the audit log would have to wait behind. And every erasure, withdrawal, restore, accepted loss and change of networks would have one more place to reach.
All of that is counted, and none of it measured. It would not cure the 20 s of cold code that follow.

## What stands in the way

Java 25 keeps no compiled code, so a start costs 2 s of its main thread, 4 of C1 and about 3 of interpreting, however it is ordered. A question costs a site two to three times as much until it is about 40 s old.
Where a machine is full, such a site cannot keep up, and answers either wait for it or lack it.
