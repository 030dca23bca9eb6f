# One long wait for a processor kept a loop ticking

**Fixed.** Needless delay. It showed when an eased test got its old input back.

**How it showed.** One wait of 60 s among 100 runs raised the mean wait to 300 ms, where the test demands under 10. By arithmetic, the loop would then tick for nine reviews of half a second, on a machine with time to spare.

**Cause.** Each reading had half the weight of the mean, however large it was.

**Fix.** A reading raises the mean by 8 ms at most. Ticks have their longest period from 4 ms on, so they begin no later, and end after four reviews.

**Test.** `ProcessorWaitTest.oneLongWaitCountsForLittle`, which gives 300 without the fix.

**Cost.** None that we know of. It was not measured on real peers.
