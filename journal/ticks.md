# Ticks and trains

## The problem

Every site pays for every question, whatever its rows. The event loop was 38% of all CPU [at 752 sites](a-quarter-of-the-pact.md), and a fifth of every machine [at 3,000](where-the-time-goes.md).
[The site's queue](one-queue.md) had replaced the release's trains and coalescing with batching that clocks itself, and the corner had got worse. The aim was 1.5 ms for all but the engine, at a site without roles in a surge.

**That is missed: such a site went from 6.5 ms to between 3.2 and 4.4**, for its loop and its commits.
