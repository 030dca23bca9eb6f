# The few answers of a very short burst lack a tenth of the sites

**Open.** Needless loss of coverage. No row is wrong, and the missing sites are named. A simulated test showed it.

**How it shows.** 24 sites, whose largest compute about one contribution a second, get 40 questions at once, with a deadline of 4 s and a `min_coverage` of 0.5. Two to four are answered, and they should lack at most 5% of the sites.

| code | seeds of 16 that miss the 5% | sites missing, over all the seeds |
| --- | --- | --- |
| 4152a8b68 | 12 | 8.4% |
| 0.5.0, which checks every step | 16 | 9.8% |

The test has one seed, which happened to pass at 4152a8b68.

**Cause.** Not traced. By reading, an idle pact starts every question at once, and the later of those that are answered reach the slowest sites too late. I first blamed [the line's count of intervals](line-settled-at-the-sites-ceiling.md), but all 16 seeds give the same without it.

**Until it is fixed,** raise `min_coverage` or the deadline.

**Test.** `ExcessiveBurstTest.theFewAnswersOfAVeryShortBurstCoverTheSitesToo` is expected to fail at 5%. It still demands 10% of its seed, an answer, and early 429s.
