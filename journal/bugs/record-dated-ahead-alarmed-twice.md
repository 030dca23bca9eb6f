# A record that was dated ahead raised its alarm twice

**Fixed.** A needless event.

**How it showed.** With alarms dated 30 s or a year ahead, `AlarmsTest` posted one twice in 15 of 16 seeds.

**Cause.** A present tick reads whole snapshots, and a made-up one reads no record after its own time. So the row seemed to go in the made-up ticks, and was new after them. A count that included such a record fell and rose again.

| option | verdict |
| --- | --- |
| Bound present ticks too | A sender whose clock is a day ahead would raise its alarms a day late |
| Forget no key in a made-up tick that is earlier than the manifest's newest record | In a large pact some site is always ahead, so a row that goes and comes back in a backlog would be missed |
| **Repeat the last present tick with the bound, once, before ticks are made up** | Chosen. The difference between the two answers is just what was read ahead |

**What it cost.** One more tick for each backlog of a question that has rows, which is charged like a tick that is asked again. If it fails, so does the made-up tick. For the rest of that backlog, such a key's values are news only if they grow by a quarter.

**What is left.** Without `--only-new`, a present tick that is asked again for late records can report a count without its records from ahead as `changed`.

**Test.** `AlarmsTest`. Since [every tick ends at its own time](../a-watchs-account.md), this fix and its own tests have gone.
