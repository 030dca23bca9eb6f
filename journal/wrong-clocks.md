# A wrong clock deleted a site's logs

The operating guide said that a wrong clock only makes `now()` wrong. The [outside check](outside-check.md) tested that sentence:
it started one peer a year ahead, for a minute. **The peer deleted every record that it had acknowledged.** Retention found them all
older than seven days. Its mark then lay a year ahead, so later batches were acknowledged and hidden too.

The simulator had skewed clocks all along, but has no retention, which lives below the protocol. The fault runs on real machines
skewed them by only ten minutes. We had asked what a clock does to answers, and not what it does to deleting.

## Options

None was measured against another; what matters is which faults each survives.

| judge age by | fails when |
| --- | --- |
| the newest record, if that is earlier than the clock | a feed stops, and its logs are then kept for ever; or a source takes its year from the same wrong clock |
| a clock that may run at most twice as fast as the peer's uptime | a site was down for days, and keeps logs days too long. It also needs a saved time |
| the median of the linked members' clocks | half of them are wrong together, as behind one bad time server |
| **the earlier of its own clock, and a time that three quarters of the linked members have reached** | this clock and over three quarters of those are ahead together |

Keeping logs too long can be put right, and deleting them cannot. So with no link up, nothing is dropped by age. The limit on size
still holds then. The only member of a pact has nobody to ask, and trusts itself.

Links already exchanged clocks when they shook hands, but kept only the difference. That would have missed a clock that jumps while
the peer runs. They now keep the other's clock against this peer's monotonic one.
