# A wiped founder that had contacts could vote, or be the whole pact, before it had caught up

**Partly fixed.** Wrong answer. It was found by attacking [the fix for wiped founders](wiped-founder-was-the-whole-pact.md).

**How it showed.** A wiped founder waited for a contact that was down. Its operator accepted the loss, and it had its vote back with an empty roster, although most members were silent.
A founder that had lost its marks too became ready as soon as a contact without a roster had answered.

**Cause.** Before its first roll call, a site read "nobody has answered and nobody is silent" from an empty tally. And only a site without contacts had the file that tells a first start from a lost disk.

**Fix.** The operator's word is held against a real roll call, and waits for the first one if there has been none. A sole founder that finds an empty folder without the file `first-start` has lost its roster, even if it has contacts.

At first that held for every founder. Then the independent check of the promises could not start its pact, with seeds 3307 and 6628: it mounts each site's disk after `muster site init`, as an operator
may, and all its sites waited for an operator. So that was undone for one of several founders that has contacts (`JoiningIT.severalFoundersStartUnaidedOnDisksThatWereMountedAfterTheirSitesWereMade`).
Now `site init` leaves a second such file among the marks beside the key. One of several founders takes an empty folder for its first start only if it finds one of the two.
The file among the marks records its own time of birth, which no copy has, so a copy that is put back does not count. Moving it, or changing its owner or mode, does no harm.

**Test.** `MembershipTest.aWipedFounderThatGoesOnWithoutItsContactHasNoVoteBeforeItHasCaughtUp` and `JoiningIT.aWipedFounderNeitherAmendsThePactNorTakesAContactWithoutARosterForIt`, which fail without the fix.
`MembershipTest.foundersThatAreEachOthersContactsStartAgainAtOneWordOnceAllHaveLostTheirRosters` holds that one command still restarts a pact.
`JoiningIT.foundersThatAllLoseTheirMachinesWaitForThoseWhoHadJoined` fails without the second file, and `FirstStartTest` without its time of birth. `andSoTheyDoWithKeyFoldersFromBeforeTheirFirstStart` shows what is open, with a file that passes for the original.

**Cost.** If a sole founder's state folder is mounted after `muster site init`, it needs `muster site accept-loss` even if it has contacts. So do several founders that have neither file, as when their keys, with or without their marks, were copied to the machine without the state folder, or were made by f9e5d496 and never used (reasoned).

**Still open.** If most of several founders go back to before their first start, and reach no member that still has its roster, they take that for the pact's first start. That takes images of their file systems, copies that include the state folder as `site init` left it, or copies of the marks on a file system that keeps no times of birth. They then answer without their earlier logs and without naming those who had joined, until one of those reaches them.

**Attempt to break it**, by an independent tester, on a7edb4e0. Two founders that were each other's contacts started unaided the first time. After both had lost
their state and their marks they refused questions while the third member was paused, and once it was back one `muster site accept-loss` made both ready.
That was before the part for several founders was undone.

**Why the rest stays.** An image from before the first start is, in every byte, a machine that starts for the first time. A copy of the whole folder cannot be told from a site that was made on one machine and copied to its own, which must start unaided.

**Another attempt**, by an independent tester of the witnesses. Three founders whose whole folders were copied before their first start started unaided, and
refused questions once they had lost their state and had their first marks put back with `rsync -a`, where 3c3d73b1 answered. If the marks are copied to the
machines without the state folders, each founder now needs `muster site accept-loss`, where 3c3d73b1 started unaided.
