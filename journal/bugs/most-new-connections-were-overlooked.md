# A machine that was set back with its memory overlooked most new connections

**Fixed.** Wrong answer. It came with [notes at a fixed cost](../notes-at-a-fixed-cost.md), whose author listed it as a price. It was in no release: 0.3.0 passes the test.

**How it showed.** A running site was set back, and made a new connection to a member that was no witness. A question then came on a connection that had survived, and got rows without the lost batch.

**Cause.** To save rounds of notes, only a connection to a witness or to the rows' reader counted as [a sign](peer-set-back-with-its-memory.md).

**Fix.** After any new connection, the next contribution waits for a quorum's replies to a new note. `Overtaking` and its lists of readers are gone.
Connections share that round, and a witness's line holds further rounds back until it has replied. So there is at most one for each round trip, and none without a question.

**Test.** `RecoveryTest.aPeerThatIsSetBackWithItsMemoryFindsThatOutAtAConnectionToAnyMember`, and `newConnectionsShareOneRoundOfNotes` for the cost.

**Cost.** As in 0.3.0: up to 16 frames after a new connection, and a round trip that mostly overlaps the scan. It was not measured in a large pact.
