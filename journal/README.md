# The journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong
guesses. Figures are those of the commit at the time, mostly from a shared machine. Older entries use
words and paths that have since changed, and [a table](#old-words) translates them. The present figures are in [bench/README.md](../bench/README.md).

The bugs have [a journal of their own](bugs/README.md), with one file for each.

## Start here

| decision | against | what decided it |
| --- | --- | --- |
| [Seal each cell, then choose the manifest](sealed-cells.md) | a manifest fixed first | that had 19% of queries in time at 3,000 sites (in a model) |
| [One owner in each cell for each track](tracks.md) | any peer owns any key | 13 hops for about 22 (counted) |
| [Hedge on a custodian](failover.md) | two custodians in every cell | a p99 of 3.9 s against 19.1 s (simulated) |
| [Push sealed rows in chunks, to reducers of their own](pushed-dataflow.md) | pulling whole cells | no limit on size, at the same speed |
| [DuckDB's parser and our own binder](sql-front-end.md) | Calcite | of 30 queries it parsed 29, and Calcite 12 or 19 |
| [A snapshot is a condition on rows](site-store.md) | a transaction for each | it costs 0.2 µs; as first built it [gave wrong answers](snapshot-race.md) |
| [Two witnesses write before they reply](witnesses.md) | none, or all eight | 16 kB written for a batch against 42, and it outlasts a blackout; it [lost notes](bugs/older-disk-counted-without-its-batches.md), and is now a quorum |

[attack-runs.md](attack-runs.md) then follows the bottleneck on real machines, and
[admission.md](admission.md) has every run of a drill that kept failing.

## Every entry

**The main job**
- [main-job.md](main-job.md): the target, and what the arithmetic said beforehand
- [attack-runs.md](attack-runs.md): following the bottleneck on real machines, up to 3,000 sites
- [the-burst.md](the-burst.md): where the surge's misses are; a window that lost, and the run that met the target
- [rehearsing-the-surge.md](rehearsing-the-surge.md): five builds in a surge on 188 sites, and where the processor goes
- [pier.md](pier.md): what comes from PIER, and what does not
- [libraries.md](libraries.md): what is taken from libraries, and why no existing engine or DHT serves
- [the-corner.md](the-corner.md): the hunt's slowest machine, on one machine
- [the-corner-again.md](the-corner-again.md): what checks and admission cost in the corner, and every run since
- [earlier-runs.md](earlier-runs.md): every benchmark's runs up to the first release
- [committing-as-collectors-do.md](committing-as-collectors-do.md): the benchmark commits as often as collectors do
- [a-quarter-of-the-pact.md](a-quarter-of-the-pact.md): the new controls on a quarter of the pact
- [where-the-time-goes.md](where-the-time-goes.md): each step of a question at 3,000 sites, and what the machines do meanwhile
- [the-last-call.md](the-last-call.md): going on without the few sites that cannot keep up
- [a-window-at-the-sites.md](a-window-at-the-sites.md): how many questions the sites work on at once
- [counting-frames.md](counting-frames.md): what one question takes of a surge, and the roles' reviews
- [rows-that-stay-home.md](rows-that-stay-home.md): which shapes send the rows, and which of those can stay
- [between-passes.md](between-passes.md): a site keeps what a scout has computed
- [inlining-in-the-kernels.md](inlining-in-the-kernels.md): why a real peer's kernels were slower than in any benchmark
- [fewer-reducers.md](fewer-reducers.md): how many reducers a large pact needs
- [checking-beside-the-reducer.md](checking-beside-the-reducer.md): a checker that starts with its holder, and rounds that keep their seals
- [from-checked-to-stored.md](from-checked-to-stored.md): from the last verdict to the stored answer
- [lighter-restarts.md](lighter-restarts.md): what a restart can do without
- [full-collections.md](full-collections.md): full collections, and the JVM's other levers

**The protocol**
- [checking-every-step.md](checking-every-step.md): why sampling and gateways went, and what that cost
- [signing-the-whole-answer.md](signing-the-whole-answer.md): the asker writes and signs an answer's text
- [bounding-an-accomplice.md](bounding-an-accomplice.md): how many rows two colluding members can collect
- [pushed-dataflow.md](pushed-dataflow.md): the present dataflow, what it gained over the first, and what was lost
- [sealed-cells.md](sealed-cells.md): exact answers while sites fail
- [tracks.md](tracks.md): making every hop direct
- [failover.md](failover.md): twins, hedging, and who gets a role
- [admission.md](admission.md): who gets a 429, and telling a surge from a flood
- [needless-429s.md](needless-429s.md): cold peers, analysts who arrive one by one, and a query that was judged twice
- [one-admission-rule.md](one-admission-rule.md): load reports that cost no frames, two limits on the expected wait, and look-ups first
- [ablation.md](ablation.md): what each mechanism is worth when it alone is switched off
- [failure-detector.md](failure-detector.md): seven classes made into one state machine, with the same traces
- [outbound-only.md](outbound-only.md): sites that cannot be dialled, and why they are still replicas and witnesses
- [growth.md](growth.md): the tail from 300 to 10,000 sites: rounds that start ahead, and deputies
- [hot-keys.md](hot-keys.md): a join whose rows crowd on a few keys
- [keeping-answers.md](keeping-answers.md): IDs, keepers and repair
- [spreading-answers.md](spreading-answers.md): replicas over the whole pact, signed receipts, quotas and the reserve, and what they cost
- [repair-of-a-large-archive.md](repair-of-a-large-archive.md): whether repair or the link is the limit
- [hunt-at-full-size.md](hunt-at-full-size.md): why 3,000 sites do not carry the hunt, and what was tried
- [convoys.md](convoys.md), [deltas.md](deltas.md): getting a surge through thin links, in the first dataflow and in this one
- [hint-then-prove.md](hint-then-prove.md): rankings and selective joins in two passes that share no state
- [leased-filter.md](leased-filter.md): keeping rare addresses at home for all questions at once, and how often new scanners failed its proof. It has been removed
- [own-hosts.md](own-hosts.md): what the hunt makes sites send, and finishing the rows of a masked host at its own site
- [filter-pass.md](filter-pass.md): a first pass that only filters, built and left out
- [healing.md](healing.md): spreading the end of a partition, in eight forms
- [links.md](links.md): TLS, framing and pacing
- [roster.md](roster.md), [roll-calls.md](roll-calls.md): membership with no operator
- [few-founders.md](few-founders.md): joining a pact that has outlived its founders, and what all-founder tests had hidden
- [versions.md](versions.md): exact answers while sites run different releases
- [checking-contributions.md](checking-contributions.md): rejecting rows that no log could have produced
- [witnesses.md](witnesses.md): noticing that a disk has gone back in time
- [replacing-stewards.md](replacing-stewards.md): amendments, finding the sites that have vanished, and refusing without waiting for them
- [backups.md](backups.md): copying a store while it is being written
- [installing.md](installing.md): the package, and a rolling upgrade between two real builds
- [starting-together.md](starting-together.md): why 3,000 sites could not start at once
- [starved-together.md](starved-together.md): why 3,000 sites on one machine refuse questions under churn
- [arriving-under-load.md](arriving-under-load.md): where a newcomer's 23 seconds went
- [founding.md](founding.md): founding is an act, and not a file
- [encrypting-relayed-frames.md](encrypting-relayed-frames.md): hiding rows from relays
- [heap-alarm.md](heap-alarm.md): failing jobs when the heap is nearly full
- [twins.md](twins.md): two peers with one key
- [one-electorate.md](one-electorate.md): readers and writers of an answer count the same 64 members
- [signed-attendance.md](signed-attendance.md): a roll call that its coordinator cannot make up
- [contribution-steps.md](contribution-steps.md): one class takes a contribution through its steps
- [newly-silent-sites.md](newly-silent-sites.md): going on without a few newly silent sites
- [admission-window.md](admission-window.md): one window on the pact's queue
- [admission-credit.md](admission-credit.md): admitting by the measured rate
- [pacing.md](pacing.md): keeping all sites at the head of the queue
- [pacing-a-crowd.md](pacing-a-crowd.md): pacing and admission at 3,000 sites
- [an-idle-pass.md](an-idle-pass.md): the wait of a pass that does no work
- [cold-sites.md](cold-sites.md): when some site has always just started
- [cheap-starts.md](cheap-starts.md): what a restart compiles and waits for, and optimised code for the loop
- [optimising-later.md](optimising-later.md): higher thresholds for the optimising compiler, which lost
- [nothing-left-to-interpret.md](nothing-left-to-interpret.md): where the corner's bytes and time go, and what compiling ahead had missed
- [cold-sites-catch-up.md](cold-sites-catch-up.md): what a restarted site does before it is counted
- [an-ordinary-site.md](an-ordinary-site.md): the stage of an ordinary site, and its distance from the memory's bandwidth
- [the-flooded-site.md](the-flooded-site.md): what a flooded site's stage has left to gain
- [untuned-shapes.md](untuned-shapes.md): shapes that the engine was not tuned on
- [a-saturated-loop.md](a-saturated-loop.md): the loop of a saturated site
- [giants.md](giants.md): flooded sites keep their rows, and are probed
- [short-commands.md](short-commands.md): a startup cache for the commands, and two tests that a slow machine failed
- [full-size-reducers.md](full-size-reducers.md): what reducers are sent at 3,000 sites
- [scouts-of-one-cell.md](scouts-of-one-cell.md): scouts that ask one cell, which were dropped
- [does-the-corner-predict.md](does-the-corner-predict.md): the hunt at 3,000 sites, once the corner had passed
- [stepping-down.md](stepping-down.md): keeping roles from the sites that set the pace
- [fixed-cost.md](fixed-cost.md): the cost of a question that reads nothing
- [a-sites-budget.md](a-sites-budget.md): what a median site spends on an answer
- [compiling-ahead.md](compiling-ahead.md): making a cold peer as cheap as a warm one
- [manifests-by-columns.md](manifests-by-columns.md): manifests by columns
- [scopes.md](scopes.md): local questions, and questions for some sites
- [checking-steps.md](checking-steps.md): checking every step
- [seams-of-the-query-path.md](seams-of-the-query-path.md): seams of the query path
- [batch-log.md](batch-log.md): a small batch is one record of a log
- [upgrade-and-install-runs.md](upgrade-and-install-runs.md): the upgrade from 0.3.0, the package and the old reproductions, with the batch log
- [commit-log.md](commit-log.md): a group commit for each process, and no redo log
- [notes-at-a-fixed-cost.md](notes-at-a-fixed-cost.md): notes at a fixed cost
- [notes-share-a-write.md](notes-share-a-write.md): a witness writes several sites' notes together
- [one-lease.md](one-lease.md): one lease, and liveness at a constant rate
- [one-queue.md](one-queue.md): one queue at a site
- [ticks.md](ticks.md): ticks and trains, while processors are short
- [one-line.md](one-line.md): one line, which is trusted until it is late
- [room-for-the-last-steps.md](room-for-the-last-steps.md): a pass with many reducers stops waiting for its last sites sooner
- [a-window-for-each-line.md](a-window-for-each-line.md): a window for each line
- [gateway.md](gateway.md): a gateway for thin links
- [optimising-everything.md](optimising-everything.md): the optimising compiler for all the code

**SQL and rows**
- [same-rows-with-any-memory.md](same-rows-with-any-memory.md): slices, ties and sums of doubles that every peer computes alike
- [sql-front-end.md](sql-front-end.md): why not Calcite
- [zones-addresses-and-arrays.md](zones-addresses-and-arrays.md): adding the SQL that analysts missed, without new kinds of value
- [attached-lists.md](attached-lists.md): sending 100,000 indicators once, joining with them by an index, and a rule that stopped paying
- [owners-and-countries.md](owners-and-countries.md): using MMDB files that differ between sites, without making an answer inexact
- [plans-that-send-little.md](plans-that-send-little.md): the planner's rewrites
- [one-pass-rewrites.md](one-pass-rewrites.md): extremes, series, ranks, moments and band joins, and why bitmaps lost
- [estimating-costs.md](estimating-costs.md): estimates from the asking site's own logs, and when a question is too expensive
- [agreeing-with-postgres.md](agreeing-with-postgres.md), [unseen-questions.md](unseen-questions.md): what fuzzing and fresh questions found
- [wrong-values.md](wrong-values.md): answering as PostgreSQL does, or rejecting, where values differed
- [site-store.md](site-store.md): batches and snapshots
- [long-history.md](long-history.md): what 50 GB at a site costs a question
- [searching-history.md](searching-history.md): segments, an index and hourly summaries for a week of logs
- [the-sweep.md](the-sweep.md): one address, and 10,000, over a week of logs
- [long-questions.md](long-questions.md): keeping long questions from holding up short ones, and stopping cancelled work
- [engine.md](engine.md), [sharing-between-queries.md](sharing-between-queries.md), [merging-and-packing.md](merging-and-packing.md): the cost of a query at a site and at a custodian
- [halving-the-engine.md](halving-the-engine.md): the same again, for the surge at 3,000 sites
- [a-fast-path-without-edges.md](a-fast-path-without-edges.md): a general in-memory engine, and what varied questions can share
- [the-largest-sites.md](the-largest-sites.md): why the largest sites fell back to their stores, a sketch for heavy groups, and joins on codes
- [physical-plans.md](physical-plans.md): named rules plan a stage before it runs
- [types-of-times-and-parameters.md](types-of-times-and-parameters.md): the binder types what five classes guessed
- [sorted-minutes.md](sorted-minutes.md): how a site keeps and reads its recent logs
- [fewer-instructions.md](fewer-instructions.md): a site's stage, and its distance from the memory's bandwidth
- [grouping-by-ranges.md](grouping-by-ranges.md): grouping one range of sources at a time
- [merging-kernels.md](merging-kernels.md): merging and reducing in ranges and slices
- [joins-by-ranges.md](joins-by-ranges.md): joins in fixed memory
- [leaving-duckdb.md](leaving-duckdb.md): sorts, windows, doubles and texts without DuckDB
- [optimising-the-kernels.md](optimising-the-kernels.md): the optimising compiler, for the kernels alone
- [listed-optimizers.md](listed-optimizers.md): only listed optimizers of DuckDB run
- [a-cheaper-shuffle.md](a-cheaper-shuffle.md): a cheaper shuffle, with every step checked
- [sampling-checks.md](sampling-checks.md): checking a sample of a large pass
- [replacing-holders.md](replacing-holders.md): replacing no holder for lateness alone
- [repeated-work.md](repeated-work.md): the backups and rounds that a surge repeats, by their causes
- [a-second-order.md](a-second-order.md): the logs in a second order
- [shapes-and-loops.md](shapes-and-loops.md): cheaper stages for shapes that nobody tuned for
- [floods-apart.md](floods-apart.md): a flood's rows in segments of their own, and keys that have a usual value
- [lone-rows.md](lone-rows.md): where a site's stage goes, and a flood's rows that need not be read
- [column-roles.md](column-roles.md): a table is a definition, and its columns have roles
- [store-packages.md](store-packages.md): the store is split into layers

**A real site**
- [a-watchs-account.md](a-watchs-account.md): one account of what a standing question has read
- [senders-records.md](senders-records.md): one record for each sender, from which its gaps follow
- [judging-a-feed.md](judging-a-feed.md): one judge for blocklists and named lists
- [real-logs.md](real-logs.md): formats, following and collecting
- [more-formats.md](more-formats.md): sFlow, nfdump, four firewalls and a mapping of columns, with each byte counted once
- [two-way-logs.md](two-way-logs.md): bytes counted twice, guessed verdicts, and a cookbook that blamed victims
- [wrong-clocks.md](wrong-clocks.md): a bug that lost acknowledged logs
- [ruinous-questions.md](ruinous-questions.md): questions that swelled or occupied every peer
- [site-rules.md](site-rules.md): policy, audit and signatures
- [disclosure.md](disclosure.md): budgets for what reaches the asker, and an audit log that a flood cannot erase
- [attacking-the-policy.md](attacking-the-policy.md): an independent attempt to beat the bound on one asker, and the three holes that it found
- [masking.md](masking.md): showing a site's own hosts as pseudonyms, instead of declining
- [analyst-tools.md](analyst-tools.md), [postgres-protocol.md](postgres-protocol.md): the clients
- [arrays-as-text.md](arrays-as-text.md): several percentiles, and the elements of any array
- [console.md](console.md): the console's libraries, why the time range lives in the SQL, and what only screenshots showed
- [standing-questions.md](standing-questions.md): telling news from churn, ticks that store nothing, pacing, webhooks and exports
- [peer-footprint.md](peer-footprint.md): what a peer's JVM costs
- [collectors.md](collectors.md): why a starved peer replied late, and four collectors compared
- [starting-sooner.md](starting-sooner.md): where a joiner's 13 seconds went
- [many-peers-one-machine.md](many-peers-one-machine.md): the cost of a frame, an idle peer and a fault, with 3,000 peers on one machine
- [after-a-fault.md](after-a-fault.md): what the slowest questions in `wide` wait for
- [bridges.md](bridges.md): reaching an heir before it is dialled, and starting light rounds ahead
- [long-runs.md](long-runs.md): what grew in a long run, and what still does
- [withdrawals.md](withdrawals.md): taking rows back, and holding what is in doubt
- [record-hashes.md](record-hashes.md): a record is known by its hash, and a file by its position
- [running-totals.md](running-totals.md): one key for running totals
- [reading-text.md](reading-text.md): text as people save it
- [line-parsing-speed.md](line-parsing-speed.md): the firewall parsers keep their patterns, and run them less
- [lines-in-doubt.md](lines-in-doubt.md): lines that are held and not guessed at
- [memory-accounts.md](memory-accounts.md): one tree of accounts for a peer's memory
- [undoing-and-replacing.md](undoing-and-replacing.md): undoing and replacing an import
- [reported-charges.md](reported-charges.md): holding tokens and standing questions to what the sites say they charged
- [incident-policy.md](incident-policy.md): warnings, and a policy that lasts through an incident
- [standing-removals.md](standing-removals.md): removals as standing rules
- [widespread-totals.md](widespread-totals.md): a budget for totals of widespread addresses
- [promises-after-the-fixes.md](promises-after-the-fixes.md): where the outside check and the fixes disagree
- [unexplained-failures.md](unexplained-failures.md): runs that failed for no known cause
- Verdicts on suspected faults of [flows](leads-on-flows.md), [text logs](leads-on-text-logs.md), [answers and guards](leads-on-answers-and-guards.md) and [the engine](leads-on-the-engine.md)
- [patterns.md](patterns.md): a pattern as one source
- [losses-are-gaps.md](losses-are-gaps.md): a gap for every loss
- [shippers.md](shippers.md): taking batches from log shippers
- [watching-exporters.md](watching-exporters.md): watching each exporter
- [reloading.md](reloading.md): reloading without a restart
- [a-reboot-may-be-an-image.md](a-reboot-may-be-an-image.md): a rebooted machine may be an old one
- [appending-withdrawals.md](appending-withdrawals.md): the journal of withdrawals is appended to
- [gaps-in-memory.md](gaps-in-memory.md): gaps are read once for each change
- [one-test-for-ingest.md](one-test-for-ingest.md): one test for all ingest
- [proving-continuity.md](proving-continuity.md): a follower proves continuity, or records a gap
- [doubts-about-files.md](doubts-about-files.md): doubts about files: copies, cut values, the repeated hour and missing captures
- [exporter-settings.md](exporter-settings.md): the operator states what an exporter does not
- [text-with-two-meanings.md](text-with-two-meanings.md): three lines with two meanings are held
- [unknown-zones-and-silent-senders.md](unknown-zones-and-silent-senders.md): a sender in another zone, a dead sender, and a stranger
- [hosts-files.md](hosts-files.md): a hosts file is no blocklist
- [own-networks-by-default.md](own-networks-by-default.md): a site must name its networks, and never exports them to a firewall
- [two-colluding-members.md](two-colluding-members.md): what two colluding members can take
- [repeating-an-instant.md](repeating-an-instant.md): a question that repeats an earlier instant reads no later record
- [follow-ups-keep-to-the-form.md](follow-ups-keep-to-the-form.md): the console's follow-ups, saved scopes and sign-outs
- [shared-listings.md](shared-listings.md): a pattern's logs share one listing
- [own-watch.md](own-watch.md): a site watches its own network
- [unseen-writers.md](unseen-writers.md): files that are deleted unseen, and writers that die

**Testing, and what it found**
- [restored-tests.md](restored-tests.md): tests that had been eased, and what they demand now
- [simulator.md](simulator.md), [simulator-findings.md](simulator-findings.md)
- [hunt.md](hunt.md): a load of everyday questions, a check of rows on many machines, and what the first dataflow made of it
- [synthetic-load.md](synthetic-load.md), [fault-runs.md](fault-runs.md), [builds-and-test-pacts.md](builds-and-test-pacts.md)
- [overload-runs.md](overload-runs.md): the overload drill, with the cores and the speed that it really got
- [outside-check.md](outside-check.md): the promises, checked from outside
- [checks-of-the-promises.md](checks-of-the-promises.md): an independent check of 86 promises on 34 real processes, with every run
- [the-86-promises.md](the-86-promises.md): which of those promises hold after the fixes, and which known issue breaks each of the others
- [cost-of-the-fixes.md](cost-of-the-fixes.md): the speed before and after the fixes for the review
- [what-the-fixes-cost.md](what-the-fixes-cost.md): the corner before and after a later round of fixes
- [packages.md](packages.md): folders that follow a query, what they cost, and what was public without need
- [modules.md](modules.md): twelve Maven modules, and a release without test machinery
- [metrics.md](metrics.md): the Prometheus client, the query log, and what they cost
- [fresh-machine.md](fresh-machine.md): the README's commands, for a new user on two cores
- [snapshot-race.md](snapshot-race.md): the one bug that gave wrong answers under load
- [needless-refusals.md](needless-refusals.md): questions refused just after a restart, and a special case that was needed
- [speaking-for-oneself.md](speaking-for-oneself.md): a member that forges, replays and takes rows without a role
- [mute-members.md](mute-members.md): a member that is linked and says nothing
- [reviewing-the-fast-paths.md](reviewing-the-fast-paths.md): a second reader on the work for the surge
- [off-by-default.md](off-by-default.md): the switches that are off without a measurement, and why
- [a-shorter-manual.md](a-shorter-manual.md): a guide in place of an index, and why the manual shrank by only a tenth
- [first-reading.md](first-reading.md): a newcomer follows a query and two failovers through the new dataflow
- [two-seeds-that-failed.md](two-seeds-that-failed.md): two seeds of the simulator that failed
- [one-pool-of-tests.md](one-pool-of-tests.md): where the test suite's time goes
- [one-jvm-for-simulations.md](one-jvm-for-simulations.md): the simulations share one JVM
- [three-tests-that-failed-once.md](three-tests-that-failed-once.md): three simulation tests that failed once
- [a-simulator-that-predicts.md](a-simulator-that-predicts.md): a simulator that predicts
- [breaches-of-seed-8322.md](breaches-of-seed-8322.md): the breaches of seed 8322 were the checker's
- [checking-gaps-by-their-causes.md](checking-gaps-by-their-causes.md): the check of promises demands a cause for every gap
- [promises-with-queues.md](promises-with-queues.md): the check of the promises, after the queues, the lease and the group commit
- [promises-with-the-line.md](promises-with-the-line.md): the check of the promises after the line and the batch log, with faults at the peak of a surge

**What is missing.** Some choices were argued and never measured against another. Their entries say so:
sealed cells (whose figures come from an earlier timing model), tracks and keeping answers (but for how many
tracks and keepers), the roster's records, the threshold for a hot key, our packing against Arrow, the analysts' tools,
PostgreSQL's protocol, and builds and test pacts.

## Old words

Entries keep the words of their day. This table gives the present ones. Some of the mechanisms have since been removed.

| an entry says | today's word |
| --- | --- |
| custodian | aggregator |
| custody | aggregation: what an aggregator holds for one query |
| track | slot |
| heir | successor: the next owner of a role's key |
| understudy | backup, or speculative attempt, for an aggregator |
| deputy | backup, or speculative attempt, for a reducer |
| keeper of an answer, `Keepers` | replica, `Placement` |
| shelf, `Shelves` | range of answers, `ReplicaStore` |
| stand-in, for a keeper | substitute replica (hinted handoff) |
| `Liveness` | `FailureDetector` |
| `Patience` | `TimeoutEstimator` |
| `Vigilance` | `RenewalPolicy` |
| `Dealer`, to deal | `HashPartitioner`, to partition |
| `Sifting`, `Sieve` | `PreFilter` and `GroupFilter`, which applied HAVING and LIMIT before the hand-over to DuckDB. The in-memory engine now does that |
| `JoinKeys` | `DynamicFilter` |
| `CellSeat`, `Seats` | `CellTracker` and `CellTrackers`, since replaced by `GroupTracker` |
| `Appointee` | `AggregatorAttempt`, since replaced by `Holder` |
| `Turnout` | `ContributionTracker` |
| `Lineup`, `ShuffleAttempt` | `RoundTracker` |
| `Mandate` | `RootContext` |
| `Summons` | `RollCallRequest` |
| slice | block: the rows that one step has for one partition |
| `DuckDbEngine` | `LocalEngine` |
| `Convener`, `Delegate`, `Gathering` | `RollCallCoordinator`, `CellRollCall`, `ScatterGather` |
| `Pulls`, `Vetting`, `Strays` | `RepairFetcher`, `CopyValidator`, `HandoffCleanup` |
| `Dossier` | `RosterEntry` |
| `Commons`, `Bookkeeper` | `SharedResources`, `PolicyLedger` |
| greeting | handshake |
| `Checkup`, `Vitals`, `Pulse` | `HealthMonitor`, `HealthReport`, `PauseDetector` |
| `data/sql`, `data/engine`, `data/store`, `data/ingest` | the modules `muster-sql`, `muster-engine`, `muster-store`, `muster-ingest` |
| `site/…`, `site/peer` | `peer/…` and `peer/process`, in `muster-peer` |
| `core/runtime/netty`, `core/runtime/files`, `core/transport/netty` | `runtime/loop`, `runtime/files` and `runtime/transport`, in `muster-runtime` |
| `client/shell` | `cli/shell` |
| `data/synthetic`, `testing/simulation/world` | `testkit/synthetic` and `testkit/world`, in `muster-testkit` |
| `testing/…`, `cli/testing` | `lab/…` and `lab/cli`, in `muster-lab` |
| `dataflow/custodian`, `dataflow/seams` | `dataflow/aggregator`, `dataflow/engine` |
| `dataflow/context`, `dataflow/rules` | divided among the other packages of `protocol/dataflow`, mostly `role`, `trust` and `wire` |
| `protocol/dataflow`, `dataflow/admission`, `dataflow/transfer` | `protocol/query`, `protocol/scheduling`, `query/exchange` |
