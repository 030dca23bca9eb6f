# A tick that was made up read up to the present

**Fixed.** Wrong answer. An independent model tester of the fixes found it.

**How it showed.** A window such as `ts >= now() - INTERVAL '30' SECOND` grew by the time for which the peer had been down. A source that had touched two sites 40 s apart was reported as seen by both within 30 s.

**Cause.** `as_of` only gives `now()` its value. The manual told analysts to add `ts <= now()`, and the cookbook does not.

**Fix.** In a tick that is asked after its time, the binder adds that test to each scan of a log, if the question uses `now()` or one of its keywords. The plan has nothing new, so sites of 0.2.0 compute it.

**Test.** `StandingQuestionsIT.aPastTickSeesNoLaterRecord`.

**Cost.** Such a tick does not see a record that a fast clock has dated ahead. The tick at its time does.
