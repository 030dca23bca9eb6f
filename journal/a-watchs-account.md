# One account of what a watch has read

**The problem.** Testers found some twenty ways in which a standing question was silent about a match, several with no fault. A watch followed the clock, and five kinds of tick repaired one another: present, made up, asked again, repeated with a bound, and swept. None knew the question's window.

**The design.** `Account` holds what is owed: spans of time for all sites and for each, and a mark in each list's numbered versions. `Agenda` is a pure function from that to the next piece of work. Only an answer or a skip takes a time out. Three things made it possible:

- **Every tick ends at its own time.** So a tick gives the same rows whenever it is asked, and `ReadAhead` went.
- **News is remembered by key, and not by tick**: when it was last seen, and when it had gone. Ticks can then come in any order, and a quiet watch can make up any past, not only the last hour.
- **The window and the proof of a sweep come from the bound tree.** The binder makes a constant of `now()`, so the question is bound at two instants, and the constants that differ are the moving ones. A bound that moves by whole hours is found by bisection.

## Options

| question | options | chosen, and why |
| --- | --- | --- |
| An interval longer than the window | Refuse it; post skips; ask more often | Ask more often. Saved watches and later edits need an answer anyway, and a skip at every tick buries the true ones |
| The order of past ticks | Passes, first in first out; oldest first | Oldest first. Passes were built first. With a site always 10 minutes late and room for one past tick in an interval, each pass was longer than the last, and 3 of 6 alarms had come after 90 minutes |
| How far apart past ticks are | The present interval; the one at a full debt | The latter. With the former, past ticks were a minute apart while present ones were two, and again 3 of 6 came |
| Late records | Ask every tick again; one for each window's length | One for each window if a row needs only one record. A record that is late but inside the present window then costs nothing |
| What two feeds both list | Leave out what is remembered; give other lists only their swept entries | The latter. It is exact, and needs no memory, which a converted watch lacks |
| Keys seen under a clock that is then set back | Redate them at once; after an hour | After an hour. At once, a clock that was briefly a day behind repeated an alarm, in 1 of 25 seeds |
| The sites' batch numbers | Send all in each tick; let each site keep its own | A site keeps its own, under the tick's time, and after a restart goes by that tick's age. 3,000 numbers would go to every site. A local watch saves its number, and passes it |

**A wrong guess.** A site notes its batch under the time of any tick that names an earlier one. Asking the same time twice, across a restart, therefore hid what was stored between. The files of 0.4.0 showed that. Such a tick now names no earlier one, or one just before.

## The oracle

`AlarmsTest` knows every record and entry, and draws the window, the interval, late records, overlapping feeds, outages, pauses, costs, full disks and clocks. Old bugs were planted, one at a time:

| planted | runs that failed, of 32 |
| --- | --- |
| A tick takes the present as its time, and stands for all since the last | 13 |
| A sweep gives the other lists all their entries | 7 |
| Late records count only from the first tick on | 11 |
| A slowed tick stands for all since the last | 3 |

On real processes, two watches that 0.4.0 had run were upgraded by a kill, with events waiting, a record dated ahead and a feed that grew meanwhile. None of 33 alarms was lost or repeated. `FormerWatchTest` keeps files that it saved.

## What it costs, and what stays

- `peer/standing` grew from 2,885 lines to about 3,600, and with later fixes to about 4,050, though it was not meant to. The five kinds of tick and their classes went, but the account for each site, the causes of warnings, pauses, damaged files and whole reports are new.
- A member's peer that restarts with its clock set forward can overlook what it stored between its last tick and that restart.
- Ticks have milliseconds. With a window that begins at a whole hour, a record inside the last millisecond of the hour is in none.
