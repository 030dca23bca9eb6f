# A standing question posted one alarm as new in two events

**Fixed.** A needless event.

**How it showed.** In one rolling upgrade of six sites under load, two alarms were each posted twice, though their records never left the window. It did not recur, and the run's events were not kept.

**Cause.** `AlarmsTest` scripts such a pact: sites come and go, records are late, ticks stall or are refused, and the peer restarts. It repeated an alarm in 5 of 40 seeds, and missed none. There were two causes, and it is not known which the real run met.

1. A present tick reads whole snapshots, so one that stalls finds records from after its time. The ticks that fell meanwhile are made up, and read nothing after theirs. The row was not in them, counted as gone, and was new in the next.
2. A tick that is asked again was compared only with the other remembered ticks. If earlier ones had been asked again while the row's site was away, the row seemed to have gone there.

**Fix.** A made-up tick says nothing about a key that was found after its time. A tick that is asked again reports no key that has been reported and has not gone since.
Of 100 seeds, 5 repeat an alarm without the first rule, 4 others without the second, and none with both.

**Not chosen.** Bounding present ticks too would make all ticks agree, but it delays the alarms of a sender whose clock is ahead. Never forgetting a key in a made-up tick would miss one that goes and comes back in a backlog.

**What it cost.** Nothing is stored anew. A record that is dated ahead of the asking peer's clock can still be posted twice around a made-up tick.

**Also.** A past tick whose asking threw kept its turn, and so held up all later ones. It is now set aside like any other that gets no answer.

**Test.** `AlarmsTest`, and in `StandingQuestionTest`, `aPastTickThatKeepsThrowingHoldsUpNoOther`.
