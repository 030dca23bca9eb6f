# A header's PM or offset was passed over

**Fixed.** Wrong times. An independent model tester of the connectors found it.

**How it showed.** `Fri Jan  8 03:01:01 PM UTC 2027`, as `date` writes it, was stored twelve hours early. The zone was dropped from `20:01:01+05:00` after a month's name, `2027 +0500`, `20:01:01 +05` and `CET 2027`. Nothing was held or reported.

**Cause.** `SyslogTime` took whatever it did not know after the seconds for the host.

**Fix.** All these are read. Any other signed number after the time makes the line `bad_value`. An `AM` or `PM` in capitals that may be the host's name has the line held, if it changes the hour. In small letters it is then the host's, as before.

**Test.** In `OtherTimeFormsTest`, `whatFollowsTheSecondsIsRead` and `orElseItIsNotPassedOver`.

**Cost.** Rows that are stored already keep their times until `--replace` corrects them.
