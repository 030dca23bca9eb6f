# A shipper's backlog was dated by its arrival

**Fixed.** Wrong answer. An independent model tester who worked from public reports and specifications found it, at 6c7137c4.

**How it showed.** 100 records that were two hours old were all in the last 15 minutes.

**Cause.** A shipper's syslog source moves the time out of the line, and only the line was read.

**Fix.** `Wrapper` gives the time from `time_field`, or from where the common shippers put it. If the wrapper has a time only elsewhere, the line is held as `unknown_time`. Taking any member that looks like a time would be a guess.

**Test.** `ShippersIT.aLineWithoutATimeIsDatedByItsWrapperOrHeld`.

**Cost.** One parameter, and one cause of holding. A record with no time anywhere still gets that of its arrival.
