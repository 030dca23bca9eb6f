# An ASA's first hit counted twice

**Fixed.** Wrong count, with a doubt. A model tester found it, in [the reading of hit counts](hits-counted-once.md).

**How it showed.** In an imitation of an ordinary stream, 150 flows of three hits gave four rows each, and every answer about that time had `possibly_repeated`. A flow of one packet, with `hit-cnt 1` at its interval's end too, gave two rows and no doubt at all. No real ASA was run.

**Cause.** By Cisco's manual, a flow's first interval counts its first hit again. Each line was read by itself, and none says which interval it is.

**Fix.** `RecentReports` files each first hit and interval under its flow and its second. An interval looks up the line at which it began, and leaves out a first hit. Only if that line is unknown does it keep the doubt. Nothing is removed when it is used, so a line that is read again gives the same rows.

A line's rows now depend on what the peer remembers, which had spoken against this fix. So a line keeps its number in its file, and its weight in a shipment's parts, whatever was left out.

**Test.** `CiscoReportsTest.aFirstHitIsNotCountedAgainWithItsInterval`, which was in `LineParsersTest`, `anIntervalThatIsReadAgainGivesTheSameRows`, and `ShipmentTest.itsPartsAreTheSameWhetherOrNotAFirstHitIsRemembered`.

**Cost.** Parsing a first hit took 8.0 and 5.9 µs, against 6.9 and 7.1 before, which is noise. Such a sender's saved memory grows by up to 590 KB. Above 200 of these lines a second, intervals of five minutes are forgotten, and have the doubt as before.
