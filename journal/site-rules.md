# A site's own rules

Any member can become a custodian and see a contribution. So the only protection against pooling is
what a site lets out. The default must pass aggregate questions and stop anyone from paging out the
logs. [docs/security.md](../docs/security.md) has the result; this is how we got there.

## Telling a raw log from an aggregate

These classes did not hold, and [disclosure.md](disclosure.md) has what replaced them.

**One budget of rows** cannot work, on paper. A median site logs 1.2 million flows an hour. One
analyst who asks the flagship every ten seconds takes 7 million rows an hour from it, legitimately.

**"Grouped or not"** fails too: `SELECT DISTINCT ts, src_ip, dst_ip` is grouped.

**Chosen: class rows by the columns that they were made from**, in three classes with very different
budgets. The cookbook's 26 questions, at one site of full size (`StandardPolicyTest`):

| class | questions | most rows for one | default limit |
| --- | --- | --- | --- |
| summaries only | 20 | 125,842 | 2,000,000 |
| pairs | 3 | 205,411 | 500,000 |
| records | 3 | 0, 20 and 140,678 | 2,000 |

We expected all 26 to pass. Lateral movement does not: it joins single flows by time across sites, and
half of the log would leave with exact times. That is the policy doing its job, so the cookbook says so.

The middle class is a compromise. Counting a scanner's distinct targets across sites needs pairs of
addresses, so who talked to whom can be collected at 2 million pairs an hour, without times.

## Coarseness

A rule on outputs alone is useless, since `WHERE dst_ip = ...` reads a column out bit by bit. So a
rule governs every use, and the result then depends only on the coarse value. Times are the exception:
every question needs a window.

A site's own hosts cannot be told from a plan, because they share columns with everyone else's. Their
rows are read before they leave. The first version trusted the plan's declared types to see when an
address is turned into text. A hostile plan simply declares otherwise, so the tracer now follows
addresses itself. [Masking](masking.md) has since replaced all of this.

Error messages are a way out too: a failed cast quotes its input. Under a policy they are replaced.

## Replays without clocks

Refusing old issue times would make a site with a wrong clock decline everything. Instead a site
remembers an hour of questions by key, timed by its own clock. What it forgets raises a floor for
that asker, in the asker's own time. Tests use clocks ten minutes, a day and years off. Floors are
capped at the site's own time, or one question from the future would lock its sender out; such a
question can be replayed once an hour, against its sender's budget.

## Whose signatures go into an answer

A signature and a hash for each of 3,000 sites would add 288 kB that do not compress, to every copy.
Seals need about 7 kB. So sites sign, custodians check and keep those signatures in their audit logs,
and only custodians and the root sign in the answer. This was decided by that sum; the larger
version was not built. The cost is that a dispute needs the custodian's log.

## Cost

Policy and audit took 1.7% of the loop in the profile in [links.md](links.md): about 0.12 ms for each
site and query, on a shared and overloaded machine. Signatures took 6%, and hashing the rows more.
The audit log is written a second late, off the loop. Writing first would put every site's disk on
every question's path, and a question waits for its slowest site; that was not built.

## Attacks and fuzzing

We had thought of decompression bombs as a matter of zlib. The one that worked was Protocol Buffers:
60 MB of empty submessages, from a member, ended a real peer with `OutOfMemoryError`. Large messages
now have their fields counted before they are parsed (`ebc2975`), and `HostileMemberIT` sends that one.

Jazzer 0.30.0, through `scripts/fuzz`:

| target | what an input reaches | inputs | coverage counters | crashes or hangs |
| --- | --- | --- | --- | --- |
| wire | chunks, hellos, then every handler of a simulated pact | 1,000,000 | 7,803 | none |
| plan | the policy, then a real engine | 1,000,000 | 7,331 | none |
| netflow | v5, v9 and IPFIX, with saved templates | 1,000,000 | 583 | none |

Finding nothing proved little, so we planted a bug: a custodian that does not check the version of a
seal. The wire fuzzer missed it in 400,000 inputs. The field is absent from sound messages, and adding
it means changing every length around it. Inputs can now also be *edits* to a sound message, field by
field (`Edits`). That found the planted bug within its seeds, at input 28. Run again on the real code:

| target | inputs | coverage counters | crashes or hangs |
| --- | --- | --- | --- |
| wire | 1,000,000 | 9,807 | none |
| plan | 1,000,000 | 7,327 | none |

The counters include the fuzzers' own code, and other code changed between the runs. No input is over
16 kB, so neither run could have found the bomb.
