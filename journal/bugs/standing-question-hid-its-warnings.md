# A standing question hid the warnings of its empty answers

**Fixed.** Wrong answer. An independent model tester of the clients and connectors found it, at 6c7137c4.

**How it showed.** A watch for `action = 'blocked'`, which can never match, was `answering`, with no problem. So was one for a site that was down. Asked by hand, each had a warning.

**Cause.** Standing questions are older than warnings, and never read them. A tick without news stores no answer, so they could be read nowhere else.

**Fix.** `last_tick` and each `rows` event have the answer's `warnings`, and `muster standing list` shows them among the problems.
A warning alone posts no event: in a large pact, gaps come and go with most ticks, and 50 waiting events pause a question.

**Test.** `StandingQuestionTest.theWarningsOfAnAnswerAreShownEvenIfItHasNoNews`.

**Cost.** Longer events.
