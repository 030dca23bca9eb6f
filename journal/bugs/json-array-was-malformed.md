# A JSON array with one object to a line lost all but its last record

**Fixed.** Records were needlessly left out, as malformed and with a gap. It was a model tester's lead.

**Cause.** The comma after each object was a trailing token, and the brackets' lines were no objects.

**Fix.** One comma or bracket may follow a line's object, and a line of brackets is skipped. It keeps its number, so importing such a file again adds just what was missing. Two objects on one line are still malformed.

**Test.** `OtherFormatTest.aJsonArrayMayHaveOneObjectToALine`, whose three cases failed before.

**Cost.** None that could be seen.
