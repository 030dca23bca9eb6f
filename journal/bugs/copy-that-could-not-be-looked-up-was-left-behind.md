# A copy that could not be looked up passed for absent, and a resignation left it behind

**Fixed.** Lost data. It was found by an independent tester of the anchor, in an attempt to break [an earlier fix](passing-read-error-forgot-copies.md).

**How it showed.** For a while a sole founder's disk could not read the inodes of its five answers, or their folders had lost their execute permission. A second site joined, the founder resigned, and no ID could be fetched.

**Cause.** When a reading failed, the peer asked whether the file existed, and took a failure of that for a no. A folder that could not be looked up passed for an empty one in the same way.
The test then showed a third cause. A listing left out an unreadable copy without saying so, and the successor recorded that it held all that an earlier offer's digest stood for.

**Fix.** Only "no such file" means absent. A listing is partial while a copy in its ranges is unreadable. If such a copy turns out not to be there, its range is counted anew.

**Test.** `DeparturesTest.aCopyThatCouldNotBeLookedUpForAWhileIsHandedOver` and `FannedDiskTest.whatCannotBeLookedUpDoesNotPassForAbsent`, which fail without the fix.
`ReplicaStoreTest.askingAFailingDiskForACopyThatItNeverHadLeavesTheDigestsRight` holds the recount.

**Cost.** Reasoned: none while the disk works. A peer does not start while a folder of its answers cannot be looked up, as was already so if one could not be listed.
A newcomer can still be ready before it has a copy that its only holder cannot read. Repair brings it once the fault is over.

**Attempt to break it**, by an independent tester, on 29cbc3e3. The whole folder of answers lost its execute permission, and in another run one subfolder lost
all permissions; the sole holder's resignation was refused both times, and all five answers were handed over after the fault. A lasting fault at one of three
sites did not keep a newcomer or a wiped site from becoming ready, nor a healthy site from resigning.
