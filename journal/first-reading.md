# A first reading of the new dataflow

**The question.** Can a Java developer who is new to Muster follow a query, and a failover, within an hour?
One such reader, with only README.md, ARCHITECTURE.md and CONTRIBUTING.md, followed a question of two passes from the HTTP request
to its ID, and then a lost aggregator and a lost reducer. This was at b4f811ef.

**How much it took.** The three documents have 511 lines. The code was 73 files with 7,060 lines, counting imports and comments.
That leaves out the planner, the engine, the failure detector and the inside of `Calls`, which were taken on trust.
No person was timed, but that is more than an hour's careful reading. The nine steps in ARCHITECTURE.md named the right classes
in the right order. The failover was harder, because the document stopped at `Put`, and the rest is spread over five classes.

| what stopped the reader | what was done |
| --- | --- |
| "Key" meant both a query's random number and a place in the hash table | ARCHITECTURE.md says which is which, and that `RoleKeys` derives one from the other |
| It was not said that a put is a session, and a namespace a procedure | The document and the package now say so |
| "Flagship", "terms", "stage", "exchange" and "bundle" were used undefined, and "batch" has two meanings | They are defined |
| The paragraph on two passes did not say what a hint or a counterexample is | It was rewritten |
| The document said that the asking peer is never the root. It is, in a tiny pact or as a last resort | Corrected |
| `Put.renew` did not renew anything: it sent a changed item | `Put.update` |
| A round was a `ShuffleAttempt` at the root, and `Mandate` said nothing | `RoundTracker` and `RootContext` |
| The engine's interface called a block a "slice", which also means a period of a long scan | It is a block throughout |
| `Summons` | `RollCallRequest` |
| The comment of `Dataflow.ask` stood on another method. Two in `dataflow.proto` described fields and behaviour that had changed | Corrected |
| Dozens of comments gave a reason without saying what the thing was, such as "With fewer, a reducer's fixed costs outweigh its work" | They now begin with what it is |

**What was left.** `Choice.Offer` is an aggregator's seals, whereas a site's offer is the size of its rows. `Placement` and `Placing` are
easily confused. A queue position is called both `order` and `precedence`. `Asking.weigh` and the counters `settled` and `owed` in
`Aggregator` each need a second reading.

The traces of `./muster simulate mixed` were the same before and after, for seeds 1 to 6.
