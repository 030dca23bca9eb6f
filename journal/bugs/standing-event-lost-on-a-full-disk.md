# A standing question's event that the disk had refused was lost in a restart

**Partly fixed.** Lost data. An independent tester suspected it, and a test confirmed it.

**How it showed.** A tick found news while the disk refused writes and the webhook was down. The peer was restarted, and the rows had left the question's window by then. The event was never posted, even if the disk had got room before the restart.

**Cause.** A failed write was only logged, and was not repeated before the next tick, which can be hours later.

**Fix.** The write is repeated each second. Until it succeeds, the waiting events are kept in a *reserve*: a file that was written beforehand and is overwritten in place, so that nothing else can take its room. A start adds the reserve's events to those of the question's own file.
If the reserve cannot be written either, the question's `problem` says that a restart would lose its events. Nothing more can be done on such a disk: a peer that found news and one that found none leave it the same, bit for bit, and the rows may be gone by the next start.
A first version made the reserves' folder at the start, so a peer that was upgraded on a full disk did not start. It is now made when it is needed. That version also left out the events of a question without a webhook, which are only listed.

**Test.** In `StandingQuestionTest`: `anEventThatTheDiskRefusedIsSavedOnceItHasRoom` and `norIsItLostIfThePeerIsKilledBeforeThat`, which fail without the fix. `norIfTheDiskRefusesToOverwriteTheReserveToo` shows what is open.

**Cost.** Reasoned: 512 kB of disk and of each backup for each standing question, in the state folder's `standing-reserves`, and one failing write a second while the disk is full. After a restart, news of that time can be reported twice.

**Still open.** If a standing question has no webhook, or that is down, and its peer's disk cannot even overwrite a file, as when it has failed or is a full btrfs or ZFS, new events are only in memory. So are any beyond 256 kB, after compression, on a full disk. A peer that stops then loses them, and reports that news again only if the rows are still there.

**Attempt to break it**, by an independent tester of the store, on 658110ae. On a full ext4 disk, events for a dead webhook survived two kills, a backup and a
restore, each was posted once, and a deleted question's did not come back. A question without a webhook lost its events while its `problem` said that they were
in the reserve, and the first start of this version on a full disk failed, since it could not make the reserve's folder.

**Another attempt**, by an independent tester of the last mends. On acaf6396, a question without a webhook had 19 events, and five more on a full ext4 disk.
After two kills its list of 20 was the same, in order and without repeats.
