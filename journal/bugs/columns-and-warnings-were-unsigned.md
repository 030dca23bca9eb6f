# Nobody signed an answer's columns, warnings or late records

**Fixed.** Security. Model testers found it, one by reading and one on real peers.

**How it showed.** With no key, they swapped the names `src_ip` and `dst_ip` in a saved answer, or deleted its warnings, and computed the ID again. `muster verify` called it sound. A root could likewise drop the warning `gaps`, or empty `late_records`, so that a watch missed records.

**Cause.** The root wrote the text, and signed only some of its fields. The ID is a plain hash.

**Fix.** [The asking peer writes the text from the signed parts, and signs all of it](../signing-the-whole-answer.md). Sites sign every field of their lines.

**Test.** `SignedAnswersIT.verifyRejectsAChangedTextUnderItsNewHash`, `AnswerInspectorTest.theRootHasNoSayInTheWarningsOrInAnyOtherWords` and `itRejectsAnAnswerFromWhichTheRootHasDroppedAField`. `EarlierAnswerTest` verifies a real answer of each release. The tester's script passes.

**Cost.** The answer's format and the query protocol changed. Earlier answers stay as they are, and `verify` says what of them is unsigned.

**Attempt to break it.** A model tester had a patched root write its own warnings, which changed none, and change the rows, sites' lines and checks, which the asker rejected. In a pact with two peers of 0.4.0 and two of this release, 15 answers of both verified, and were fetched unchanged with only either pair running. Questions of each release could build on the other's answers. Edited files were not tried again.
