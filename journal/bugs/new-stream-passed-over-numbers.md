# Numbers that a new port or a reboot passed over left no gap

**Fixed.** Lost data. A model tester found it, at 4152a8b68.

**How it showed.** A router lost its link for five seconds, and came back on another port, 200 numbers on. Later it rebooted, and was first heard at number 200. Neither loss had a gap.

**Cause.** A new stream took its first number for the beginning.

**Fix.** `Breaks` shows a gap when a new stream neither goes on from its exporter's last nor starts at 0 or 1. It is stored after a minute, unless the last stream has gone on, which shows two devices. In versions 5 and 9, an older boot time shows that at once. An sFlow agent's reboot is judged likewise.

**Test.** `SequenceNumbersTest.aNewStreamThatNeitherGoesOnNorStartsAtZeroIsAGap`, `aSecondDeviceAtAnAddressIsNoGap` and `anSflowAgentThatIsFirstHeardLateAfterARebootIsAGap`.

**Cost.** A second IPFIX device at an address has one needless gap if the first is quiet for that minute.
