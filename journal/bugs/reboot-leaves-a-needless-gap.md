# A reboot leaves a gap though it has lost nothing

**A limit.** A doubt that is mostly needless. It was written up as a known issue.

**How it shows.** A site reboots, and its witnesses confirm every batch. Each question with no bound on time still has the gap `rebooted`, until retention has passed it.

**Why no peer can remove it.** The idea was to close the gap after a clean stop. But these two histories leave the same disk, and the same notes at every witness:

1. The peer stops, with all its batches noted. The machine reboots, and the peer starts.
2. The peer stops, with all its batches noted, and the machine's image is taken. The peer starts, reaches no witness, and acknowledges a batch with `Batch-Noted: false`. The machine is set back to the image, and the peer starts.

In the second, records are lost. A mark of the clean stop is in the image, and the run that was cut off has told nobody of itself.
Only a site that refused all logs until a witness had heard of its run could rule that out, and then every cut would cost its devices' logs for certain.

So the gap stays, and spans only the hour before the last write and the time until the start.

**Test.** `RebootsIT.aBatchThatAnImageHasLostAfterACleanStopIsInAGap` plays the second history. It replaces a test that demanded no gap in the first.
