# An accepted loss left no gap

**Fixed.** Wrong answer. Independent model testers of the operator's tools and of the promises each found it, at 6c7137c4.

**How it showed.** After a restore and `accept-loss`, a question about the lost time got 0, with full coverage and no warning.

**Cause.** Accepting a loss recorded nothing that answers read.

**Fix.** The site saves when it found the loss, and shows the gap `lost_logs` up to then. It reaches back to the start of retention, since a lost import may have had records of any age. It is no batch, because the sequence must go on from what the disk holds.

**Test.** `LostDiskIT.aWipedSiteIsLeftOutUntilItsLossIsAccepted`.

**Cost.** Every question about an earlier time has the warning `gaps`, until retention has passed it.
