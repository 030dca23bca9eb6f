# The optimising compiler for all the code

A peer with a recording now follows [a later design](cheap-starts.md).

## The problem

A peer with a third of a core gives only its kernels to C2 ([why](optimising-the-kernels.md)). With every step checked, its event loop had become the largest cost: 17 ms of the 43 that an answer took at each of nine sites, on a crowded machine.
The loop's profile is flat. Its largest entries belong to C1 itself: stubs for interface and virtual calls (9%), the making of lambdas (5%) and slow checks of types (1%).

## The options

Three pacts of four full-size sites ran at once on the same four cores, at three questions a second, so that they shared the machine's noise. Each figure is one run, in CPU ms for a site and answer, from the scheduler.
f67e19611 has the trial. Its recording profiles every method with C1's counters, and finds 8,600 that are called over 400 times.

| after 300 s of load | loop | engine | planning | compilers, still |
| --- | --- | --- | --- | --- |
| C2 for the kernels, as shipped | 22.5 | 9.6 | 4.0 | 0.3 |
| C2 for all, from live profiles | 15.7 | 8.8 | 3.3 | 19.9 |
| C2 for those 8,600, from the recorded profiles | 15.9 | 8.3 | 3.1 | 5.5 |

| after 130 s of load; first C1, and then C2 in the background | loop | engine | planning | compilers, still |
| --- | --- | --- | --- | --- |
| as shipped | 24.7 | 9.6 | 4.8 | 0.5 |
| without uncommon traps | 23.6 | 9.9 | 4.7 | 1.3 |
| with them, and compiling again what they throw out | 21.6 | 9.0 | 4.4 | 8.7 |

| the same, from a recording that leaves hot methods at C1, so that no directive need bar any | loop | engine | planning | compilers, still |
| --- | --- | --- | --- | --- |
| as shipped | 21.8 | 8.7 | 4.4 | 0.4 |
| without uncommon traps | 24.4 | 11.0 | 4.4 | 1.3 |
| with them | 23.3 | 10.2 | 4.0 | 2.3 |

- **Recorded profiles are as good as live ones.** Both save 30% of the loop, and 18% of all but the compilers.
- **The compiling takes over 40 s of CPU** in the first table. That is two minutes of a small peer's whole share. The pact that compiled from the recording missed 95 of its first 900 questions, and the shipped one none.
- **Putting it off loses most of the gain.** A method that the directives have once refused to C2 is barred from it for good. The only way to lift that, `clearMethodState`, also wipes its profile. That hit 3,100 to 4,700 of the methods, which are the busiest.
- **With no method barred, it gained nothing**, though 8,200 were optimised. Perhaps a recording keeps the profiles only of what C2 compiled in it, or the other methods stayed in C1's counting code. Neither was checked.

## The choice

Nothing changed. A gain of 18% that needs two idle minutes does nothing for a peer that restarts in an attack, and no way above could wait for idle time and keep the gain.

## Wrong guesses

- I first gave half of one pact's sites the new options. Those were busy compiling, so their roles went to the others, and they looked twice as cheap.
- I expected the lack of uncommon traps to cost a few percent. With wiped profiles, the traps are how a method gets a true one again.
