# The ticks that fell during a long tick vanished

**Fixed.** Wrong answer. An independent model tester of the connectors found it, at 045c16adf.

**How it showed.** A peer was paused for 15 s amid a tick of a question that is asked every 2 s. 11 planted keys were never reported, and no
event said so.

**Cause.** Missed ticks were counted from the end of the last tick, in the belief that a slow tick misses nothing.

**Fix.** They are counted from its start, which the tick itself keeps: a renewal zeroes the shared one, which gave a skip since 1970.

**Test.** `StandingQuestionTest.ticksThatFallDuringAStalledTickAreMadeUp`.

**Cost.** A question that always takes longer than its interval falls behind for 30 ticks, and then reports the rest as `skipped`.
