# A webhook heard of warnings only with rows

**Fixed.** A false all-clear.

**Cause.** Only a `rows` event had warnings. A watch whose victim declined, or whose logs had a gap, found no rows and so posted nothing.

**Fix.** The event `warnings` is posted when a tick without news has other codes of warning than were last reported, and when they end. A tick that is asked again can add one, but not end one.

**Not chosen.** Comparing messages: they hold counts of sites and records, so a large pact would post at most ticks. The price is that a gap at a second site is not reported while the first lasts.

**Test.** The two tests in `StandingQuestionTest` that begin with `theWebhookHears`, and `StandingQuestionsIT`.
