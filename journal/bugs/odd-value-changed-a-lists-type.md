# One odd value changed the type of a list's column

**Fixed.** Repeated and missed alarms. A model tester found it, at 4152a8b68.

**How it showed.** One score of `n/a` made the column text. A watch that showed it posted 20 old alarms again, and one that compared it stopped.

**Cause.** Types were inferred anew for each version.

**Fix.** A refresh keeps the types. A misfit without a digit is NULL, with a note, if at most half of the rows have one. Any other misfit refuses the version: as NULL, a score of `90.5` would silently fail `score >= 75`.

**Test.** `NamedListsTest.columnsKeepTheirTypesAndMayGainOthers` and `versionsUnlikeTheLast`.

**Cost.** A column that was empty when the list was added stays text.
