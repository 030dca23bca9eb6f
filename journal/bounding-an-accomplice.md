# Bounding what an accomplice collects

**The problem.** An asker makes its accomplice the root, which names itself as the reducer. Only [each site's own limit](two-colluding-members.md) bound that: 1,500 GiB an hour from 3,000 sites, which log 53.

**The rule** is a model tester's. For one asker, a peer sends each other cell at most 4 GiB an hour divided by the pact's size, N. At 3,000 sites that is 1.43 MB. `Outflows` keeps the accounts, and blocks, checkers' parcels and a reducer's result are all charged.
A holder whose account is full gives up its role. After four aggregators of a group have, its sites are missing as `declined`.

**The proof.** Rows enter the accomplice's cell only from peers outside it, since contributions stay in their cell and the asker gets none. There are fewer than N such peers. So whoever holds which role, the cell gets at most 4 GiB an hour.
An account empties steadily and starts empty, so the first hour can bring 8. A restart empties it too, and so does a change in the number of cells.

| other options | why not |
| --- | --- |
| Roles that the asker cannot choose | It can address only itself, a victim and its accomplice, who must then merge or check. An honest question looks the same |
| An account for each member | An honest checker would pass the rows on to its cell-mate |
| A budget that follows the site's volume | By count, an honest hour takes 27% of a median site's bytes, and 116% of a flooded one's |
| Accounts in the audit log, as the budgets are | A sync for each block. An attacker cannot restart the senders |

## What it costs

It adds no message. We ran `simulate hunt --sites 3000 --seconds 14 --surge-seconds 0 --cost-factor 0.25` once, changed so that one site asks everything. Its 131 questions are an analyst's hour, with almost no time for accounts to empty, and three sites are flooded.

| | |
| --- | --- |
| healthy sites covered | 100%, and no question was missed |
| roles given up | 0 |
| the fullest account | 95%, at a member that held roles for a few heavy questions |

So the hunt fits, with little to spare, and a busier asker will meet failovers.
**Our first run showed nothing.** The simulator's rows mostly name their weight and do not carry it, so the accounts saw a sliver of the bytes. The figures are from a build that added that weight. The simulator as it is committed hardly charges the accounts.

These costs are counted, and not measured:

- A scope of three sites in different cells of that pact gets about ten ordinary questions an hour. Look-ups, of a few hundred bytes, get thousands.
- No block above 1.43 MB can leave its cell at all. That can be a flooded site's contribution in a small scope, or a seal of 128,000 wide rows for a single reducer. Those sites are then `declined` unless the senders give a grant. Layouts [now go by bytes too](fewer-reducers.md), which mends the second.

## What remains

- Each of a pair takes 4 GiB an hour. Together that is 15% of the logs, or all those of 450 chosen sites. k members take k(k−1) times 4 GiB.
- Each reads its cell-mates, up to `transit_bytes`.
- A root can fill its asker's accounts, as it can use up its budgets.
- **No budget yet protects a chosen site.** That needs ranks to be enforced, and was not attempted.

**Test.** `RoleScriptsTest.noPeerSendsAnotherCellMoreThanItsAccountHolds`, with the root as the only reducer, among several, and in small scopes.
