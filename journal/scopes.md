# Local questions, and questions for some sites

[docs/scopes.md](../docs/scopes.md) has the result.

## The problem

Used as a newcomer would use it, the product failed three times before speed mattered. A site that held 200 flows of its own host found 0, since it masked
them from itself. A question about hospitals waited 18.7 s and was refused, because two ISPs were frozen. And an ISP's audit log held that question's indicator.

The options below were argued, and not measured against one another.

## Local questions

| option | verdict |
| --- | --- |
| A question for one site, with masking and budgets switched off | It needs witnesses and 12 replicas, so it fails when the site is cut off. And one wrong flag would send real addresses into the dataflow |
| Give the SQL to the store's DuckDB | A second dialect, which knows neither segments nor withdrawals |
| **Run the usual plan's stages one after another, in one task** | Chosen. No code that can send is ever given unmasked rows |

The site's copy in memory is masked, so a site that masks reads its store. For pages, running the question again with an offset would repeat and skip rows wherever
the order has ties, and take quadratic time. So all pages are written at once, to the spool.

**Wrong guess:** that any plan would do. A plan for the pact keeps only 100,001 raw rows at a site, which is enough to fail as too long. Without that failure, a question over 200,001 flows
gave 100,001 and no error. `LocalQuestionsIT` found it, and `Planner.planLocally` now leaves the bound out.

| a site with 614,000 flows, on three shared cores; one run each | HTTP | psql | `muster query` |
| --- | --- | --- | --- |
| local, 800 rows of one host | 0.08 s | 0.14 s | 2.0 s |
| local, 300,000 whole rows | 2.2 s | 3.1 s | 5.7 s |
| one site of three, 31,000 rows | 0.29 s | 0.33 s | 1.8 s |

The command line first took over 9 s for a page of two columns that the peer computed in under one. The JDK's subscriber for lines was the cause: an answer is one line of
its event stream. `QueryEvents` now splits the bytes itself, which serves every large answer. Most of what remains for a small one is the start of a JVM.

### Over a week of 10 GB

One site had 274 million flows (`cluster up --sites 1 --default-policy --two-way --history-gigabytes 10`), on three cores of a busy machine, with its files in the page cache.
Each question sought one address at either end, over HTTP. The figures are seconds: one run before, and two after, not alternated.

| address | its flows | totals | by port | latest 500, before | after |
| --- | --- | --- | --- | --- | --- |
| outside, for one day | 2,869 | 0.21, 0.25 | 0.13, 0.11 | 0.20 | 0.22, 0.24 |
| outside, all week | 1,210 | 0.31, 0.23 | 0.43, 0.36 | 0.92 | 0.69, 1.17 |
| outside, busy | 1.1 million | 0.24, 0.23 | 0.40, 1.04 | 1.69 | 0.08, 0.11 |
| own, quiet | 17,220 | 0.26, 0.38 | 0.89, 1.07 | 4.17 | 0.20, 0.26 |
| own, busy | 3.8 million | 0.25, 0.27 | 2.99, 2.43 | 14.29 | 0.06, 0.07 |

The latest records were slow because the whole week was read and then sorted. `LongScan` now reads from that end, in spans that double.

**Wrong guess:** that the `OR` of the two ends defeated the index. The quiet host as a destination alone took as long. All of its week, with every column, still takes 5.6 s:
it has a record in one vector of eight, and so in every row group. Only a second copy of the logs, in the order of the inside address, would bring that under a second.

Timing it again on a new week found [a look-up that ran out of memory](bugs/look-up-built-a-table-for-each-hour.md). It also showed that a week's look-up made only two slices, of unequal sizes.
`LongScan` now cuts one for each thread. With two threads, the builds ran in turn. Each figure is the median of three tries, in seconds, and the rows were equal.

| by port | before | after |
| --- | --- | --- |
| outside, all week | 0.29, 0.25, 0.30 | 0.24, 0.25, 0.21 |
| own, quiet | 1.38, 1.09, 0.99 | 1.03, 0.94, 0.78 |
| own, with 16 million flows | 3.03, 2.97, 3.31 | 2.57, 2.91, 2.47 |

With three threads the quiet host took 0.77 to 0.86 s. All its records took 4.5 and 6.0 s, and 17.6 s at the first try, so **the aim of one second is still missed** for those, and for a busy own host by port.
They are read on one thread. Slices could give a third of that at best, and were not built.

## Some sites

| option | verdict |
| --- | --- |
| The usual roles, and only the addressed sites contribute | Every link exists already, but 64 aggregators read the question |
| New cells, for a pact of the audience's size | Fewer seals, but a question for 1,000 hospitals would dial about 1,000 new links |
| **The same cells and keys, with only addressed members as owners** | Chosen. An aggregator still talks only to its cell-mates, so a root dials one peer in each cell at most. Failover is unchanged |

In a simulated pact of 3,000 (`./muster simulate scopes --seed 1 --sites 3000`), a question for 30 sites took 187 frames and 1.5 s, storing included. One for all took 23,345 and 2.1 s. Probes and handshakes were not counted.

With seed 3 it was 244 frames against 23,534, and every promise held through 231 such questions under churn and a storm, of which 206 were answered.

Real peers were tried at 300 sites with 40 flows each, in six processes on three busy cores. A question for 30 took 0.53 to 0.56 s of CPU, and one for all 3.2 to 3.5 s. That is a sixth, for a tenth of the sites.
While two processes of 50 sites were killed and restarted in turn, all 80 questions for 30 were exact, 76 of them with sites missing. No audit log beyond a scope had any.

In `checks/run --seed 44`, on three saturated cores, 1,096 questions went to some sites and 292 were answered. No row, manifest or audit log was wrong. The run failed all the same:
while all peers were starved, one 429 for such a question came 1.07 s after its deadline. It was not run again.

Roles are not the only way to a third party. A relay can read what it passes on, and a reply goes back by the way that the last renewal came. So a call names the members that may relay it,
and while the route leads through another it is neither sent nor renewed. That can cost a site that some other relay would have reached. Encrypting relayed frames end to end would not, and is not built.

Two rules rested on the asker's not choosing its company:

- An asker may hold roles in a small pact. That goes by the roster's size, and not the audience's. Otherwise "you and me" would make any member the aggregator of any other.
- Totals for addresses that ten sites saw are cheap, since they name no site. Asked with and without one site, they differ by that site's totals. So they are charged in full.

**Wrong guess:** that the simulator's storm would test the relays. With every relay allowed, a run without firewalls gave the very same trace. So `Scopes` cuts a link on purpose.

## An independent tester's attempt

On three real peers with the default policy, a token with only the right to ask tried `local` over HTTP and PostgreSQL (with `COPY` and cursors), the administrator's calls, bulk reads of one site
(its own too) as rows, arrays and strings, another site's grant, an expired one, and a scoped answer read through `muster_answer` by more sites. None gave more than the policy allows.
An answer that was built on a partial one escaped `min_coverage`, which [has been mended](bugs/answers-said-too-little-of-their-basis.md). The console's new tabs were read, and make only text nodes.

No parameter left its string. Two faults were mended:

- JSON numbers became untyped strings, so `$1 > $2` held for 9 and 10. They now keep their type.
- Half of a surrogate pair moved the places from which the parser reads type names, and the value came back as `?`. The places now hold, and such a parameter is refused.

## A second attempt

Another tester used twelve real peers with the default policy, and only their clients' ports.

| attempt | result |
| --- | --- |
| Page out one site's records by three kinds of scope, twelve questions at a time | 7,000 of the 8,000 allowed, for each of four askers |
| Be root or reducer by asking only the victim, or the victim and oneself | The victim held both roles in all twelve tries |
| Three grants of two; a grant that is revoked and given again; one at the asker's own site | 8,000 more in all |
| Without the right `local`: its pages, a saved or standing local question, the history, a join with a manifest or the catalogue, a cursor after revocation | Nothing |
| A grant for `--sites ,` and a kind, and `SET muster.sites = ','` | The empty list counted as none, which widened both. They are now refused |
| Use up one site's `statistics_bytes` with questions for it alone, and ask for widespread totals before and after | **That site's own totals for 200 addresses, in 6 s** |

The last is the subtraction that scoped questions are charged in full to prevent. Any absence allows it, such as a restart, and a site cannot know when it contributes that it will be missing later.
Only charging all widespread totals in full would end it, and that budget is what keeps the flagship cheap. It stays within the budget for statistics, and the manual now says so.
Scopes did not add it: [the build before them gave the same totals](bugs/absence-gives-a-sites-totals.md).
