# Once its witnesses had been slow, a site told quick members too late

**Fixed.** Wrong answer. An independent model tester of the fixes to [starved pacts](../starved-together.md) found it. It was in no release.

**How it showed.** Of 12 sites, one's eight witnesses took 3 s for a sync, and three members were healthy. A second after batch 11 was acknowledged, the site and its witnesses were killed, and the site was put back with its marks. It was counted with 10 batches.

**Cause.** A site whose notes had lately been late put off telling the rest of its vicinity, as if all of it were slow. Three quick members were too few to show otherwise.

**Fix.** All are told after 0.4 s again. `NotePace` remembers which were slow, and those get a notice, which needs no reply or renewal.

Since [notes have a fixed cost](../notes-at-a-fixed-cost.md), slow members say when they are resting, and when they have become quick.

**Test.** `RecoveryTest.evenIfTheyAreFewAndTheWitnessesHaveLongBeenSlow` and `andEvenIfTheyHaveOnceBeenLate`. An older test demanded that only the witnesses be told, and now that only they be called.

**Cost.** Where all disks are slow, a note takes 24 more frames, and a site makes 24 more calls every five minutes.

**Independent attempt.** The first fix left slow members untold. A model tester paused the healthy ones for 2 s, and got the wrong answer again. That led to the notices.
