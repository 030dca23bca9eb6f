# One failed reading made a peer forget a sound copy, and its resignation left that behind

**Fixed.** Lost data. It was found by an independent tester of the core.

**How it showed.** A sole founder was out of file descriptors for a tenth of a second while five answers were fetched. Their IDs gave a 503 from then on. It resigned once a second site had joined, and the answers were gone.

**Cause.** A copy that could not be read counted as damaged until another holder replaced it, so it was never read again, offered or handed over.
Likewise, a folder that could not be listed passed for an empty one, and a peer that had been refused a copy recorded that it held all of that holder's.

**Fix.** A copy that could not be read is tried again every two seconds, and counts again once it is sound. Repair may still replace it meanwhile. No handover finishes while the leaving site has such a copy, or has lost one since it made its offers.
A listing says when a folder is missing from it, and the pull is then not complete. A pull that missed a copy is repeated at the next offer.

**Test.** `DeparturesTest.aCopyThatCouldNotBeReadForAWhileIsHandedOver`, which fails without the fix.

**Cost.** Reasoned: a site that can never read one of its copies, and that no other holder gives it again, can leave only with `--skip-handover`. A listing has a new field.
