# The guards for lost withdrawals ignored files that are read again

**Fixed.** Lost data and wrong answer. An independent model tester of the operator's tools found it, at 045c16adf.

**How it showed.** A restored site repeated a withdrawal, as advised, and lost 30 good lines that a follower had just stored under that number.
A site whose backup had no batch was never told of its lost erasures, and a followed file brought the rows back.

**Cause.** Both guards went by the last batch when recovery began. Sources start before that, and can fill an empty store after it.

**Fix.** The last restored batch is the one with which the store opened, and is saved when the disk is found to have gone back. Lost withdrawals are reported whatever the store holds.

**Test.** `RecoveryTest.batchesThatSourcesReadAgainAtTheStartHaveReusedNumbers`.

**Cost.** A site that has made withdrawals, and has lost both its logs and its marks, needs `--withdrawals-too`.
