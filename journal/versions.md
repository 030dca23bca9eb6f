# Exact answers while sites run different releases

## The problem

An outside test mixed two builds in one pact of eight sites. The only guard was that links of unequal
versions refused each other.

- One older site made `count(DISTINCT reverse(rule))` 9 instead of 8, under a full manifest. The operator had
  been corrected for combining accents.
- A site that did not know the field for `FILTER` ignored it, and gave 34 instead of 28.
- One site that lacked a new function failed the question for everyone.
- Raising the link version split the pact: at four upgraded sites of eight, neither half could answer.
- After a rollback, every stored answer looked damaged to the older build, and its peers still said `ready`.

## What we chose

**A query carries the least plan version that its parts need** (`PlanVersion`). A part is a field, an enum value,
a column or a cast, and the history lists the parts that each version changed. A receiver works out the same
number from its own history, and takes part only if the two are equal and it knows every part. Otherwise it is
missing as `outdated`, and a role that fell to it passes to the next in rank.

These options were argued, and not built:

| option | why not |
| --- | --- |
| one number for the whole release | during an upgrade every question would lose the other release's sites, though few questions use what changed |
| keep each operator's old meanings, and plan for the oldest site | every corrected bug would stay in the engine, and one laggard would decide which bugs all analysts get |
| a table of versions, part by part, in each query | it says nothing that the one number and the history do not, and it is sent to every site |

**A link states the format that it writes and the range that it reads** (`WireVersions`). We do not negotiate a
format for each link, because relays and aggregators pass on frames and rows without converting them.

**The state folder has one format number** (`StateFormat`), which is read before any other file. A check in each
reader would come too late, since opening the store already replays and rewrites its log.

## Pinning the meaning

The history is only as good as the memory of whoever changes an operator. `PlanMeaningsTest` therefore keeps,
for each version, logs, plans and results. The questions of the SQL tests are not enough for that: a fix comes
with a new test, precisely because no old one noticed. So the recording also applies every call in those plans
to a grid of awkward values, such as the least integer, a combining accent and a leap day.
The first recording showed that no SQL test used `md5`, `lpad` or `>>` on numbers.

## Testing without an earlier release

Some sites of the simulator, the drills and `checks/run` claim the previous plan version. They compute what every
other site computes, so a wrong row cannot give them away. The checkers instead demand that an answer to a changed
question covers only sites of the asker's version, and that no other question calls anyone `outdated`.

## What failed

- We first had a peer reply "unsupported" to a call of a procedure that it lacks, which the caller treated as
  silence (29c8cbd). Callers take silence for suspicion of the whole peer, so that was removed (c9a9974). A new
  procedure must thus be served for one release before anything waits for its reply.
