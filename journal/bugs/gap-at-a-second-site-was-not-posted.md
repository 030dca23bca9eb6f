# A gap at a second site was not posted

**Fixed.** A false all-clear.

**Found by** a model tester, on real processes.

**How it showed.** Two sites were restarted in turn. The webhook heard only of the first gap.

**Cause.** Only the codes of warnings were compared.

**Fix.** `ToldWarnings` remembers each cause, with its site or list, and the times for which it was told. Events list `new_gaps`.

**Test.** `StandingQuestionTest.aGapAtAFurtherSiteIsToldAndAnOldOneIsNotToldAgain`.

**Cost.** In a large pact most ticks may post such an event. There is at most one for each answer.
