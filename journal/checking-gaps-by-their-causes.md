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
