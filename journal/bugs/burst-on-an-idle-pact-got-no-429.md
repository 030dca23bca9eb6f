# A burst of questions on an idle pact got no 429, and could end with no answer

**Fixed.** Owed answer. It was P7 in the review of f9e5d496.

**How it showed.** Sixteen sites on two cores, which could answer about 26 questions within the deadline, were asked 77 in two seconds. All 77 were refused at their deadlines, and none got a 429.
A burst of 200 on 32 sites was answered, but without 5.7% of the sites.

**Cause.** `FloodRule` needs queries that have ended late, or seconds of steady growth. A burst is over before either, so all of it was admitted, and nothing looked at it again.
Besides, a question's second pass was planned behind every new question, and a scout that was planned late took the second passes' time.

**Fix.** The root of each query applies [the rule of admission](../admission-window.md) for as long as the query waits, and the queries that are kept wait for their slowest sites.
A burst's 429s still come only after two fifths of the deadline, since until then a cold pact that will answer all of it looks the same.

**The first fix**, which that has replaced, left the few answers of a short burst without over 5% of the sites. No rule can judge a burst on arrival, because its cost is not known yet. So each site times its own queue (`Forecast`), and in a busy pact replies `overloaded` to the queries that it would reach too late.
The root gives a 429 if that breaks the terms, or leaves out over 5% of the sites of a crowded pact (`Overload`). Such a query counts as late, so a burst that goes on is soon turned away on arrival.
Planning goes oldest first and is forecast too, and it counts towards a scout's time. A scout that is turned away ends its question.
At first sites gave queries up until the last moment, which gave 429s after 13 s to analysts who would have had answers, and failed `AdmissionTest`.

**Test.** `OwedAnswersTest.theExcessOfABurstOnAnIdlePactIsTurnedAwayAtOnce`, which fails without the fix. Also `ExcessiveBurstTest` and `PassRulesTest`.
`ExcessiveBurstTest.theFewAnswersOfAVeryShortBurstCoverTheSitesToo` failed with the first fix.
[The journal](../fault-runs.md#bursts-on-an-idle-pact) has the runs on real peers.

**Cost** of the first fix. Measured: the 429s of a burst come after a fifth to half of the deadline, and later for a second pass. Questions that would have been answered without over 5% of the sites now get one: in simulation, 600 at once on 100 sites got 298 answers in place of 370.
Those that miss only narrowly still lack a few sites, or are refused: up to a tenth of a burst. Where all sites share two cores, planning the whole burst takes much of the time, and a quarter to three quarters of what the pact could answer is answered.
Reasoned: cheap questions behind costly ones are judged by the costly ones' rate. In a busy pact a hostile root's 429 is believed. Two requests have new fields, which older peers ignore.

**Attempt to break it**, by an independent tester of the core, on cb597307. Ten real peers on busy cores met 250 questions with a deadline of 10 s with 209
429s, mostly after 4 to 6 s, 37 answers and 4 refusals, and answered normally 5 s later. Of those answers 21 lacked one site, which the first fix allowed.
