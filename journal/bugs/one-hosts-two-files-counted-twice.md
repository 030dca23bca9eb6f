# Following both ufw.log and kern.log stored every packet twice

**Fixed.** Wrong answer. It was found by an independent tester of followed files.

**How it showed.** Ubuntu writes each of ufw's lines to both files. With a source for each, 200 packets gave 400 rows, and nothing was
reported.

**Cause.** [An earlier fix](two-sources-shared-a-first-line.md) made any two sources two devices, since Proxmox nodes write equal lines for
a broadcast.

**Fix.** That fix is undone for lines that only one device would write: those that name their host, tell of flows, or have times finer than
a second (`Opening.isOfOneDevice`). The two sources then share one log, and `source_failing` names the other file.
At first only a header of the form `time host tag:` counted as naming its host, and an independent tester found seven other forms still doubled. Now any word after a line's first time counts, unless it is a tag or Proxmox's zone.

**Test.** `ChangedFilesTest.aHostWritesEachLineToTwoFollowedFiles`, which fails without the fix.

**Cost.** Reasoned: two such files that begin alike and then differ [are taken for one again](two-sources-shared-a-first-line.md), which is
reported.

**Attempt to break it**, by an independent tester, on 29cbc3e3. A device's lines were written to two followed files, with nine kinds of syslog header. With a
plain host and tag they counted once, also through logrotate and a kill, but for a Cisco ASA, a FortiGate's denials, RFC 5424 in whole seconds, BusyBox, ulogd,
and hosts named `localhost` or by an IPv6 address they silently counted twice, where 04c164d5 was exact. If the two files are rotated on different schedules,
some lines are stored twice and trouble is reported; 04c164d5 stored those twice too.
