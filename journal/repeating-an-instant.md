# A question that repeats an earlier instant reads no later record

**The problem.** `as_of` only set `now()`, and most questions have no upper bound on `ts`. So "the last minute, as of 13:00" grew with every record that a site stored after 13:00.
In the console, a site that was asked again 80 s after it had been missing gave 667 flows for a minute that had 294. A pivot after 55 s gave 99 for 47. `muster query --missing-from` did the same.
Both said "exact as of 13:00". The ticks of standing questions that are asked after their time had met this before, and the binder adds `ts <= now()` to each scan of a log for them.

| option | verdict |
| --- | --- |
| Bound every question that gives `as_of` | It breaks the contract. `as_of` is documented as what `now()` means, and `checks/` and outside tools send it and compare with PostgreSQL over whole snapshots |
| Bound every question | The same, and a sender whose clock is ahead would be invisible until its records' time came |
| Have the console and the command rewrite the SQL | The answer would no longer repeat its question, and each client would need a parser |
| Ask for the first answer's snapshots | A missing site has none in it, and records that merely came late belong to the window |
| **A term of its own, `until_as_of`, that turns on the ticks' rule** | Chosen |

The rule is in one place, `FromBinder`, and `Question.attachments` hands it over for the pact and for local questions, which had lacked it. It is in the plan, so sites of 0.3.0 compute it too.
HTTP, the PostgreSQL port and the command line each have the term. The answer says so in a warning, since its SQL alone would not give its rows.

*Ask the missing sites* had also left its `as_of` in the form, where it held for every later question. It now holds for that one asking, as a pivot's does.

**What it cost.** One comparison for each record of such a question, which was not measured. The first answer is not bounded, so it can hold a record from the moment between its `as_of` and a site's snapshot, or from a clock that is ahead. A pivot does not find that record, and its warning says why.
`muster replay` plans a question again without the bound once the audit log has dropped its plan. It then prints no hash, as for any such replay.

**Tests.** `FollowUpsIT`, in a browser, and `LocalQuestionsIT` for each port.

## An independent attempt

An independent model tester asked real peers 13 shapes of question, with joins, subqueries, unions, windows and rankings. Each went to the pact, to one site, to the local logs and through the PostgreSQL port, and gave the rows of the same SQL with its bounds written out.
`SET LOCAL`, `PREPARE`, `COPY`, the command line and `muster replay` kept the bound too.
