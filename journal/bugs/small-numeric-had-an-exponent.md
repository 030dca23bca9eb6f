# The command line wrote a small numeric with an exponent

**Fixed.** Owed answer. An independent model tester of the clients found it.

**How it showed.** `round(0, 8)` showed as `0E-8`.

**Cause.** It took Java's text of a decimal.

**Fix.** It writes all the digits.

**Test.** `FormatTest.aSmallNumericHasNoExponent`.

**Cost.** None.
