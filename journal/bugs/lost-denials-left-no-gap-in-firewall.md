# Lost denials left no gap in `firewall`

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** Of 200 denied flows by IPFIX, 60 were lost. Only questions about `flows` had a gap.

**Cause.** A sequence gap always named that table.

**Fix.** It names none.

**Test.** `SequenceNumbersTest.aGapReachesBackAsFarAsTheFlowsBeforeItBegan`, and
`LossesTest.aHoleWithinACaptureIsAGapOfBothLogsAndOneBetweenTwoIsNone`.

**Cost.** A router's losses also warn in questions about `firewall`.
