# A stray record or another log silenced `partial_window`

**Fixed.** Wrong answer: a false all-clear. A model tester found all three forms.

| how it showed: no rows, and no warning | cause | fix |
| --- | --- | --- |
| The limit on size dropped part of the window. Then a long flow ended, and was dated by its start | `oldest_record` moved back before the window, and `retained_from` was not read | A site whose `retained_from` lies in the window does not span it |
| The flows had stopped, and one was dated five hours ahead | The end of the logs was `newest_record` | It is the newest timely record |
| The flows had stopped up to 70 minutes before, and the firewall's log went on | The manifest's times are of all logs together, and a log's own silence was sought only in whole hours | If the site's newest record is late enough, `SilentHours` also seeks one in each log that is read |

**Test.** `AnswerWarningsTest` and `SiteStoreTest.aLiveLogDoesNotVouchForOneThatHasEnded`.

**Cost.** About one more statement a minute for each log that is read. A log so quiet that it has no record in the last ten minutes now brings the warning at any site, as it did at a site with no other log.
