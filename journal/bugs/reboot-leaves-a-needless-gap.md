# A reboot leaves a needless gap

**Open.** A needless doubt, which buries true ones. It was written up as a known issue.

**How it shows.** A site reboots, and its witnesses confirm every batch. Each question with no bound on time still has the gap `rebooted`, until retention has passed it.

**Cause.** A reboot looks like a restored image, which may lack batches that no witness had noted yet.

**Likeliest fix.** Close the gap on the witnesses' word, where the site can show that it acknowledged no unnoted batch, as after a clean stop.

**Test.** `RebootsIT.aRebootThatLostNothingLeavesNoGapWhileItsWitnessesAreUp`, which is expected to fail.
