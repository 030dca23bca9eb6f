# An earlier answer's columns lost their types

**Fixed.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** `span > '5 minutes'` over `muster_answer('ID')` counted 8 rows of 166, with no warning. A `timestamptz` column turned `AT TIME ZONE` the other way, and an array was the text of its JSON. An answer with two columns of one name could not be read at all.

**Cause.** An answer becomes a list, which has no intervals or arrays. And an answer calls every time a `timestamp`.

**Fix.** `AnswerLists` gives the list its question's types, and the binder casts what is held as text.

- The intervals' own texts tell how they divide into days and hours, if their question knew that.
- An array is held as a plan holds one.
- Which times had a zone is found by binding the answer's SQL again, with its lists' columns unknown. A time that came from such a list gets the type of `now()`, for which `AT TIME ZONE` asks for a cast and does not guess.

**Options that lost.** Giving lists a type for intervals changes their bytes, and answers that were built on them name those bytes by hash. So intervals stay text. Arrays could not, so `verify` and a replay take either form. Calling such columns `timestamptz` in answers would break programs that read the type's name, and mend no stored answer.

**What stays.** A numeric with over 18 decimals is a double, as the manual says.

**Test.** `PartialAnswersIT.anEarlierAnswerKeepsItsTypes` holds 20 uses to what the same question gives as a subquery, and 18 of them failed before. Also `anEarlierAnswersIntervalsCompareByTheirLength`, `aTimeIsConvertedAsInItsQuestionOrNotAtAll` and `AnswerListsTest`.

**Cost.** Reading an answer with times or intervals binds one more statement, which was not timed.

**Attempt to break it.** A model tester found that a question of 0.4.0 over an answer with arrays could no longer be replayed, since asking again brought the new bytes. A replay now makes an earlier answer's list itself, in whichever form the plan names. Test: `ListsIT.aReplayMakesTheListOfAnEarlierAnswerAgain`. It also found that the days of `INTERVAL '1 day 30 hours' * n` were read from a text that only pretends to know them. Test: `PartialAnswersIT.anIntervalWhoseDaysWereNotKnownHasNoneInAnAnswerEither`.
