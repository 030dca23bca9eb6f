# After an upgrade had been undone, a site's witnesses ignored its notes

**Fixed.** Lost data. It was found by an independent tester of the operator's commands.

**How it showed.** An admitted site was upgraded, and went back to f9e5d496 by restoring its backup. It then acknowledged 1,000 rows, lost its disk, and was restored again. It was counted with 10 of its 1,010 rows.

**Cause.** Notes are ranked first by the generation of the site's admission, and those of f9e5d496 name none. So upgraded witnesses kept the last note from the time of the upgrade for ever.

**Fix.** A note without a generation that the site's present key has signed is ranked as one of the present generation.

**Test.** `RecoveryTest.batchesAreNotedAfterAnUpgradeFromF9e5d496HasBeenUndone`, which fails without the fix.

**Cost.** Reasoned: one more check of a signature when a site changes its release.
