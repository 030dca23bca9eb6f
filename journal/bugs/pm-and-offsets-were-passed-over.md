# A header's PM or offset was passed over

**Fixed.** Wrong times. An independent model tester of the connectors found it.

**How it showed.** `Fri Jan  8 03:01:01 PM UTC 2027`, as `date` writes it, was stored twelve hours early. The zone was dropped from `20:01:01+05:00` after a month's name, `2027 +0500`, `20:01:01 +05` and `CET 2027`. Nothing was held or reported.

**Cause.** `SyslogTime` took whatever it did not know after the seconds for the host.

**Fix.** All these are read, as are `p.m.`, `PM,`, `CET +0100` and, before the year, the tz database's other abbreviations, such as `SAST`. An offset outweighs a name. A line is held as `unknown_time` if an offset cannot be read, two offsets differ, `date` wrote an unknown zone, or a word that changes the time may as well be the host's name (`PM kernel:`, `CET fw kernel:`).

**An attempt that failed.** The first fix refused any second signed number, and so lost Go's `-0300 -03` and `UTC +0000`. It took a host `pm` for the afternoon if `kern.warn` followed, even after an offset, and it held undated lines from hosts such as `5506-1 :`. Another independent model tester found these. All are read again.

**What remained at first.** Two kinds of word are still taken for the host, with no report. One is an unknown abbreviation outside `date`'s form: `12:01:01 BRT fw kernel:` looks like a line that a relay named `BRT` passed on. The other is `pm` or an abbreviation in a header that has no host: `03:01:01 pm kernel:` is also what a host named `pm` writes. Holding these would hold all the lines of such hosts.

**Test.** In `OtherTimeFormsTest`, `whatFollowsTheSecondsIsRead`, `orElseItIsNotPassedOver`, `aHeaderWithTwoMeaningsIsHeld` and `anAbbreviationIsReadWithItsYearAndTheSourcesZone`. `anUnknownZoneInTheHostsPlaceIsNotPassedOver` was expected to fail.

**Cost.** Some lines of a host named `AM` or `PM` are held, if they state no offset. So are those of a host named `pm`, or like a zone, if an address follows its name. A host `pm` before a second name and the tag is taken for the afternoon. Rows that are stored already keep their times until `--replace` corrects them.

## The last fix

[Such text is now held](../text-with-two-meanings.md), or stored with a doubt, until `header = "hosts"` is set. `OtherTimeFormsTest.aWordAfterTheTimeIsHeldOrDoubtedUntilItIsSaidToBeAHost`.
