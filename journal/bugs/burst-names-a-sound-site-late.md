# A burst that is slow at every site names a sound one `late`

**Open.** Lost coverage. No row is wrong, and the site is named. A model tester found it, when [the last call](../the-last-call.md#what-it-costs) was new.

**How it shows.** Bursts of 40 to 60 questions go to 20 sites on four cores, with no fault. 10 of 200 answers lacked a site, and in a later run 3 of 250. Those three were in the first burst after the pact's start, whose answers took 10 s.

**Cause.** A site with a backlog that serves under ten queries a second is given up half as late again as the others. That rate is fixed, and all sites may be near it. Such a site is then little slower than the rest, and leaving it out gains little.

**What was tried.**

| a site that falls behind is awaited as one that only queues | the test | real processes |
| --- | --- | --- |
| if most of the pass's sites said with their rows that they queue, and its contributions take at most twice the median's time | Fails. The others' queues have emptied by the burst's last questions | not run |
| the same, if most sites have queued in the last 15 s (5433b1db9) | Passes | 4 of 250, against 3 |

The second was taken back, since it mended nothing on real processes. We did not record why their site was given up. It may have been larger than twice the median, or its cold loop may have been silent for 2.5 s.
Dropping the condition on the others' queues was not tried. A site whose loop is starved may have quick contributions, and would then hold up every answer again.

**Test.** `LastCallTest.soIsTheSlowestInABurstThatIsSlowAtEverySite` is expected to fail.

**The opposite case.** Two very slow sites held up most questions in [one run of five](../the-last-call.md#the-options), and that is still not explained. By reading, a site counts a request only once its loop has read it and its train has left, so a starved loop could report a short queue. It was not run again, since it needs ten cores.
