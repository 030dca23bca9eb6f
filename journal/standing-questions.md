# Standing questions

## The problem

An outside tester could not save a question, be told of new rows, or hand a result to a firewall. `psql`'s `\watch` came nearest, but it stores
a permanent answer on 16 sites at every tick, and spends the site's budgets without limit. [docs/standing.md](../docs/standing.md) says what was built.

## Telling news from churn

Each answer has its own manifest, and at 3,000 sites no two are the same. So counts move, and rare rows come and go, while the logs stand still.
An answer cannot say which of its differences a missing site has caused, so any rule here is a heuristic.

We ran `ReportedRows`, with one constant or condition changed at a time, on a model. It has 100 sources, each seen by from 1 to 1,000 of 3,000 sites, and
a random 5% of the sites are missing at each tick. Nothing changes for 120 ticks. Then a new source appears, and then one that 100 sites had seen spreads to 200.
`ReportedRowsTest` has the quiet part of this model. These are five seeds:

| rule | false reports in 120 ticks | the new source and the spread |
| --- | --- | --- |
| report any difference from the last answer | 120 in each | reported |
| compare only answers that cover the same sites | 0 | **both missed** |
| over other sites, report any number above the reported one | 52 to 60 | reported |
| the same, but only if it is a tenth above | 3 to 5 | reported |
| a quarter above, but forget a row as soon as it has gone | 42 to 56 | reported |
| **a quarter above, and remember a row while a site is missing** | 1 to 2 | reported |

The third rule looked sufficient, since a missing site can only lower a count. It is not, because the reported count was lowered too, and with 100 rows
one of them sets a new record at every second tick. A count of 2 that becomes 3 when a site returns is still reported, once.

The chosen rule has a price. While coverage keeps changing, a fall is never reported, and a row that falls and rises again is reported only above its old level.
In the model every site contributes equally, so a sum that one large site dominates will be noisier. Real absences last for several ticks, which we did not model.

## A tick that stores nothing

| option | verdict |
| --- | --- |
| store every answer, and delete those without news | It breaks the promise that answers last, and needs a protocol for deleting |
| ask without storing, and ask again if there is news | News costs two questions, and the second answer may lack the rows that were seen in the first |
| **compare the checked draft, and then store it or drop it** | One question. The reported rows are the stored rows |

The first two were only argued. The third needs one hook, `Asking.storeOnlyIf`. A draft has an ID that fetches nothing, so it is never shown, and a dropped draft's verdict has no content.

The rows that were reported and the undelivered events are in one file, so one atomic write moves both. A crash after the answer is stored but before
that write would lose the ID, and the rows may have left the question's window by the time of the restart. So the tick's time is written first, and the tick is repeated for that time.
The first answer then stays stored with an ID that nobody was given. We do not make up other missed ticks: each would cost a question, at the moment when the site returns.

## Living within the budgets

Stopping when a budget runs low was rejected without building it: a costly question would spend the budget in the first minutes of each hour, and be blind for the rest.
Instead each tick is metered, and the next one waits until the spending is half of the hourly allowance at most.

The asking site sees only its own charges, and another site may have far more matching rows. So the first version (74be7d80) counted the most that the plan could cost anywhere.
On five sites with the default policy and two-way logs at 0.3 of full size, we compared that with the most that any site's audit log had really charged.
The figures are the shortest interval that each allows:

| question | by the audit logs | by the plan's bound | by the plan and the answer |
| --- | --- | --- | --- |
| the flagship, `LIMIT 100` | 56.8 s | 56.9 s | 56.9 s |
| the top 100 talkers | 45.6 s | 45.6 s | 45.6 s |
| widespread sources on one port, `LIMIT 50` | 16.2 s | 16.2 s | 16.2 s |
| the top 20 ports | 7.6 s | 7.6 s | 7.6 s |
| who called one address, with no `LIMIT` and no rows | 1.8 s | **1,800 s** | 1.8 s |

The last is the commonest alert of all, and every test had passed. Where a plan only combines what sites send, no site can have sent more rows than the answer has, so that number now replaces the bound.
Work and transit are still taken from the asking site alone, so a site that is much larger than the asker may be charged more than half, and may decline.

The second limit, of 20 ms for each member, is arithmetic and not a measurement. The pact is sized for 7 questions a second, and 200 sites that each tick once a minute take half of that. If all 3,000 did, only the admission rule would stop them.

## Webhooks

A webhook lets an analyst make the peer send a request from inside the site's network. Refusing private addresses is the usual defence, but a site's alerting service usually
has a private address, and a name can be made to resolve to one after the check. So the operator lists URL prefixes, and the default is none. An administrator is exempt, so that a small site needs no restart to try one.

## On real processes

`checks/standing` runs ten sites on two shared cores, under the default policy, with an interval of 15 s. One site after another is killed or frozen.
Each planted scan meets a `kill -9` of the asking peer during the webhook's call, or one at a random moment, or a webhook that fails once.

| run | scans | from planting to an accepted call, median | most | allowed |
| --- | --- | --- | --- | --- |
| seed 1, without a list | 6 | 10.8 s | 15.3 s | 30 s |
| seed 2, with a list of 100,000 | 6 | 14.0 s | 16.4 s | 30 s |
| seed 1, with that list, on four cores (053477ff) | 6 | 12.3 s | 15.1 s | 30 s |

Every ID that reached the webhook fetched the reported rows at another peer, with the asking peer dead. Ticks that lost a row or a count with a site made no call and stored nothing. It has not run on a large pact.

## Exports

`--format csv` stays exact, because programs read it. Only the export and the shell's `\save` put an apostrophe before formulas.
A bundle uses no custom STIX property: the answer's ID and coverage are an external reference on every object. `ExportTest` checks bundles against OASIS's JSON schemas, which
do not parse the patterns, and no threat intelligence platform was tried. A bundle of 100,000 indicators took 65 MB and 2 s. A reply waits in the peer's memory, so a peer stops at 16 MB, and the command line writes larger ones itself.
