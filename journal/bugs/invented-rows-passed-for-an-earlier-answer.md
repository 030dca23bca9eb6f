# Invented rows passed for an earlier answer

**Fixed.** Security. A model tester found it.

**How it showed.** An analyst attached a table named `answer_ID`, and wrote `muster_answer(('ID'))`. The signed answer claimed to have read that answer, and `muster verify` passed it.

**Cause.** The asking peer found IDs by the question's words, and missed spellings that the binder accepts. The binder then took any list of that name.

**Fix.** Only `AttachedList.ofAnswer` can make a list with such a name, and the binder takes no other. So an odd spelling is rejected, unless the true answer is attached. The answers beneath a signed one are taken from its plan's lists, as well as from its words.
`verify` makes each of them into a list again, and compares the hashes. That also catches an earlier release's forgery, and a dishonest asker's. Without a peer it says that it could not.

**Test.** `SignedAnswersIT.noAttachedTablePassesForAnEarlierAnswer` and `theListOfAnEarlierAnswerIsComparedWithItsRows`. The tester's script passes.

**Cost.** `verify` fetches the earlier answers, which it did only when it was given terms.
