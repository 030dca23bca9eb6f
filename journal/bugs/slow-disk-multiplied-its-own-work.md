# Sites that shared a slow disk multiplied its work, and answers queued behind it

**Partly fixed.** Owed answer. An independent model reviewer found it with a referee of its own, at 6c7137c4. 3,000 sites on one machine [now answer every owed question under churn](../promises-with-the-line.md#the-referee-at-3000-sites), but **slow disks still draw more frames than quick ones**. [Later fixes and runs](../starved-together.md) have their own page.

**How it showed.** Under churn, 3,000 sites on one machine refused 8 of the 12 questions that they owed. About 1,000 threads waited for syncs, mostly of the witnesses' files. f9e5d496 had passed.

**Causes.**

- A note without a quorum after 0.4 s goes to 24 more members, and each wrote it at once. On a shared disk that made the next notes late too.
- A note that was repeated or passed on caused another write, though the witness had written it or was writing it.
- A process's 50 sites share 16 threads for the disk, which makes about 1,000 in 60 processes. Notebooks, editions and marks filled their queue, and each step of storing an answer waited behind them.

**Fix.** `NotebookWriter` writes for a request only if that site's entry is neither on the disk nor on its way. The 24 are told as before, and one whose disk is quick writes at once.
One whose last write took over 0.3 s lets the note wait for its next write, or for five seconds. An edition is not raised again while it is being written. `SavedFile` has threads of its own.

Later, [each witness got one note outstanding](../notes-at-a-fixed-cost.md), and `NotebookFile` took over those rules. `DiskBudgetsTest` counts the result.

**Measured.** 50 real sites in one process had two analysts for a minute, without faults. A preloaded library made all syncs take turns, at 100 a second. One run each:

| | answers | median wait | syncs in `recovery` |
| --- | --- | --- | --- |
| before | 11 | 12.1 s | 3,014 |
| after | 21 | 5.9 s | 1,537 |

In the model, 48 sites took 288 batches in a minute. These are the writes to their state folders:

| a write takes | 0 | 0.2 s | 0.3 s | 0.5 s | 1 s | 4 s |
| --- | --- | --- | --- | --- | --- | --- |
| before | | 4,478 | 7,806 | 5,763 | | |
| spares rest for four writes' time, after one of over 0.6 s | 2,888 | | | 5,693 | 2,583 | 1,160 |
| the same, after any note has waited 0.6 s | 2,888 | 4,787 | 6,930 | 4,138 | 2,502 | 1,145 |
| they rest for 5 s, after a write of over 0.3 s (chosen) | 2,888 | 3,371 | 2,959 | 2,882 | 2,399 | 1,161 |

**What failed.** In c676e6993, witnesses gave receipts from memory, and a quorum of those kept the note from the 24. If the witnesses' disks hung, nobody wrote it.

**Tests.** `RecoveryTest.theWritesAndNotesForABatchAreFewHoweverSlowTheDisks`, `aNoteThatIsRepeatedWhileItIsBeingWrittenIsWrittenOnce` and `othersHaveABatchOnDiskBeforeItIsAcknowledgedIfTheWitnessesDisksHang`. `notesToDisksThatAreKnownToBeSlowAreSeldomRenewed` passes, but `slowDisksDrawNoMoreFramesThanQuickOnes` is expected to fail. The threads for routine writes have since given way to [a group commit](../commit-log.md), which `GroupCommitterTest` covers.

**Cost.** If a site's witnesses fail while the other 24 are slow too, those hold its note in memory alone for up to five seconds longer. A process has up to 16 more threads.
A batch still costs quick disks ten writes of two syncs each, and disks that turn slow draw a burst of messages. A lost note of a site whose notes are late is sent again only after ten seconds.

**Independent attempt.** A model tester rolled a site back beside slow and hung witnesses, and found [one wrong answer](quick-members-were-told-too-late.md).
