# A step's rows depend on its inputs alone

**The problem.** A checker does a step again, and compares the rows. Honest peers got different ones, so a list of excuses (`RightResults`) said when a mismatch proved nothing. The list missed a case, and [honest members were proved to be liars](bugs/honest-members-were-proved-liars.md).
Where it did excuse, the question still needed two members that agreed, and was sometimes refused. A liar could also use any excuse to go unnamed. With every step checked, all of that would be sixteen times as common.

## What differed

`SameRowsWithAnyRoomTest` runs each step with 400 MB, 24 MB and no heap for operators. All nine of its cases failed before the change.

| cause | now |
| --- | --- |
| A stage of over 100,000 rows ran in slices, or whole if the heap was short. Each slice sends its own partial groups and leaders | It always runs in slices, cut by the input alone. A slice without room is packed or spilled, and DuckDB reads it |
| An exchange was handed over merged, or unmerged if the heap was short | It is always merged, at worst by DuckDB into a spilled batch |
| Tied rows, and a `LIMIT` without an order, went by the order of arrival | After stage 0, every sort goes on by all columns |
| A hot key's rows are dealt in turn, and a seal that DuckDB had merged was in another order | Such a seal is sorted |
| Java added doubles in bins, and DuckDB in the order in which it met them | DuckDB calls the same bins, as an aggregate function |
| Either of 0 and -0 stood for both | They compare and print alike |
| Logarithms and powers came from the C library, whose last bit changes with its version and the processor | They come from Commons Math, in both engines |

## The options for slices

These were reasoned, and only the last was built.

- **The holder signs its cuts.** A checker with less memory than the holder then cannot follow, and in a flood all checkers are short together. It also adds to the protocol.
- **The checker tries both ways.** It has the same fault, at twice the cost.
- **Insist on the heap for a whole slice.** That is 18 to 70 MB, and any amount for one giant key, where a small peer has 190.
- **Insist only on a page of each input and one range of the merge, and spill the slice.** A page has 2,048 rows, so that is under 10 MB at 3,000 sites (counted). Without that much the step fails as the peer's fault, and another member does it.

## The options for doubles

- **`list(x)`, summed in Java.** A list cannot spill, so a sum over a large join would fail where it streamed.
- **The group's largest value by a window, and then four sums of whole numbers.** It is plain SQL, but a moving frame needs a second mechanism, and a covariance sixteen sums.
- **A tolerance in the checker.** A rank or a `HAVING` over a sum turns a last bit into other rows.
- **An aggregate function, through DuckDB's C API.** It was chosen: one piece of logic serves groups, windows and `DISTINCT`, and its states spill. The JDBC driver does not wrap that part, so `CApi` reads the connection out of the driver's holder.
  The driver's next major version has another layout, and the tests will then fail at once. DuckDB also [passes one state as an array of them](https://github.com/duckdb/duckdb/issues/21537) over a constant frame, which would end the process. `WholeFrames` keeps such frames away, and `TotalFunctionTest` tries thirteen.

For the functions, these many results in a million differ from glibc 2.36's, and so from PostgreSQL's on that machine:

| | `ln` | `log10` | `exp` | `power` | `cbrt` |
| --- | --- | --- | --- | --- | --- |
| `StrictMath` | 9,276 | 2,777 | 97,915 | 74,079 | 463,941 |
| Commons Math | 37 | 16,955 | 929 | 3,789 | 459,589 |

Commons Math was chosen, since `floor(ln(bytes) / ln(2))` is a common way to make buckets. Its `log10` is exact for the powers of ten.

## The cost

One real peer had two million flows that were older than its copy in memory, so DuckDB read them all. Each figure is the best of five askings, in ms, and each range is of three runs on three shared cores. The first two columns ran alternately.

| question | 4152a8b68 | a state read for each row | for each group of a chunk |
| --- | --- | --- | --- |
| a sum of doubles | 96 to 112 | 149 to 201 | 170 to 247 |
| the same, by port | 120 to 131 | 488 to 576 | 207 to 298 |
| `corr` by port | 582 to 681 | 875 to 1,139 | 1,054 to 1,344 |
| buckets by `log` | 121 to 152 | 265 to 312 | 281 to 322 |
| a moving average of 100,000 rows | 193 to 221 | 256 to 288 | 226 to 356 |
| a share of its partition's sum | 122 to 143 | 111 to 123 | 111 to 157 |
| `ORDER BY` with ties, 80,000 rows | 1,474 to 1,516 | 1,107 to 1,317 | 1,271 to 1,339 |
| `LIMIT 50000` | 704 to 810 | 604 to 770 | 628 to 902 |
| the top ten of 1.4 million groups | 952 to 1,000 | 932 to 1,085 | 1,037 to 1,141 |

So totals and logarithms of doubles over older logs take about twice as long. The rows in memory were always added in bins. The last column ran beside more other work. Rows that share the state of the row before now skip its look-up, which was not timed.

## Wrong guesses

- I expected the ties to cost most. They cost nothing that shows.
- The first test of windows failed in one row of 6,000. The sum was right, and the reference was not: DuckDB rounds twice when it casts a negative `HUGEINT` to a double.
- A sum's state first took 48 bytes, where DuckDB's own takes 16. A peer of 700m then failed 200 sums over 2,000 groups, which 0.4.0 answers, and `CrowdedPeerIT` failed at 150. It now takes 32.
- I took the sign of a zero to be invisible, but [a cast to text showed it](bugs/sign-of-zero-is-not-checked.md).
- The first form refused a NaN in `ln`, which `PlanMeaningsTest` caught.
- Another change made runs shorter on a full heap. That moved the cuts of a disordered exchange, which was sorted run by run. It is now sorted into one batch.
