# An ASA's first hit counts twice

**Open.** Wrong count, with a doubt. A model tester found it, in [the reading of hit counts](hits-counted-once.md).

**How it showed.** In an imitation of an ordinary stream, 150 flows of three hits gave four rows each, and every answer about that time had `possibly_repeated`. A flow of one packet, with `hit-cnt 1` at its interval's end too, gave two rows and no doubt at all. No real ASA was run.

**Cause.** By Cisco's manual, a flow's first interval counts its first hit again. Each line is read by itself, and none says which interval it is.

**Fix.** An interval's count of 1 now has the doubt too. Remembering each flow's first hit would give the exact count, and was not built: a line's rows would then depend on what the peer remembers, and a shipment that is retried after a restart must fall into the same parts.

**Test.** `LineParsersTest.anIntervalsOnlyHitMayBeTheFirstAgain`. `aFirstHitIsNotCountedAgainWithItsInterval` is expected to fail.
