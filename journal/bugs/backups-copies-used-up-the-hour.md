# Backups' copies used up an analyst's hour

**Partly fixed.** A needless refusal. A model saw it in [the hunt at 3,000 sites](../where-the-time-goes.md), where 499 sites declined one analyst within five minutes.

**Cause.** Each copy for a further aggregator was charged for the whole result, since an asker can take one query to many roots. But nearly all such copies go to the backups of one root, which gives one result.

**Fix.** A root marks its appointments with its *run*, and a site charges the result once for each. The root's name alone would not do: the asker could put the query there again, with other rows of its own.
The mark is not signed, since an aggregator that forges it has the rows anyway. Each copy still costs `transit_bytes`.

**What is left.** A site keeps its contribution for 8 s, and only if it has room. A backup that asks later has it computed and charged anew.

**Test.** `AuditedPolicyTest.theBackupsOfOneRootShareTheChargeForItsResult`, in which 5 of 100 copies left before. `everyCopyThatCanGiveAnotherAnswerIsChargedForIt` still holds the bound.
`AuditedPolicyTest.soDoesABackupForWhichTheRowsAreComputedAgain` is expected to fail. The hunt was not run again at full size for this.

**Cost.** Four bytes in each appointment.
