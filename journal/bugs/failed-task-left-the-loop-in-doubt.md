# After an exception on the event loop, timers and callbacks stopped for good

**Partly fixed.** Crash or hang. It was K19 in the review of f9e5d496.

**How it showed.** It was found by reading. A timer that throws never schedules itself again, and offloaded work that throws never
calls back. The peer reported `internal_error`, and went on like that until its operator restarted it.

**Cause.** `NettyLoop` logged and counted an exception, and did nothing else.

**Fix.** If a timer, a task or offloaded work throws, `Watchdog` ends the process, and systemd starts it again. Each process first waits
a random time of 5 to 30 minutes, so that one bug cannot take the whole pact down at once. An exception in a link's callback ends no
peer, since a member could then restart others with a message.

**Test.** `NettyLoopTest.onlyTheLossOfThePeersOwnTaskPutsItsStateInDoubt` and `WatchdogTest`, which cover code that is new. No input is
known that throws there, so no test ends a real process. `NettyLoopTest.aMessageThatWasHalfHandledIsUndoneOrLeadsToARestart` shows what is open.

**Cost.** A peer that is run without a service manager stays down after such a bug.

**Still open.** If a bug makes a peer throw while it handles another member's message, the peer reports `internal_error` but does not restart by itself.

**Attempt to break it.** Offloaded work counts as the peer's own, although some of it checks what a member sent. That work was read for copies of
answers and for lists, and no input was found that throws. A member could have set off the `Watchdog` with
[a join that did not stop](fruitless-join-could-not-be-stopped.md), which is fixed.
