# A sender with a slow clock, or in another zone, was in no recent answer

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** One of two routers was an hour behind, so the last 15 minutes had 100 of 200 flows. On a syslog port with `time_zone`, a second firewall five hours behind did the same. Neither had a gap.

**Cause.** Times were compared with their arrival only for lines without a zone, at a source without the setting.

**Fix.** [The senders' records](../senders-records.md) compare them on every running path. A sender that stays over ten minutes off has the doubt `assumed_time`, both where its rows are and where they belong.

**Test.** `RelayHistoriesTest`, whose backlogs must have no gap.

**Cost.** A sender whose records always take over ten minutes on their way has the doubt too, and so have all senders of a peer whose own clock is wrong.

**Attempt to break it.** A model tester slowed rsyslog's queue, and found [a needless doubt](slow-backlog-passed-for-a-wrong-clock.md).
