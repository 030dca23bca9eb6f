# A clock that was a day behind lost and repeated a watch's alarms

**Fixed.** A missed alarm, and a repeated one. The keys' two dates [have since been replaced](clock-wrong-both-ways-repeats-alarms.md).

**Found by** `AlarmsTest`, in 2 of 80 seeds. A model tester then showed the repeat on real processes, with libfaketime. The loss showed only against modelled logs.

**How it showed.** A local watch's clock was set back by a day, and later put right. An alarm came twice. With seed 16, a late record was neither reported nor skipped.

**Cause.** There were three.

- In seed 16 the record's time was still owed when the clock went back, and its entry had left the list. Setting the clock back cleared the time until which entries are held. The leap forward, half an hour later, passed for an hour of the new clock, so the entry was let go before the time was read.
- A clock that stays behind for an hour is believed. Entries were then let go, though records stored meanwhile were a day from being read.
- Keys are then redated too. After the leap the day between was read again, and its keys were new.

**Fix.** Setting the clock back lets no entry go. Those that leave afterwards are kept, until the clock has passed its old time or a week has gone by. They are sought again only after a leap of over an hour. Keys keep their former dates beside the new ones, and get them back if the clock leaps over them by as much as it went back, in one step or several.

**Tried.** Redating at once repeated alarms after brief errors too. Giving the dates back after any leap would take a two hours' pause for a correction, and so hide a key that had truly come again. Demanding the whole way in one leap passed the modelled test, but the real peer, whose clock came back in three steps, still repeated its alarm.

**Test.** `AlarmsTest.aClockThatIsADayBehindForHoursRepeatsAndLosesNoAlarm`, and its seed 16. `StandingQuestionTest.andSoItIsInAPauseThatEndsAfterItsWrongDate` guards the other side.

**Cost.** Suppose that a clock was truly ahead, and has been corrected. Until its old time, a pause of over an hour can bring an alarm for an entry that has left since. Such pauses, if together as long as the error, can hide the return of a key that was reported under the wrong clock.
