# The check of promises demands a cause for every gap

**Problem.** Release 0.4.0 answers with a gap wherever it cannot prove that a site's logs are whole: `rebooted`, `unwatched`, `silent_sender` and the doubts.
The check of promises allowed any gap at a site that had a source or had lost a disk, and none elsewhere. It would have called each reboot a breach.
Simply allowing the new causes would pass a peer that put a gap on every answer, and such a peer can never be caught in a false all-clear.

**Decision.** Gaps are checked in both directions. Each gap in a manifest needs its documented cause in the record, at that site and before the reply.
And a reboot, an image, a silent shipper, a `copytruncate` and an accepted loss must each leave their own gap in every census that reads that time. Before, any gap would do for a lost batch or a listener's stop.

| option for reboots | why, or why not |
| --- | --- |
| Leave the harness as it was | All peers shared one `/dev/shm`, which outlasted each loss of power. No peer would ever have seen a reboot |
| Delete the site's entries in `/dev/shm` | It depends on how Muster names them |
| **A mount namespace for each peer, with its own `/dev/shm`** | A reboot is an emptied folder. It can also show a peer another `/etc/machine-id`. The mounts must be shared, or a peer would keep another site's disk from being unmounted |

Half of the losses of power, and half of the images, are reboots. The other half keep the earlier and stricter demand, that the site notices by itself. Those draws have a generator of their own, so a seed keeps its order of faults.

Two rules come from reading the code, since no document says how a site numbers what it commits by itself: the gap of a silence that has ended is a batch without rows,
and an equal shipment is held in a batch of its own, which has no receipt. No rule was loosened after a run. One was tightened: an image owes its gap even if none of its lost batches was noted.

## The runs

All were on a machine whose other cores, and at times these, were busy. In the second run the eight cores were 3% idle.

| seed | build | cores | answers that equal PostgreSQL's | forgeries caught | promises |
| --- | --- | --- | --- | --- | --- |
| 8322, 130 s of faults, to try the harness | before checked steps | 4, shared | 430 of 430 | 44 of 44 | 74 held. 22, 23 and 26 broke |
| 8322, whole | "Keep honest roots' checks on where a planted bug is the asker's" | 8 | 1,222 of 1,222 | 121 of 121 | 98 held. 22 broke |
| 9173, 270 s of faults, wide-area network | "Record how the query path was given its seams" | 8 | 973 of 973 | 121 of 121 | 100 held, none broke |

| breach | cause |
| --- | --- |
| 22: three replies came 1.21 to 1.48 s after their deadlines, two in the first run and one in the second | Each was from a peer that was starting after all had been killed, on cores with no idle time. [The manual](../docs/promises.md#answers) names that limit. The check does not excuse it, so it stays a breach |
| 23: 54 questions got a 400, and no answer of the first run had `checked` | The checker sent `"checks"` to a build that lacked it |
| 26: of a burst of 200, none was answered, 168 got a 429, and 32 were refused | Four shared cores for 31 peers. On eight, 58 and 134 were answered, and none was refused |

The last two runs had 264 starts, 89 losses of power and 41 lost or older disks. Each of their 19,000 gaps, other than of held and malformed records, had its cause, and every step of their 1,604 answers was checked or exempt.

**Not reached.** Two images were rebooted behind a cut, but none of their lost batches had been noted. So `image noticed` was never tried, and `gap for an image` only twice. That gap is demanded of censuses alone.
The logs give no cause for a doubt, so the runs show only that none comes needlessly. The starved cores also leave few questions that are owed an answer: 129 and 92.
**The cores are the limit of these runs**: over a third of the second run's questions got a 503, so it says little about how often a pact answers.

The check `warning of unchecked steps` came after these runs, with that warning. It finds the two answers of the second run that lack it, and has not yet met a build that gives it.
