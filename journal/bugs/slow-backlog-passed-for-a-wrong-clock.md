# A slow backlog passed for a wrong clock

**Fixed.** Needless gap. A model tester found it, in [the watch over senders' clocks](slow-clock-hid-a-sender.md), before that was released.

**How it showed.** rsyslog's queue drained lines of 20 minutes ago at twice the rate at which they had come, but for ten busier seconds. All were stored with their true times. Yet 80 minutes had the doubt `assumed_time`, and the operator was told to check the clock. Without the slowing there was no doubt.

**Cause.** Any five seconds without gaining on the present were proof, however much the sender had gained before.

**Fix.** The proof takes as long as the sender has gained, between five seconds and five minutes. Taking a doubt back when the sender gains again was not built, since a wrong clock can have a backlog too.

**Test.** `SenderRecordTest.aBacklogThatFaltersIsNoWrongClock` and `aWrongClockIsFoundAfterItsBacklog`.

**Cost.** After a backlog, a wrong clock is found up to five minutes later. A backlog that does not gain in its first five seconds still has the doubt.
