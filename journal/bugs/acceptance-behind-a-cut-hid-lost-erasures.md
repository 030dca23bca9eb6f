# A restored site that was cut off showed erased rows, and its acceptance hid that

**Fixed.** Wrong answer. Independent model testers of the operator's tools and of the promises each found it, at 6c7137c4.

**How it showed.** A site was restored without its marks, and could not reach the pact. A local question showed an erased address, with no warning. `accept-loss` succeeded, and the pact's answers then had those rows.

**Cause.** Lost withdrawals were sought only while the site was recovering, which an early acceptance prevented. The refusal was in the command, and not in the peer.

**Fix.** The peer remembers that an early acceptance covered no withdrawals, and is `recovering` again when it hears of one. A local answer has the warning `recovering` while the disk is unchecked.

**Test.** `RecoveryTest.anAcceptanceBehindACutDoesNotCoverALostErasure`. The local warning has no test of its own.

**Cost.** Local answers of a peer that has just started have that warning too.
