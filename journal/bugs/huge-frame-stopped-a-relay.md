# One huge frame made a relay drop the frames of every site

**Fixed.** Owed answer. It came with [the bounds on a relay](relay-multiplied-rows.md), and was found by attacking them.

**How it showed.** In the simulator, one member sent a frame of 50 MB through a relay with a link of 20 Mbit/s. While that waited, no call of another site got through, however small.

**Cause.** A frame of any size may pass while there is room, and it then counted in full against the relay's 48 MB. Probes had only 1 MB more. So a frame of over 18 MB, as a peer
of an earlier build sends with a large answer, would also have made its own origin look dead.

**Fix.** A frame counts for at most its origin's share. Small frames are counted apart, up to 2 MB for one origin and 16 MB in all.

**Test.** `CallsTest.oneOriginsHugeFrameAtARelayDoesNotStopTheFramesOfOthers`, which fails without the fix.

**Cost.** Reasoned: a relay can hold three huge frames at once, as far as the limit on the queues of its links allows.
