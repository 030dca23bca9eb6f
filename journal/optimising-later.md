# Optimising later, which lost

## The problem

In the corner's surge the compilers took 1.3 to 2.1 ms of a site's 16 to 21 for an answer, though [the busiest methods are compiled ahead](cheap-starts.md).
One peer's log showed 350 optimising compilations in a minute of surge, at about 6 ms each. Four fifths were of methods that had never been optimised, and had just reached the JVM's usual 5,000 calls.

I reckoned that profiling code costs 100 ns more for each call, so that compiling pays only after 50,000.

## The trial

`-XX:Tier4InvocationThreshold=50000 -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000`, in `PeerJvm.followingTheRecording`, against 4c1af743a. That is the whole change.
The trial also had the first form of [the earlier ceiling](room-for-the-last-steps.md). The method is that of [the other runs of the corner](the-corner-again.md). The host was busy in the first pair.

| the surge | usual thresholds | ten times those |
| --- | --- | --- |
| answers a second | 11.05, 15.78, 13.13 | 12.51, 14.00, 12.78 |
| CPU ms for a site and answer | 21.0, 15.7, 18.2 | 19.8, 18.2, 19.2 |
| of which compilers | 2.09, 1.34, 1.57 | **0.55, 0.49, 0.51** |
| the event loop | 6.72, 4.57, 5.58 | **7.53, 6.43, 7.10** |
| the engine | 11.23, 8.62, 9.21 | 10.88, 9.96, 9.36 |
| wrong, of those checked | 0 of 12, 0 of 10, 0 of 12 | 0 of 15, 0 of 10, 0 of 14 |

The loop lost what the compilers saved, and a little more. **The usual thresholds stay.**

My guess for a call's cost was far too low. The likely reason is that many of those methods call lambdas, which only optimised code reached cheaply. [Packaging them as ordinary classes](nothing-left-to-interpret.md) removed that cause, and the trial was not repeated afterwards.
