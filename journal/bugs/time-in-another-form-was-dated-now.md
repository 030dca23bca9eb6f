# A line whose time was in another form was dated now

**Fixed.** Wrong times. Found by an independent model tester of the connectors.

**How it showed.** Shipped lines of two hours ago, in the forms of `journalctl -o short-full` or `dmesg -T`, or with the host before the time, were stored at their arrival. Nothing was held or reported.

**Cause.** Any line that did not start with one of two forms counted as having no time. Syslog listeners had the same fault.

**Fix.** `SyslogTime` looks for a time of day or a Unix time in the header. If there is one, the line gets the time of its wrapper or arrival only if `StatedTimes` reads it as within a minute of that.
Otherwise it is held as `unknown_time`, with the time that it seems to state. The message itself is not searched, since pf's trackers and an ASA's durations look like times.
The gap of such a record reaches back over all earlier times. Before, it covered only the arrival.

**Tried again.** An independent model tester tried to break the fix, and found three faults, all fixed:

- The gap ended at the guessed time. So live lines from a zone to the west were in no row and no gap of their own minute. It now reaches to the arrival, if that is later.
- Prompt lines with a Unix time in milliseconds or in brackets, or with `09 Jan 2027`, were held: their time was found, but could not be read.
- Late lines in eight more forms, such as `20270109T115431Z`, `ts=1799495671` and `[Jan 9 11:54]`, were still dated now.

`TimeSpellings` rewrites all these forms before the header is searched, so each is both found and read.

**Forms that neither knows** were still dated now, as a model developer showed with seven, such as `09.01.2027 10:45` and `2027年1月9日 10時45分43秒`. So the test is now also made the other way round.
Names, addresses, an uptime and a counter are taken out of what precedes the firewall's tag. If two numbers are left, the line is held.
A time that could be a host's name, as a lone `270109-104543` could, still counts as none. So does an unknown form in a line without a tag, where a rule's prefix may be any text.

**Test.** `OtherTimeFormsTest`.

**Cost.** A live sender with such a header used to be stored, and is now held if its clock or the source's zone is wrong, or if its form cannot be read at all, as `janv. 09 10:45:43` cannot.
So is one whose header has a number of its own that looks like a Unix time.
