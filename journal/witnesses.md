# Witnesses: how a site learns that its disk went back

The rules for whom a site awaits, and for who writes to disk, have since become [quorums](bugs/older-disk-counted-without-its-batches.md).

## The problem

A site that returns with an empty or older disk would be counted, and would look quiet. Nothing on
that disk shows the loss. So members near the site's ID note each snapshot before its batch is
acknowledged, and the site asks them when it starts.

## Cases that shaped it

These came from reasoning, not from failures. Each is a test in `RecoveryTest`.

- **Sequence numbers are not enough.** A rolled-back site that is cut off keeps ingesting, and passes
  its old number. So a note carries the hash chain, which the site looks up in its ledger. And a site
  announces nothing until it has heard its witnesses, or it would overwrite the evidence.
- **Witnesses change.** The dead are replaced by the next nearest, and joiners push old witnesses
  out. So a site tells 8 and asks 16, and repeats its note every minute.
- **"I know nothing" is weak.** A new pact says it, and so do witnesses that were wiped together with
  the site. A site goes on at once if all 16 reply, or if five hold notes and the rest are suspected.
  Otherwise it waits five seconds from the first reply. With no reply it is never counted. Every later
  reply also returns the witness's earlier note, so a late witness still exposes the loss.
  A joiner [is spared that wait](starting-sooner.md) by witnesses that have run since before it joined.
- **An operator may accept before the site knows.** A disk cannot go back under a running peer, so an
  acceptance covers all that is heard in that run.
- **An operator may find the backup.** A recovering site leaves the old notes alone until it takes a
  new batch, so a restored disk ends the recovery by itself.

## How many witnesses write to disk

Notes in memory alone are lost when the whole pact loses power, which is just when disks get
restored. Ten real peers on a shared, busy machine; one client sends 300 batches of 40 rows, one at a
time. The variants differ in one constant, `Announcement.DURABLE_WITNESSES`.

| write before they reply | written a batch, whole pact | CPU a batch, whole pact | median wait |
| --- | --- | --- | --- |
| none | 8 kB | 11.1 ms | 12.0 ms |
| **two** | 16 kB | 13.7 ms | 17.8 ms |
| all eight | 42 kB | 17.9 ms | 16.7 ms |

I chose two; the other six write within 30 seconds. The gain is in disk writes, and not in the wait,
which I had expected to fall too. The CPU figures include compiling, and are rough. With ten clients
sending in step, writes were shared, and the gap shrank to 16 against 21 kB.

Batches that no client waits for, such as a collector's, are announced every ten seconds.

## Checked

`LostDiskIT` wipes and rolls back real peers, once with every peer killed together. The outside
check, with only wipes, rollbacks and kills at 60% a minute, passed in both of two runs: 14 sites
(3 wipes, 7 rollbacks, 3,921 answers), and 30 sites at six to a process (6 and 6, 2,794 answers).
