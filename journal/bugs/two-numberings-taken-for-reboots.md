# An exporter with two rows of sequence numbers was taken to reboot

**Fixed.** Lost data, with a gap. `checks/samples` found it. It came with [the fix for old templates](old-templates-gave-false-flows.md), and was never released.

**How it showed.** A capture of an EdgeRouter gave 8 of its 16 flows. Its messages have the numbers 31663, 31826 and 31664, and one boot time.

**Cause.** `Runs` knew two numberings only if the higher one came first, and they were over 1,000 apart. Otherwise each return to the lower one was a restart,
which outdated the templates. And it kept a run's last number for ever, so a second reboot could pass for a return to it.

**Fix.** `Runs` also remembers where the numbers skipped ahead. A message of version 9 that has exactly the next number from there, and the same boot time, is no restart.
Data that waited because of a restart that proves to be none is read at once. A place that the present numbers have passed is forgotten.

Trusting an unchanged boot time alone was rejected: an exporting process can restart, with new templates, on a device that stays up.

**Test.** In `RebootsTest`, `twoNumberingsOfFlowsLoseNothingHoweverCloseTheyAre` and `aSecondRebootIsNoReturnToTheNumbersBeforeTheFirst`.

**Cost.** None. [Close numberings of IPFIX](close-ipfix-numberings-looked-like-restarts.md) were fixed later.

**The attempt to break it.** An independent model tester of the fixes found that [one lost datagram still stalled all flows](numberings-stalled-after-a-loss.md), so `Runs` now keeps several places,
and that [waiting data was read with another device's template](waiting-data-read-by-another-devices-template.md).
