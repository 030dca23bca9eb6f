# The few answers of a very short burst lack a tenth of the sites

**Fixed.** Needless loss of coverage. No row is wrong, and the missing sites are named. A simulated test showed it.

**How it shows.** 24 sites, whose largest compute about one contribution a second, get 40 questions at once, with a deadline of 4 s and a `min_coverage` of 0.5. Two to four are answered, and they should lack at most 5% of the sites.

| code | seeds of 16 that miss the 5% | sites missing, over all the seeds |
| --- | --- | --- |
| 4152a8b68 | 12 | 8.4% |
| 0.5.0, which checks every step | 16 | 9.8% |

The test has one seed, which happened to pass at 4152a8b68.

**Cause.** While a pact had finished nothing, the line presumed ten questions a second. So it kept too many of the burst, and the later ones reached the slowest sites too late.

**Fix.** The presumed rate falls with the deadline, to two a second for 4 s. Over 12 seeds the answers then lack 3.7% of the sites, against 10.1%. Two of those seeds still miss the 5%.

**Test.** `ExcessiveBurstTest.theFewAnswersOfAVeryShortBurstCoverTheSitesToo`.

**Cost.** Such a burst gets about half as many answers, and the rest get a 429.
