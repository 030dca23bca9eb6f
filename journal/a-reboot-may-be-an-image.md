# A rebooted machine may be an old one

**The problem.** Five bugs stayed open for one reason. A machine that is set back to an image of its disk has the same bytes as one that lost power at that moment, and a copy on another machine has the same bytes as its original.
Sites were counted without acknowledged batches ([1](bugs/older-disk-counted-without-its-batches.md), [2](bugs/notes-died-one-disk-at-a-time.md), [3](bugs/sites-restored-together-were-counted.md)),
[overlooked a newcomer](bugs/restored-site-forgot-a-newcomer.md), or [ran twice](bugs/two-peers-with-one-key.md). Each file proves that no wait can separate its two histories.
Every earlier fix had chosen between counting the site and holding it. There is a third outcome: count it, and say what it may lack.

## The options

| option | verdict |
| --- | --- |
| Wait for all 32 members that may have noted a batch | Built earlier. It left 0.6% of running sites missing under churn, and does not help if those members went back too |
| Hold every rebooted site for its operator | By reasoning: a pact would not come back from a common loss of power |
| A gap from the last write to the start, always | Wrong if a lost batch held old records, as an import does |
| A gap without a start, always | Every routine reboot would put a warning on every question about the past week |
| **A gap without a start, until witnesses that did not reboot rule out a noted loss** | Built |
| End the gap altogether once all witnesses agree | Wrong for a site that was cut off: nobody noted its batches, so nobody's word covers them |

## What was built

**Noticing a reboot.** `FolderMemory` already kept digests in `/dev/shm`. It now keeps a random number there too, which the state folder saves.
The kernel's boot ID would miss a container with a fresh `/dev/shm`, which is as blind to a rollback as a rebooted machine. "The memory was empty" would be forgotten by a crash just after the start.
A clock that jumps ahead by over a minute counts too. It is compared at batches, contributions and new connections, so there is no timer.

**The gap.** `Reboots` keeps the last 16 in the incarnation, and merges older ones. The last write is the later of the last batch and the last edition, so it costs no write.
A witness says `first_hand` if the site itself has sent it a note since the witness's own last reboot or lost disk. A read quorum of those bounds the gap.

**The first design had a hole**, found by reading. With only that one field, a pact of images clears itself: each site sends its old note to its witnesses, which makes them first-hand, and its next restart believes them.
So a note names the site's last reboot, and confirms only reboots that came after it. A note that names a reboot which the disk has never heard of confirms nothing, since the same image has then been restored twice.
A second hole was that the quorum was counted among the witnesses of the newest note, which could be the new run's own.

**No tie after a reboot.** `accept-loss` was the obvious way out for a bare majority, and is wrong. In a pact of three an image needs that command anyway while one witness is away, so the rule would have closed nothing.
`muster pact open` already means "there are no members but those that I know", so it is the way out.

**A copy on another machine** exits with code 4. The plan was a peer that runs, but takes nothing. Opening a store and its sources already changes them, for example by deleting the note of a listener's outage, and every later way in would need the same check.
The price is that a restore drill must first delete the file `machine`. The file beside the key prevails over the state's, so that a backup from before a move can be restored after it.

**A batch that missed its quorum** was to say `"noted": false` in its body. But a repeated key must give the first reply, after a restart too, and remembering the flag would take a sync for each late batch, just when disks are slow.
So it is the header `Batch-Noted`. A client can repeat its batch until that is true.

## What it cost

All of this is counted from the code, not timed.

| part | cost |
| --- | --- |
| The gap | No frame, sync or timer for a batch or a question. Nine bytes in a note, two in a reply, and a name for each site in a notebook. One more write of the incarnation when a reboot is found, and one when it is confirmed |
| | A question that reads the hour before a reboot, or has no bound on time, has a warning until retention passes it. After a loss of power at most of a site's witnesses, so has any question about earlier times, until `accept-loss` |
| | A witness of 0.3.0 never says `first_hand`, so a reboot among such witnesses has a gap without a start |
| No tie | With exactly half of the other members in reach, a rebooted site waits for one more, or for its operator |
| The machine's ID | A restore on a new machine takes `muster site move`. So does a machine whose ID was made anew |

## What stays

A gap speaks of log records. Where the whole pact goes back, a lost withdrawal or blocklist is reported by nothing but that gap.
A clone with the same machine ID still stands in while the site is down. [fault-model.md](../docs/fault-model.md) lists these limits.

## An independent attempt

An independent model tester ran three real peers through rolling reboots without a pause, a second reboot during the check, a reboot beside a stopped witness, a common loss of power, images of the whole pact, an unnoted batch across a kill, and a copy under another machine ID.
No batch was lost without a gap, the pact came back by itself, and no question about the time after a start was warned. Real peers of 0.2.0 were refused by name in both logs, and their pact kept its logs and an answer's ID through a rolling upgrade.

| found | what came of it |
| --- | --- |
| By reading: a site without logs never moves its mark of retention, so one reboot there would have warned every unbounded question for ever | Fixed. These gaps, and `lost_logs`, now go at the same age as stored ones |
| One site rebooted while both of its witnesses were killed and started with it. Its gap had no start | Left, since it errs on the safe side. A witness that is still checking its own disk does not vouch |
| The first start after 0.2.0 counts as a reboot, with a gap that has no start | Left, since that release kept nothing in `/dev/shm`. `accept-loss` shortens it |
| After images of the whole pact, a question on `blocklist` alone has no gap | Left. A gap on the list would warn every hunt after a common loss of power, until each site had sent a new list |
