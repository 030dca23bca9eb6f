# In a few seeds a site waits for an operator who does not come

**Fixed.** The fault was in the simulator. `simulate mixed` failed on seeds 316, 462, 775 and 1212 of 2,000, at 30b80e5a and 71595edc, and on 3578 at 620402e02. Nothing was lost or wrong.

**No peer was changed. The simulator's operator was.** In each seed the site waits rightly, and the operator misread the faults.
A harsher storm, which always loses disks and strikes about one to seven times a second, failed in 7 of about 2,900 seeds. Four were of the same kinds, two of the fourth kind below, and one of the fifth.

## 1. A whole site, of which half the witnesses lost their disks (316, 462)

Cuts shrink the site's witnesses to two in seed 316, and to four in 462. Half of those were wiped, took new notes, and restarted before they had ended their own checks.
The site restarts too, and its mark (batch 20, and 22) is later than any note that is left (18, and 12).

**The two histories.** In one that is all. In the other, the site's machine is imaged and those witnesses' state folders are copied. They then note one more batch, which is acknowledged with a full quorum, and the image and the copies are put back.
Every disk holds the same in both. This is [an open bug](intact-site-recovers-after-its-witnesses-are-wiped.md).

**The operator** had this rule, but took the witnesses from the note that was delivered last. In 462 that was an old note, which a mended link delivered late. In 316 it had reached only a full disk.
It now ignores late notes, and takes the witnesses from the newest note that the site was given back.

## 2. A wiped site, with two witnesses wiped and two destroyed (775)

**The two histories.** In one the site has no later batch. In the other, those four alone noted one, and the silent two are only cut off. Four sound witnesses give the same note in both.

**The operator** looked for four harmed disks among the site's 16 nearest members, and newcomers had pushed some of its witnesses out of those. It now counts only the witnesses that the note names, and only disks lost since they were last sent a note.
That also excuses less than before, when any four neighbours would do. The old rule stays for a site that no note has named witnesses for.

## 3. A newcomer that lost its disk before any note (1212)

It had learned the roster, so its marks show that a state folder is lost. Nobody has heard what was in it. The two wiped neighbours, which were first blamed, play no part.

**The two histories.** In one the folder held no logs. In the other the site was cut off, and stored a collector's batch, for which no mark is written, or acknowledged a client's while its marks could not be written.
In the seed itself the site had 16 batches that nobody had noted. It kept them only because simulated logs outlive their disk.

**The operator** had no rule. It now accepts if the site lost its disk, no note of it was ever delivered, and no member still has a provisional note of an earlier run.

## 4. A whole newcomer, most of whose seniors lost their disks during its first check

**The two histories.** In one it is new. In the other it ran before, was noted by just those members, and lost its whole machine: see [notes that died](notes-died-one-disk-at-a-time.md).

**The operator** had no rule. It now accepts if the site was never noted as intact, and most of its near seniors lost their disks before its first note. A member that was ready again before the site first started does not count.

## 5. A wiped replica in a pact that has grown

Nine of the first 17 members had lost their disks, three of them for good, and the pact then grew to 26.

**The two histories.** In one no answer is on those nine alone. In the other one was stored while nine were a majority, and the silent three are only cut off: see [the same limit without growth](many-wiped-sites-wait-for-destroyed-ones.md).

**The operator** demanded as many lost disks as today's pact promises copies. It now leaves the sound newcomers out of that size.

## 6. A wiped newcomer without an anchor, and three destroyed founders (3578)

It lost its disk before its first check had ended, so its marks had no anchor. It then awaits all of its 32 nearest members, and three of those were destroyed but not expelled.

**The two histories.** In one it has no batch. In the other it ran before, lost its whole machine, and had a last batch that missed its quorum and was noted by one of those three, which is only cut off.

**The operator** wanted four harmed neighbours. It now also accepts if the site lost its disk, has never been ready, and awaits only destroyed members.
Our first rule asked for no marks at all, and missed the seed: a site writes marks during its first check.

## Options that were rejected

None was built. Each counts the site in a second history above.

- Never name fewer than eight witnesses. Seeds 316 and 462 would pass, but a batch is acknowledged after a second anyway, so the same few disks would hold its only notes, and the site would no longer know that.
- Have a wiped witness number its notebooks among its marks, so that a restart during its check is no second loss. That tells copied state folders apart, and would spare the operator in 316 and 462.
  But it counts the site if the witnesses are set back to images too, and adds a synced write to each of their notes. Images of witnesses that show no loss are believed already, so this wait is the least clear-cut of the five.
- Take a wiped site without an anchor or a marked batch for a new one. That makes emptiness a proof.

## Is the check as strict?

Needless waits were planted in the peers of 71595edc, and each operator ran 100 seeds of the harsher storm.

| planted | seeds that fail, old operator | new |
| --- | --- | --- |
| One wiped witness is enough | 28 | 28 |
| One wiped member holds a newcomer | 24 | 24 |
| Witnesses give no note back | 97 | 97 |
| A wiped witness never vouches again | 3 | 3 |
| No note is ever current | 0 | 0 |
| The read quorum is one larger | 0 | 0 |

The first form of the third rule excused one of the 28, a newcomer that had been given a provisional note back. It was tightened, and only that row was run again.

**Test.** In `RecoveryTest`, `aWholeSiteAwaitsItsOperatorIfAWipedWitnessRestartsDuringItsCheck`, `aWholeSiteWaitsForThoseTwoAndIsCountedOnceTheyAreBack` and `aNewcomerThatLostADiskWithoutBatchesAwaitsItsOperator` demand the wait in the first three kinds. Beside each is a test of its second history.
They were expected failures that demanded a count, which no peer could give without also counting the site in that second history.
`norByNewcomersWhenItHasLostItsWholeMachine` is the second history of the fourth. The fifth has no test of its own. `LostNotesTest` has a near miss for each rule about notes, and `ScenariosTest` runs the five seeds.

**What is left.** Run `muster site accept-loss` at the site that waits.

**Verdict of an independent model reader.** All five proofs hold. In each, the site cannot tell, and asks its operator. The first wait is needed too, since numbered notebooks would count the site in `aLossIsNotOverlookedIfAWipedWitnessGoesBackDuringItsCheck`.
The third is what is promised of any site that returns with an empty disk. The sixth kind was found after that reading.
