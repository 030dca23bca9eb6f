# Once its witnesses had been slow, a site told quick members too late

**Fixed.** Wrong answer. An independent model tester of the fixes to [starved pacts](../starved-together.md) found it. It was in no release.

**How it showed.** Of 12 sites, one's eight witnesses took 3 s for a sync, and three members were healthy. A second after batch 11 was acknowledged, the site and its witnesses were killed, and the site was put back with its marks. It was counted with 10 batches.

**Cause.** A site whose notes had lately been late put off telling the rest of its vicinity, as if all of it were slow. Three quick members were too few to show otherwise.

**Fix.** `NotePace` remembers which members were slow. All the others are told after 0.4 s, as before.

**Test.** `RecoveryTest.evenIfTheyAreFewAndTheWitnessesHaveLongBeenSlow`.

**Cost.** Where all disks are slow, a site makes 24 more calls every five minutes. A member that has become quick again can go untold for that long, while all the witnesses stay slow.
