# On links that keep breaking, a large contribution starts again and again

**Partly fixed.** Owed answer. `simulate mixed` found it with seed 1017, at 71595edc and c369a4dd. Nothing is lost or wrong.

**How it shows.** In a pact of six, 3 to 6% of the frames break their link, and a fifth are held back for up to two seconds. One healthy site is `late` for 20 s, so a question that needs every site is refused.

**Cause.** A contribution that is larger than a chunk takes a request, an offer, credit, its chunks and a reply. If a probe finds that the site does not hold the session, `ContributionTracker` asks anew, and the site sends every chunk again under a new name.
In that seed this happened eight times, four of them after credit. By the code, a last reply that is lost or overtaken is enough for it, though the aggregator then has all the rows.

| of 150 questions, with 6% of frames breaking their link | unanswered | with a fifth held back too |
| --- | --- | --- |
| contributions fit in the reply | 0 | 0 |
| they take three chunks | 2 | 11 |

**Fix.** A site remembers the block that it has delivered for as long as it keeps the contribution, and names it when the same aggregator asks again. With both faults, 13 of 600 questions now go unanswered, where 47 did.

**What failed.** Ignoring the reply to a probe that is older than the session's last report left 17 of 600, and was taken back.

**Tests.** `BreakingLinksTest.theyCostFewAnswers`, and `theyCostTimeButNoAnswer`, which is expected to fail.

**Still open.** A session that is taken for lost before its last chunk has been acknowledged still starts again. Ask again, or allow more time or a lower coverage.
