# Sites that are moved one right after another report a loss that they have not had

**Fixed.** Owed answer. It came with [the anchor](older-disk-counted-without-its-batches.md), and was found by an independent tester of it.

**How it showed.** In a pact of three, each site in turn was stopped, copied with `cp -a` and started, as soon as the one before was ready. Within a few moves a site was `recovering`. With five seconds between the moves, nine in a row passed.

**Cause.** A site that was copied vouches for no other until that one repeats its note, which takes up to two seconds. The next site is stopped before that. It then finds its own anchor changed and a witness that has forgotten it, which is also how a real loss looks.

**Fix.** A starting site says if it knows that its disk has gone back. Each site whose witness it is then repeats its note at once, before it replies. So the moved site has those notes by the time that it is ready.

**Test.** `RecoveryTest.sitesThatAreMovedOneRightAfterAnotherReportNoLoss`, which fails without the fix.

**Cost.** Reasoned: a request has a new field. When several witnesses of a site lose their disks within two seconds, it repeats its note for each, where it did so once for all.

**Attempt to break it**, by an independent tester of the witnesses. Sites were killed and then copied with `cp -a` or `rsync -a`, or given to `chown -R`, each
as soon as the one before was ready. Ten such moves in a pact of two, and ten in a pact of three whose sites could not dial themselves, raised no false alarm.
