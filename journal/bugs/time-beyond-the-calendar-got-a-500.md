# An `as_of` beyond the calendar got a 500

**Fixed.** Owed answer. An independent model tester of the guards found it.

**How it showed.** The year 999999 gave an internal error.

**Cause.** Its microseconds overflowed.

**Fix.** A time that no timestamp can hold gets a 400.

**Test.** `HttpApiIT.aTimeBeyondTheCalendarIsTheClientsMistake`.

**Cost.** None.
