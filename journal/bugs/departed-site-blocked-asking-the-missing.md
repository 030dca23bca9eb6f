# The missing sites could not be asked once one of them had left

**Fixed.** A broken promise. A model tester of the operator's tools found it, at 858fac0c7.

**How it showed.** An answer lacked two sites. One came back, and the other was expelled. `muster query --missing-from` exited with "No member has the name".

**Cause.** It addressed every missing name, and a scope with a stranger's name is rejected as a likely typing error.

**Fix.** The command and the console address only the missing sites that are still members. The command names the others.

**Test.** `QuestionTest.aMissingSiteThatHasLeftIsNotAskedLater`. The tester's script shows it on real peers. The console's part has no test of its own.

**Cost.** One more call to the peer.
