# What the fixes cost in speed

Each [bug's entry](bugs/README.md) says what its own fix cost. This one compares the whole program before and after.

`./muster bench --profile deep --seconds 15 --check-seconds 3 --history-gigabytes 0` ran 48 sites on a machine of 32 cores that had no other work.
The two commits took turns, and the three runs of each are in order. No question was missed in any run.

| | f9e5d496 | 471f14f2 |
| --- | --- | --- |
| steady, 7 questions a second, p50, s | 1.28, 1.22, 1.31 | 1.22, 1.27, 1.26 |
| steady, p99, s | 1.79, 1.77, 1.79 | 1.63, 1.70, 1.96 |
| surge of 200 analysts, questions answered | 1,022, 962, 1,153 | 1,010, 857, 961 |
| surge, p50, s | 9.9, 10.4, 8.9 | 9.8, 11.3, 10.8 |
| surge, p99, s | 16.5, 16.8, 14.5 | 16.6, 19.2, 16.5 |

The steady phase shows no cost. In the surge the median run answered 6% fewer questions, but the runs of either commit differ by up to a fifth,
so three of each do not settle that. This load is the attack's. It does not show the fixes that slow down particular SQL, such as sums of quotients.

## After the last fixes

The same command ran in the same way on adfba3ea. Later commits change only how the PostgreSQL port reads a time with an offset, which this load does not use.

| | f9e5d496 | adfba3ea |
| --- | --- | --- |
| steady, 7 questions a second, p50, s | 1.27, 1.22, 1.29 | 1.20, 1.22, 1.23 |
| steady, p99, s | 1.90, 1.81, 1.85 | 1.72, 1.75, 1.77 |
| surge of 200 analysts, answers a second | 22.5, 25.8, 20.4 | 19.7, 22.9, 21.7 |

The steady phase again shows no cost, and none of its questions was missed. In the surge the median run gave 4% fewer answers a second, which is well within the range of the earlier commit.
The surge's waits and misses were not kept. Neither comparison measures the intake of logs, whose commits now sync a second file, or the time that a site takes to get ready.
