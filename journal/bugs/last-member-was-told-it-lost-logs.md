# The last member of a pact was `recovering` if it started together with a newcomer

**Fixed.** Owed answer. It was found by an independent tester of the core.

**How it showed.** One of two founders resigned. The other was stopped, and started together with a newcomer. It had lost nothing, and answers left it out until its operator accepted a loss.

**Cause.** A site records that it has been noted, and is `recovering` if [every member replies and none has a note](notes-died-one-disk-at-a-time.md). The record outlasted the last witness.

**Fix.** An intact site clears the record within two seconds of finding itself the only member.

**Test.** `RecoveryTest.theLastMemberIsNotBlamedForStartingTogetherWithANewcomer`, which fails without the fix.

**Cost.** Reasoned: an image of a last member from the time when it was alone is now treated like one of a sole founder. It is no longer held merely because no later member has a note of it.
