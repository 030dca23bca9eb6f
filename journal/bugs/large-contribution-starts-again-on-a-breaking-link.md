# On links that keep breaking, a large contribution starts again and again

**Fixed.** Owed answer. `simulate mixed` found it with seed 1017, at 71595edc and c369a4dd. Nothing is lost or wrong.

**How it shows.** In a pact of six, 3 to 6% of the frames break their link, and a fifth are held back for up to two seconds. One healthy site is `late` for 20 s, so a question that needs every site is refused.

**Cause.** A contribution that is larger than a chunk takes a request, an offer, credit, its chunks and a reply. If a probe finds that the site does not hold the session, `ContributionTracker` asks anew, and the site sends every chunk again under a new name.
In that seed this happened eight times, four of them after credit. By the code, a last reply that is lost or overtaken is enough for it, though the aggregator then has all the rows.

| of 150 questions, with 6% of frames breaking their link | unanswered | with a fifth held back too |
| --- | --- | --- |
| contributions fit in the reply | 0 | 0 |
| they take three chunks | 2 | 11 |

**Fix.** Each step was measured on the 600 questions of the test, with both faults.

| step | unanswered |
| --- | --- |
| none | 47 |
| A site names the block that it has delivered when it is asked again | 13 |
| A contribution's session is put again under its own number, with its credit, so an overtaken frame ends nothing | 5 |
| That last reply is kept for 20 s from the push. It used to go with the rows, 8 s after the scan, and was never kept for over 32 MB | 1 |
| No further probes are queued while a broken link is dialled again. They used to leave in one burst, and break the new link | 0 |

On the six worst seeds, the last step cut the waits of over 12 s from 35 to 13 of 300.

**What failed.** Ignoring the reply to a probe that is older than the session's last report, or than the request's last sending, gained nothing. Both were taken back.

**Tests.** `BreakingLinksTest`.

**Cost.** A site keeps a few hundred bytes for 20 s after each push. A link that is down for most of a question's time can still make its site `late`.

**Attempt to break it**, by an independent model tester of the fixes. All 65 answers were exact in a pact with sites of 0.2.0, under pauses and resets.
