# An FTD's connection events are skipped

**Open.** Lost data. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** A blocked connection came as the event 430002, and gave no row and no gap.

**Cause.** `AsaParser` reads only the messages that FTD shares with the ASA.

**Why it is open.** An FTD may send both kinds for one connection, so reading its events could count that twice. No rule for that has been tried. An address that sends nothing else is reported as giving no row.

**Test.** `LineParsersTest.anFtdsConnectionEventIsARowOrAGap`, which is expected to fail.
